#include "metadata/restore_edits.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "metadata/import_edits.h"
#include "metadata/job_edits.h"
#include "metadata/manifest.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

// The first entry of a log is its own, so no submitted job has this ID.
constexpr LogIndex kRestoreRecordJobId = 1;

constexpr int kRefusalCode = static_cast<int>(absl::StatusCode::kAlreadyExists);

bool IsUnpublishedRestore(const proto::Job& job) {
  return job.has_import_record() && !job.restore_token().empty() &&
         !job.is_restore_record();
}

proto::Job MakeUploadingImport(LogIndex job_id) {
  proto::Job job;
  job.set_job_id(job_id);
  job.set_update_index(job_id);
  job.set_kind(proto::Job::IMPORT);
  job.set_state(proto::Job::UPLOADING);
  return job;
}

proto::Job MakePlaceholder(const std::string& restore_token, LogIndex index) {
  proto::Job placeholder = MakeUploadingImport(index);
  placeholder.set_is_exclusive(true);
  placeholder.set_is_placeholder(true);
  placeholder.set_restore_token(restore_token);
  return placeholder;
}

// Removes the record and all placeholders, which never have parts.
void RemoveRecordJobs(proto::Manifest& manifest) {
  auto& jobs = *manifest.mutable_jobs();
  jobs.erase(std::ranges::remove_if(jobs,
                                    [](const proto::Job& job) {
                                      return job.is_restore_record() ||
                                             job.is_placeholder();
                                    })
                 .begin(),
             jobs.end());
}

// Returns the new record's job. `record` has the writes after `rank_index`,
// which all follow the backup of `restore_token`.
proto::Job& StartRestoring(std::string restore_token, LogIndex rank_index,
                           proto::ImportRecord record,
                           proto::Manifest& manifest) {
  RemoveRecordJobs(manifest);
  manifest.set_is_restoring(true);
  proto::Job& job = *manifest.add_jobs();
  job = MakeUploadingImport(kRestoreRecordJobId);
  job.set_is_restore_record(true);
  job.set_restore_token(std::move(restore_token));
  job.set_rank_index(rank_index);
  *job.mutable_import_record() = std::move(record);
  auto& jobs = *manifest.mutable_jobs();
  std::rotate(jobs.pointer_begin(), jobs.pointer_end() - 1, jobs.pointer_end());
  return *jobs.begin();
}

proto::ImportRecord MakeEmptyRecord(LogIndex index, bool has_no_rows) {
  proto::ImportRecord record;
  record.set_spilled_index(index);
  record.set_has_only_later_rows(has_no_rows);
  return record;
}

absl::Status CheckUnused(size_t tail_row_count,
                         const proto::Manifest& manifest) {
  if (tail_row_count == 0 && manifest.current_fingerprint().empty()) {
    return absl::OkStatus();
  }
  return absl::AlreadyExistsError(
      "the collection exists with rows or a model, expected neither");
}

absl::Status MakeUnknownAttemptError() {
  return absl::InvalidArgumentError(
      "rank_job_id is not an unpublished restore; repeat the restore");
}

absl::Status ReplaceAttempt(const proto::Job& attempt, LogIndex rank_job_id,
                            LogIndex index, proto::Manifest& manifest) {
  if (!attempt.is_placeholder() && attempt.job_id() != rank_job_id) {
    return absl::AbortedError("a restore of the same backup is running");
  }
  FailJob(attempt.job_id(),
          absl::AlreadyExistsError(
              "another restore of the same backup replaced this one"),
          index, manifest);
  return absl::OkStatus();
}

// Starts the restoring state for the restore of `command`.
absl::Status StartFirstAttempt(const proto::SubmitJob& command,
                               size_t tail_row_count, LogIndex index,
                               proto::Manifest& manifest) {
  // Release 0.3.0 left an unfinished restore without `is_restoring`.
  if (const proto::Job* attempt =
          FindRestore(manifest, command.job().restore_token())) {
    StartRestoring(attempt->restore_token(), GetRankIndex(*attempt),
                   attempt->import_record(), manifest);
    return absl::OkStatus();
  }
  SIVF_RETURN_IF_ERROR(CheckUnused(tail_row_count, manifest));
  if (command.rank_job_id() != 0) return MakeUnknownAttemptError();
  if (!command.starts_restoring()) {
    return absl::InvalidArgumentError(
        "`sivf restore` of release 0.3.0 cannot restore into an existing "
        "collection; use the command of the nodes' release");
  }
  StartRestoring(command.job().restore_token(), index,
                 MakeEmptyRecord(index, /*has_no_rows=*/true), manifest);
  return absl::OkStatus();
}

absl::Status CheckRecordFileCount(const proto::ImportRecord& record,
                                  const proto::StateLimits& limits) {
  if (std::cmp_less(record.files_size(), limits.max_record_file_count())) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the collection is being restored, and its record of writes has %d "
      "files, the maximum; retry once a restore is published or abandoned",
      record.files_size()));
}

}  // namespace

const proto::Job* FindRestoreRecord(const proto::Manifest& manifest) {
  return !manifest.jobs().empty() && manifest.jobs(0).is_restore_record()
             ? &manifest.jobs(0)
             : nullptr;
}

bool HasRestoreRecord(const proto::Manifest& manifest, const proto::Job& job) {
  return job.is_restore_record() ||
         (IsUnpublishedRestore(job) && FindRestoreRecord(manifest) != nullptr);
}

const proto::Job* FindRestore(const proto::Manifest& manifest,
                              const std::string& restore_token) {
  for (const proto::Job& job : manifest.jobs()) {
    if (IsUnpublishedRestore(job) && job.restore_token() == restore_token) {
      return &job;
    }
  }
  return nullptr;
}

void InitializeRestoring(const proto::CatalogEntry& entry,
                         proto::Manifest& manifest) {
  if (!entry.starts_restoring()) return;
  const proto::ImportRecord record =
      MakeEmptyRecord(kRestoreRecordJobId, entry.has_restore_record());
  if (entry.has_restore_record()) {
    StartRestoring(entry.restore_token(), kRestoreRecordJobId, record,
                   manifest);
    return;
  }
  proto::Job& job = *manifest.add_jobs();
  job = MakePlaceholder(entry.restore_token(), kRestoreRecordJobId);
  *job.mutable_import_record() = record;
  manifest.set_is_restoring(true);
}

void AdoptRestoreRecord(LogIndex index, proto::Manifest& manifest) {
  if (!manifest.is_restoring() || FindRestoreRecord(manifest) != nullptr) {
    return;
  }
  const proto::Job* earliest = nullptr;
  for (const proto::Job& job : manifest.jobs()) {
    if (IsUnpublishedRestore(job) &&
        (earliest == nullptr || GetRankIndex(job) < GetRankIndex(*earliest))) {
      earliest = &job;
    }
  }
  if (earliest != nullptr) {
    StartRestoring(earliest->restore_token(), GetRankIndex(*earliest),
                   earliest->import_record(), manifest);
    return;
  }
  // Any import leaves a model. The coordinator checks for other writes.
  const bool has_no_rows = manifest.current_fingerprint().empty();
  StartRestoring(/*restore_token=*/"", index,
                 MakeEmptyRecord(index, has_no_rows), manifest)
      .set_lacks_earlier_writes(true);
}

absl::Status SubmitRestore(const proto::SubmitJob& command,
                           size_t tail_row_count, LogIndex index,
                           proto::Manifest& manifest) {
  AdoptRestoreRecord(index, manifest);
  if (FindRestoreRecord(manifest) == nullptr) {
    SIVF_RETURN_IF_ERROR(
        StartFirstAttempt(command, tail_row_count, index, manifest));
  }
  const proto::Job source = *FindRestoreRecord(manifest);
  if (source.lacks_earlier_writes() &&
      !source.import_record().has_only_later_rows()) {
    return absl::AlreadyExistsError(
        "the collection has rows that followed the start of an earlier "
        "restore, whose record has ended, so this one could replace them; "
        "restore under another name, or delete the collection");
  }
  const std::string& restore_token = command.job().restore_token();
  if (const proto::Job* attempt = FindRestore(manifest, restore_token)) {
    SIVF_RETURN_IF_ERROR(
        ReplaceAttempt(*attempt, command.rank_job_id(), index, manifest));
  }
  // This attempt relies on the record, so no refusal may remove that now.
  for (proto::Job& other : *manifest.mutable_jobs()) {
    other.clear_has_started_restoring();
  }
  SIVF_RETURN_IF_ERROR(SubmitJob(command, index, manifest));
  proto::Job& job = *manifest.mutable_jobs()->rbegin();
  job.set_is_exclusive(true);
  job.set_replaces_no_rows(command.job().replaces_no_rows());
  job.set_restore_token(restore_token);
  job.set_rank_index(source.rank_index());
  // Another backup may already have the effects of recorded writes.
  job.set_rows_precede_job(restore_token != source.restore_token());
  job.set_has_started_restoring(source.rank_index() == index &&
                                !source.lacks_earlier_writes());
  *job.mutable_import_record() = source.import_record();
  return absl::OkStatus();
}

absl::Status FinishJobWhileRestoring(const proto::FinishJob& command,
                                     LogIndex index,
                                     proto::Manifest& manifest) {
  const proto::Job* job = FindJob(manifest, command.job_id());
  if (job != nullptr && job->is_restore_record()) {
    return absl::NotFoundError("the job does not exist or has expired");
  }
  // A restore without rows and centroids succeeds without a publication.
  const bool ends_restoring =
      job != nullptr && IsUnpublishedRestore(*job) &&
      (command.error_code() == 0 ||
       (command.error_code() == kRefusalCode && job->has_started_restoring() &&
        job->state() == proto::Job::UPLOADING));
  SIVF_RETURN_IF_ERROR(FinishJob(command, index, manifest));
  if (ends_restoring) EndRestoring(index, manifest);
  return absl::OkStatus();
}

void EndRestoring(LogIndex index, proto::Manifest& manifest) {
  manifest.set_is_restoring(false);
  if (FindRestoreRecord(manifest) == nullptr) return;
  RemoveRecordJobs(manifest);
  std::vector<LogIndex> job_ids;
  for (const proto::Job& job : manifest.jobs()) {
    if (IsUnpublishedRestore(job)) job_ids.push_back(job.job_id());
  }
  for (const LogIndex job_id : job_ids) {
    FailJob(job_id, absl::CancelledError("the restore was abandoned"), index,
            manifest);
  }
}

absl::Status CheckRestoreRecordChanges(const proto::Manifest& manifest,
                                       const ChangeSnapshot& changes) {
  if (FindRestoreRecord(manifest) == nullptr) return absl::OkStatus();
  const proto::StateLimits& limits = GetStateLimits(manifest);
  for (const proto::Job& job : manifest.jobs()) {
    if (!HasRestoreRecord(manifest, job)) continue;
    const proto::ImportRecord& record = job.import_record();
    SIVF_RETURN_IF_ERROR(CheckRecordFileCount(record, limits));
    const size_t change_count = changes.CountChanges(record.spilled_index());
    if (change_count >= limits.max_change_count()) {
      return absl::ResourceExhaustedError(absl::StrFormat(
          "the collection is being restored, and %d written IDs are not in "
          "record files yet, the maximum; retry after they are written, which "
          "needs replication_factor live workers",
          change_count));
    }
  }
  return absl::OkStatus();
}

absl::Status CheckRestoreRecordEdits(const proto::Manifest& manifest,
                                     const EditSnapshot& edits,
                                     const EditLoad& max_load) {
  if (FindRestoreRecord(manifest) == nullptr) return absl::OkStatus();
  for (const proto::Job& job : manifest.jobs()) {
    if (!HasRestoreRecord(manifest, job)) continue;
    SIVF_RETURN_IF_ERROR(
        CheckRecordFileCount(job.import_record(), GetStateLimits(manifest)));
    if (edits.GetLoadAfter(GetSpilledEditIndex(job)).Exceeds(max_load)) {
      return absl::ResourceExhaustedError(
          "the collection is being restored, and its record has no room for "
          "more updates or writes by filter that are not in files yet; retry "
          "after they are written, which needs two live workers");
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<proto::Job>> ReplaceLegacyRestore(
    const proto::SubmitJob& command, size_t tail_row_count, LogIndex index,
    proto::Manifest& manifest) {
  if (const proto::Job* found =
          FindRestore(manifest, command.job().restore_token())) {
    proto::Job attempt = *found;
    SIVF_RETURN_IF_ERROR(
        ReplaceAttempt(attempt, command.rank_job_id(), index, manifest));
    return attempt;
  }
  SIVF_RETURN_IF_ERROR(CheckUnused(tail_row_count, manifest));
  if (command.rank_job_id() != 0) return MakeUnknownAttemptError();
  return std::nullopt;
}

absl::Status FinishJobKeepingRecord(const proto::FinishJob& command,
                                    LogIndex index, proto::Manifest& manifest) {
  const proto::Job* job = FindJob(manifest, command.job_id());
  if (job == nullptr || !IsUnpublishedRestore(*job) || job->is_placeholder() ||
      command.error_code() == 0) {
    return FinishJob(command, index, manifest);
  }
  if (command.error_code() == kRefusalCode) {
    const bool has_started_restoring = job->has_started_restoring();
    SIVF_RETURN_IF_ERROR(FinishJob(command, index, manifest));
    if (has_started_restoring && !HasUnpublishedRestore(manifest)) {
      manifest.set_is_restoring(false);
    }
    return absl::OkStatus();
  }
  proto::Job placeholder = MakePlaceholder(job->restore_token(), index);
  placeholder.set_rank_index(GetRankIndex(*job));
  *placeholder.mutable_import_record() = job->import_record();
  SIVF_RETURN_IF_ERROR(FinishJob(command, index, manifest));
  *manifest.add_jobs() = std::move(placeholder);
  return absl::OkStatus();
}

bool HasUnpublishedRestore(const proto::Manifest& manifest) {
  return std::ranges::any_of(manifest.jobs(), IsUnpublishedRestore);
}

}  // namespace sivf
