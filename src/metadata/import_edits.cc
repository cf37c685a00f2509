#include "metadata/import_edits.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "metadata/job_edits.h"
#include "metadata/manifest.h"
#include "metadata/repeated_field.h"
#include "metadata/restore_edits.h"
#include "metadata/state_limits.h"

namespace sivf {
namespace {

// Of two imports with the same ID, the one with the greater rank wins.
std::pair<LogIndex, LogIndex> GetRank(const proto::Job& job) {
  return {GetRankIndex(job), job.job_id()};
}

// Requires that the job exists.
void FailImport(LogIndex job_id, const std::string& cause, LogIndex index,
                proto::Manifest& manifest) {
  FailJob(job_id,
          absl::ResourceExhaustedError(absl::StrFormat(
              "too many rows were written since the import was created: %s; "
              "repeat the import",
              cause)),
          index, manifest);
}

// A later import that is not exclusive ranks like a later write, and so
// conflicts with no job.
void FailExclusiveImports(const proto::Job& published, LogIndex index,
                          proto::Manifest& manifest) {
  std::vector<LogIndex> job_ids;
  for (const proto::Job& job : manifest.jobs()) {
    if (job.is_exclusive() && job.has_import_record() &&
        (published.is_exclusive() || GetRank(published) < GetRank(job))) {
      job_ids.push_back(job.job_id());
    }
  }
  for (const LogIndex job_id : job_ids) {
    FailJob(job_id,
            absl::AlreadyExistsError(
                "another import or restore was published first, and this one "
                "requires an empty collection"),
            index, manifest);
  }
}

// Returns whether `job` only keeps the rank of `successor` for another attempt.
bool IsRankHolder(const proto::Job& job, const proto::Job& successor) {
  return job.job_id() == successor.rank_holder_id() &&
         job.state() == proto::Job::UPLOADING;
}

// Requires that the job `successor_id` exists.
absl::Status FinishRankHolder(LogIndex successor_id, LogIndex index,
                              proto::Manifest& manifest) {
  const proto::Job& successor = *FindJob(manifest, successor_id);
  const proto::Job* holder = FindJob(manifest, successor.rank_holder_id());
  if (holder == nullptr || !IsRankHolder(*holder, successor)) {
    return absl::OkStatus();
  }
  proto::FinishJob finish;
  finish.set_job_id(holder->job_id());
  return FinishJob(finish, index, manifest);
}

// Returns the index in `record` of the file that `command` only gives new
// holders, or nothing if `command` appends files.
std::optional<int> FindMovedFile(const proto::ImportRecord& record,
                                 const proto::ExtendImportRecord& command) {
  if (command.last_index() != 0 || command.files_size() != 1) {
    return std::nullopt;
  }
  const proto::FileReference& moved = command.files(0).file();
  for (int i = 0; i < record.files_size(); ++i) {
    const proto::FileReference& file = record.files(i).file();
    if (file.owner_id() == moved.owner_id() && file.nonce() == moved.nonce()) {
      return i;
    }
  }
  return std::nullopt;
}

// `record` is that of the job of `command`.
void DiscardRecordFiles(const proto::ExtendImportRecord& command,
                        LogIndex index, proto::ImportRecord& record,
                        proto::Manifest& manifest) {
  if (!FindJob(manifest, command.job_id())->is_restore_record()) {
    FailJob(command.job_id(),
            absl::DataLossError("a forced recovery found no copy of the writes "
                                "since the import was created"),
            index, manifest);
    return;
  }
  const int file_count = record.files_size();
  EraseIf(*record.mutable_files(), [&](const proto::ImportRecordFile& info) {
    return std::ranges::any_of(command.files(), [&](const auto& lost) {
      // A file that has moved since has an intact copy.
      return lost.file().nonce() == info.file().nonce() &&
             std::ranges::equal(lost.node_ids(), info.node_ids());
    });
  });
  record.set_lost_file_count(record.lost_file_count() + file_count -
                             record.files_size());
}

// `record` is that of `job`.
absl::Status AddRecordFile(proto::ImportRecordFile file, const proto::Job& job,
                           LogIndex index, proto::ImportRecord& record) {
  if (file.last_edit_index() != 0) {
    if (file.previous_edit_index() != GetSpilledEditIndex(job) ||
        file.last_edit_index() < file.previous_edit_index() ||
        file.last_edit_index() >= index) {
      return absl::AbortedError(absl::StrFormat(
          "the file has the edits (%d, %d], expected a range from %d",
          file.previous_edit_index(), file.last_edit_index(),
          GetSpilledEditIndex(job)));
    }
    record.set_spilled_edit_index(file.last_edit_index());
    *record.mutable_edit_summary() = file.edit_summary();
    file.clear_edit_summary();
  }
  *record.add_files() = std::move(file);
  return absl::OkStatus();
}

}  // namespace

LogIndex GetRankIndex(const proto::Job& job) {
  return job.rank_index() != 0 ? job.rank_index() : job.job_id();
}

LogIndex GetSpilledEditIndex(const proto::Job& job) {
  return std::max(GetRankIndex(job), job.import_record().spilled_edit_index());
}

absl::StatusOr<const proto::ImportRecord*> GetImportRecord(
    const proto::Manifest& manifest, LogIndex job_id) {
  const proto::Job* job = FindJob(manifest, job_id);
  if (job != nullptr && job->has_import_record()) return &job->import_record();
  return absl::AbortedError(
      absl::StrFormat("job %d is not an unpublished import", job_id));
}

std::vector<LogIndex> ListEarlierImports(const proto::Manifest& manifest,
                                         LogIndex job_id) {
  const proto::Job* reference = FindJob(manifest, job_id);
  const auto rank =
      reference != nullptr ? GetRank(*reference) : std::pair(job_id, job_id);
  const bool is_restore =
      reference != nullptr && !reference->restore_token().empty();
  std::vector<LogIndex> job_ids;
  for (const proto::Job& job : manifest.jobs()) {
    if (reference != nullptr && IsRankHolder(job, *reference)) continue;
    if (job.has_import_record() && GetRank(job) < rank &&
        !(is_restore && HasRestoreRecord(manifest, job))) {
      job_ids.push_back(job.job_id());
    }
  }
  return job_ids;
}

absl::Status ExtendImportRecord(const proto::ExtendImportRecord& command,
                                LogIndex index, proto::Manifest& manifest) {
  SIVF_RETURN_IF_ERROR(GetImportRecord(manifest, command.job_id()).status());
  // The job's `update_index` stays, so that an abandoned upload still expires.
  proto::ImportRecord& record =
      *std::ranges::find(*manifest.mutable_jobs(), command.job_id(),
                         &proto::Job::job_id)
           ->mutable_import_record();
  if (command.discards_files()) {
    DiscardRecordFiles(command, index, record, manifest);
    return absl::OkStatus();
  }
  if (const std::optional<int> file_index = FindMovedFile(record, command)) {
    *record.mutable_files(*file_index) = command.files(0);
    return absl::OkStatus();
  }
  for (const proto::ImportRecordFile& file : command.files()) {
    if (!IsOwnerActive(manifest, file.file().owner_id())) {
      return absl::AbortedError(absl::StrFormat(
          "owner_id %d of a record file has ended", file.file().owner_id()));
    }
  }
  if (command.last_index() != 0) {
    if (command.previous_index() != record.spilled_index() ||
        command.last_index() < command.previous_index() ||
        command.last_index() >= index) {
      return absl::AbortedError(absl::StrFormat(
          "the files have the writes (%d, %d], expected a range from %d",
          command.previous_index(), command.last_index(),
          record.spilled_index()));
    }
    record.set_spilled_index(command.last_index());
  }
  for (const proto::ImportRecordFile& file : command.files()) {
    SIVF_RETURN_IF_ERROR(AddRecordFile(
        file, *FindJob(manifest, command.job_id()), index, record));
  }
  const uint64_t max_count = GetStateLimits(manifest).max_record_file_count();
  // A restoring collection refuses further writes instead.
  if (std::cmp_greater(record.files_size(), max_count) &&
      !HasRestoreRecord(manifest, *FindJob(manifest, command.job_id()))) {
    FailImport(command.job_id(),
               absl::StrFormat("their record has %d files, expected at most %d",
                               record.files_size(), max_count),
               index, manifest);
  }
  return absl::OkStatus();
}

absl::Status SubmitJobWithRecord(const proto::SubmitJob& command,
                                 size_t tail_row_count, LogIndex index,
                                 proto::Manifest& manifest) {
  if (command.uses_restore_record()) {
    return SubmitRestore(command, tail_row_count, index, manifest);
  }
  std::optional<proto::ImportRecord> record;
  LogIndex rank_index = 0;
  LogIndex rank_holder_id = 0;
  const std::string& restore_token = command.job().restore_token();
  if (restore_token.empty()) {
    if (command.rank_job_id() != 0) {
      const auto source = GetImportRecord(manifest, command.rank_job_id());
      if (!source.ok()) {
        return absl::InvalidArgumentError(
            "rank_job_id is not an unpublished import; repeat the import");
      }
      record = **source;
      const proto::Job& earlier = *FindJob(manifest, command.rank_job_id());
      rank_index = GetRankIndex(earlier);
      if (command.job().rows_precede_job() && !earlier.rows_precede_job() &&
          !HasRestoreRecord(manifest, earlier)) {
        rank_holder_id = earlier.job_id();
      }
    }
  } else {
    SIVF_ASSIGN_OR_RETURN(
        const std::optional<proto::Job> attempt,
        ReplaceLegacyRestore(command, tail_row_count, index, manifest));
    if (attempt.has_value()) {
      record = attempt->import_record();
      rank_index = GetRankIndex(*attempt);
    }
  }
  SIVF_RETURN_IF_ERROR(SubmitJob(command, index, manifest));
  proto::Job& job = *manifest.mutable_jobs()->rbegin();
  job.set_is_exclusive(command.job().is_exclusive());
  job.set_replaces_no_rows(command.job().replaces_no_rows());
  job.set_restore_token(restore_token);
  job.set_rank_index(rank_index);
  job.set_rank_holder_id(rank_holder_id);
  job.set_rows_precede_job(command.job().rows_precede_job());
  if (command.starts_restoring()) {
    job.set_has_started_restoring(!manifest.is_restoring());
    manifest.set_is_restoring(true);
  }
  if (record.has_value()) {
    *job.mutable_import_record() = *std::move(record);
  } else if (job.has_import_record() && job.state_version() != 0) {
    // A collection without a model has no segment.
    job.mutable_import_record()->set_has_only_later_rows(
        tail_row_count == 0 && manifest.current_fingerprint().empty());
  }
  return absl::OkStatus();
}

absl::Status RecordPublishedImport(const proto::CommitTransactions& command,
                                   LogIndex index, proto::Manifest& manifest) {
  const proto::Job* job = FindJob(manifest, command.job_id());
  if (job == nullptr || job->kind() != proto::Job::IMPORT) {
    return absl::OkStatus();
  }
  const bool is_restore = !job->restore_token().empty();
  FailExclusiveImports(*job, index, manifest);
  for (proto::Job& other : *manifest.mutable_jobs()) {
    if (!other.has_import_record()) continue;
    other.mutable_import_record()->clear_has_only_later_rows();
    other.mutable_import_record()->set_publication_index(index);
  }
  if (FindRestoreRecord(manifest) != nullptr
          ? is_restore
          : !HasUnpublishedRestore(manifest)) {
    EndRestoring(index, manifest);
  }
  for (const LogIndex job_id : ListEarlierImports(manifest, command.job_id())) {
    const auto extension = std::ranges::find(
        command.earlier_imports(), job_id, &proto::ExtendImportRecord::job_id);
    const proto::Job& earlier = *FindJob(manifest, job_id);
    if (earlier.is_restore_record() &&
        (extension == command.earlier_imports().end() ||
         std::cmp_greater(
             earlier.import_record().files_size() + extension->files_size(),
             GetStateLimits(manifest).max_record_file_count()))) {
      return absl::InvalidArgumentError(
          "the collection is being restored, and its record of writes has no "
          "room for the IDs of this import; repeat it after the restore");
    }
    if (extension != command.earlier_imports().end()) {
      SIVF_RETURN_IF_ERROR(ExtendImportRecord(*extension, index, manifest));
    } else if (earlier.rank_index() != 0 &&
               !command.earlier_imports().empty()) {
      // The job may have inherited its record after the controller listed the
      // earlier imports. All extensions have the same IDs.
      proto::ExtendImportRecord shared = command.earlier_imports(0);
      shared.set_job_id(job_id);
      SIVF_RETURN_IF_ERROR(ExtendImportRecord(shared, index, manifest));
    } else {
      FailImport(job_id, "the IDs of a later import could not be recorded",
                 index, manifest);
    }
  }
  return FinishRankHolder(command.job_id(), index, manifest);
}

bool MayImportReplaceStoredRows(const proto::Job& job) {
  return job.has_import_record() && !job.import_record().has_only_later_rows();
}

void FailImportsBeforeEdits(const EditSnapshot& edits, const EditLoad& max_load,
                            LogIndex index, proto::Manifest& manifest) {
  for (const LogIndex job_id : ListEarlierImports(manifest, index)) {
    const EditLoad load =
        edits.GetLoadAfter(GetSpilledEditIndex(*FindJob(manifest, job_id)));
    if (!load.Exceeds(max_load)) continue;
    FailImport(job_id,
               "the history has no room for more updates or writes by filter "
               "that are not in files yet",
               index, manifest);
  }
}

void FailUnspilledImports(const ChangeSnapshot& changes, LogIndex index,
                          proto::Manifest& manifest) {
  const uint64_t max_count = GetStateLimits(manifest).max_change_count();
  for (const LogIndex job_id : ListEarlierImports(manifest, index)) {
    const size_t change_count = changes.CountChanges(
        FindJob(manifest, job_id)->import_record().spilled_index());
    if (change_count < max_count) continue;
    FailImport(job_id,
               absl::StrFormat("%d IDs are not in files yet, the maximum",
                               change_count),
               index, manifest);
  }
}

}  // namespace sivf
