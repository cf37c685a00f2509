#include "metadata/job_edits.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "metadata/manifest.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

// Returns the job for modification at `index`.
absl::StatusOr<proto::Job*> EditJob(LogIndex job_id, LogIndex index,
                                    proto::Manifest& manifest) {
  for (proto::Job& job : *manifest.mutable_jobs()) {
    if (job.job_id() != job_id) continue;
    job.set_update_index(index);
    return &job;
  }
  return absl::NotFoundError("the job does not exist or has expired");
}

absl::Status CheckUploading(const proto::Job& job) {
  if (job.state() == proto::Job::UPLOADING && !job.is_restore_record()) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      job.state() == proto::Job::FAILED
          ? absl::StrFormat("the job has failed: %s", job.error_message())
          : "the job is not an import that accepts parts");
}

absl::Status CheckPublishable(LogIndex job_id, const proto::Job* job) {
  if (job != nullptr && job->state() == proto::Job::RUNNING &&
      !job->is_published()) {
    return absl::OkStatus();
  }
  return absl::AbortedError(
      absl::StrFormat("job %d is not running or is published", job_id));
}

absl::Status CheckPartCount(const ImportPartTable& parts,
                            uint32_t expected_count, std::string_view name) {
  const size_t part_count = parts.GetMessageCount();
  if (part_count == expected_count &&
      (part_count == 0 || parts.GetMaxKey() == expected_count - 1)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "the import has %d %s, expected %d with consecutive indexes from 0",
      part_count, name, expected_count));
}

absl::Status PutPart(const proto::ImportPartInfo& part,
                     ImportPartTable& parts) {
  if (part.part_index() >= kMaxImportPartCount) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the part index is %d, expected less than %d",
                        part.part_index(), kMaxImportPartCount));
  }
  parts.PutMessage(part);
  return absl::OkStatus();
}

absl::Status StartDownloading(const proto::BackupOptions& options,
                              const proto::Manifest& manifest,
                              proto::Job& job) {
  if (options.part_rows() == 0) {
    return absl::InvalidArgumentError("part_rows is 0, expected at least 1");
  }
  const size_t backup_count = std::ranges::count(
      manifest.jobs(), proto::Job::DOWNLOADING, &proto::Job::state);
  if (backup_count >= kMaxUnfinishedBackupCount) {
    return absl::ResourceExhaustedError(absl::StrFormat(
        "the collection has %d unfinished backups, the maximum", backup_count));
  }
  job.set_state(proto::Job::DOWNLOADING);
  *job.mutable_backup_options() = options;
  return absl::OkStatus();
}

// Cuts between UTF-8 characters, since protobuf parses no other string.
std::string TruncateText(const std::string& text,
                         const proto::Manifest& manifest) {
  constexpr uint8_t kTypeMask = 0xC0;
  constexpr uint8_t kContinuationType = 0x80;
  size_t size =
      std::min(text.size(), GetStateLimits(manifest).max_job_text_bytes());
  while (size > 0 &&
         (static_cast<uint8_t>(text[size]) & kTypeMask) == kContinuationType) {
    --size;
  }
  return text.substr(0, size);
}

void ExpireOldestFinishedJob(proto::Manifest& manifest) {
  auto& jobs = *manifest.mutable_jobs();
  if (std::cmp_less_equal(std::ranges::count_if(jobs, IsFinished),
                          kMaxFinishedJobCount)) {
    return;
  }
  jobs.erase(std::ranges::min_element(jobs, {}, [](const proto::Job& job) {
    return std::pair(!IsFinished(job), job.update_index());
  }));
}

// Returns the unfinished imports whose rank holder is the job `job_id`.
std::vector<LogIndex> ListSuccessors(const proto::Manifest& manifest,
                                     LogIndex job_id) {
  std::vector<LogIndex> job_ids;
  for (const proto::Job& job : manifest.jobs()) {
    if (job.rank_holder_id() == job_id && !IsFinished(job)) {
      job_ids.push_back(job.job_id());
    }
  }
  return job_ids;
}

bool HasReservedSlot(const proto::SubmitJob& command,
                     const proto::Manifest& manifest) {
  const proto::Job::Kind kind = command.job().kind();
  const size_t job_count =
      std::ranges::count_if(manifest.jobs(), [&](const proto::Job& job) {
        return job.kind() == kind && !IsFinished(job);
      });
  return command.may_use_reserved_slot() && kind != proto::Job::IMPORT &&
         job_count < kReservedJobCount;
}

}  // namespace

absl::Status SubmitJob(const proto::SubmitJob& command, LogIndex index,
                       proto::Manifest& manifest) {
  const size_t unfinished_count =
      manifest.jobs_size() - std::ranges::count_if(manifest.jobs(), IsFinished);
  if (unfinished_count >= kMaxUnfinishedJobCount &&
      !HasReservedSlot(command, manifest)) {
    return absl::ResourceExhaustedError(
        absl::StrFormat("the collection has %d unfinished jobs, the maximum",
                        unfinished_count));
  }
  proto::Job& job = *manifest.add_jobs();
  job.set_job_id(index);
  job.set_update_index(index);
  job.set_kind(command.job().kind());
  job.set_is_full(command.job().is_full());
  job.set_list_count(command.job().list_count());
  job.set_upload_timeout_ms(command.job().upload_timeout_ms());
  job.set_replaces_lost_model(command.job().replaces_lost_model());
  job.set_is_automatic(command.job().is_automatic());
  job.set_state_version(command.job().state_version());
  job.set_alias(command.job().alias());
  job.set_session_id(command.job().session_id());
  job.set_sequence_number(command.job().sequence_number());
  job.set_state(job.kind() == proto::Job::IMPORT ? proto::Job::UPLOADING
                                                 : proto::Job::RUNNING);
  if (job.kind() == proto::Job::IMPORT && command.job().has_import_record()) {
    job.mutable_import_record()->set_spilled_index(index);
  }
  if (job.kind() != proto::Job::BACKUP) return absl::OkStatus();
  return StartDownloading(command.job().backup_options(), manifest, job);
}

absl::Status AddImportPart(const proto::AddImportPart& command, LogIndex index,
                           ManifestContents& contents) {
  SIVF_ASSIGN_OR_RETURN(const proto::Job* const job,
                        EditJob(command.job_id(), index, contents.header));
  SIVF_RETURN_IF_ERROR(CheckUploading(*job));
  if (!ListSuccessors(contents.header, command.job_id()).empty()) {
    return absl::AlreadyExistsError(
        "the job holds the rank of another import, and takes no parts; give "
        "each input its own job");
  }
  ImportPartTables& tables = contents.import_parts[command.job_id()];
  ImportPartTable& parts =
      command.has_centroids() ? tables.centroid_parts : tables.parts;
  SIVF_RETURN_IF_ERROR(PutPart(command.part(), parts));
  for (const proto::ImportPartInfo& part : command.further_parts()) {
    SIVF_RETURN_IF_ERROR(PutPart(part, parts));
  }
  return absl::OkStatus();
}

absl::Status CommitImport(const proto::CommitImport& command, LogIndex index,
                          ManifestContents& contents) {
  SIVF_ASSIGN_OR_RETURN(proto::Job* const job,
                        EditJob(command.job_id(), index, contents.header));
  if (job->has_import_options()) return absl::OkStatus();
  SIVF_RETURN_IF_ERROR(CheckUploading(*job));
  const proto::ImportOptions& options = command.options();
  const ImportPartTables& tables = contents.import_parts[command.job_id()];
  SIVF_RETURN_IF_ERROR(
      CheckPartCount(tables.parts, options.part_count(), "parts"));
  SIVF_RETURN_IF_ERROR(CheckPartCount(
      tables.centroid_parts, options.centroid_part_count(), "centroid parts"));
  *job->mutable_import_options() = options;
  job->set_state(proto::Job::RUNNING);
  return absl::OkStatus();
}

absl::Status ReportJobProgress(const proto::ReportJobProgress& command,
                               LogIndex index, proto::Manifest& manifest) {
  SIVF_ASSIGN_OR_RETURN(proto::Job* const job,
                        EditJob(command.job_id(), index, manifest));
  if (command.begins_attempt()) {
    SIVF_RETURN_IF_ERROR(CheckPublishable(command.job_id(), job));
    job->set_attempt_index(index);
  }
  if (!IsFinished(*job)) {
    job->set_progress(TruncateText(command.progress(), manifest));
  }
  return absl::OkStatus();
}

absl::Status PublishJob(const proto::CommitTransactions& commit, LogIndex index,
                        proto::Manifest& manifest) {
  const LogIndex job_id = commit.job_id();
  const absl::StatusOr<proto::Job*> job = EditJob(job_id, index, manifest);
  SIVF_RETURN_IF_ERROR(CheckPublishable(job_id, job.value_or(nullptr)));
  // Garbage collection may have removed the files of an earlier attempt.
  for (const LogIndex transaction_id : commit.transaction_ids()) {
    if (transaction_id < (*job)->attempt_index()) {
      return absl::AbortedError(
          absl::StrFormat("transaction %d precedes attempt_index %d of job %d",
                          transaction_id, (*job)->attempt_index(), job_id));
    }
  }
  const LogIndex spilled_index = (*job)->import_record().spilled_edit_index();
  for (const proto::SegmentInfo& segment : commit.added_segments()) {
    if (segment.edit_index() != 0 && segment.edit_index() < spilled_index) {
      return absl::AbortedError(absl::StrFormat(
          "a segment has the edit_index %d, but the edits up to %d are spilled",
          segment.edit_index(), spilled_index));
    }
  }
  (*job)->set_is_published(true);
  (*job)->clear_import_record();
  return absl::OkStatus();
}

absl::Status FinishJob(const proto::FinishJob& command, LogIndex index,
                       proto::Manifest& manifest) {
  SIVF_ASSIGN_OR_RETURN(proto::Job* const job,
                        EditJob(command.job_id(), index, manifest));
  if (IsFinished(*job)) return absl::OkStatus();
  if (command.error_code() == 0 || job->is_published()) {
    job->set_state(proto::Job::SUCCEEDED);
  } else {
    job->set_state(proto::Job::FAILED);
    job->set_error_code(command.error_code());
    job->set_error_message(TruncateText(command.error_message(), manifest));
  }
  job->clear_progress();
  job->clear_import_record();
  ExpireOldestFinishedJob(manifest);
  if (command.error_code() == static_cast<int>(absl::StatusCode::kCancelled)) {
    for (const LogIndex job_id : ListSuccessors(manifest, command.job_id())) {
      FailJob(job_id, absl::CancelledError(command.error_message()), index,
              manifest);
    }
  }
  return absl::OkStatus();
}

void FailJob(LogIndex job_id, const absl::Status& error, LogIndex index,
             proto::Manifest& manifest) {
  proto::FinishJob finish;
  finish.set_job_id(job_id);
  finish.set_error_code(error.raw_code());
  finish.set_error_message(std::string(error.message()));
  SIVF_CHECK(FinishJob(finish, index, manifest).ok());
}

}  // namespace sivf
