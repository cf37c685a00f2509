// The records that make an import rank as of the creation of its job.
//
// A record holds everything that ranks above an unpublished import: the later
// writes, in the change history and then in files, and the IDs of the later
// imports that were published first. An import whose record cannot be kept
// complete fails. After an error the manifest is unspecified, so callers edit a
// copy.

#pragma once

#include <cstddef>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "metadata/change_history.h"
#include "metadata/edit_history.h"
#include "sivf/command.pb.h"

namespace sivf {

// A record file of this many IDs has 8 MB.
inline constexpr size_t kMaxIdsPerRecordFile = 1'000'000;

// Returns the index after which writes supersede the rows of the import `job`.
LogIndex GetRankIndex(const proto::Job& job);

// Returns the record of the import `job_id`, or Aborted if it has none.
absl::StatusOr<const proto::ImportRecord*> GetImportRecord(
    const proto::Manifest& manifest, LogIndex job_id);

// Returns the IDs of the imports with a record that rank below `job_id`.
std::vector<LogIndex> ListEarlierImports(const proto::Manifest& manifest,
                                         LogIndex job_id);

absl::Status ExtendImportRecord(const proto::ExtendImportRecord& command,
                                LogIndex index, proto::Manifest& manifest);

// Returns the unpublished restore with `restore_token`, or null.
const proto::Job* FindRestore(const proto::Manifest& manifest,
                              const std::string& restore_token);

// Edits the initial manifest of a collection that a restore creates. Its
// placeholder lets every write rank above that restore.
void StartRestoring(const std::string& restore_token,
                    proto::Manifest& manifest);

// Submits the job of `command`. A restore fails an unpublished attempt with the
// same token and continues its record, or returns Aborted if that attempt is
// neither a placeholder nor `rank_job_id`. Without one, it returns
// AlreadyExists if the collection has a model or `tail_row_count` is positive.
absl::Status SubmitJobWithRecord(const proto::SubmitJob& command,
                                 size_t tail_row_count, LogIndex index,
                                 proto::Manifest& manifest);

// Finishes the job of `command`. The record of an unpublished restore moves to
// a placeholder job, which expires like any abandoned upload. That of one
// which fails with AlreadyExists does not, since it lacks a conflicting write;
// such a refusal also undoes the job's change of `is_restoring`.
absl::Status FinishJobKeepingRecord(const proto::FinishJob& command,
                                    LogIndex index, proto::Manifest& manifest);

// If `command` publishes an import, fails the exclusive imports that conflict
// with it, and adds its IDs to the records of the earlier imports. Clears
// `is_restoring` unless a restore remains unpublished.
absl::Status RecordPublishedImport(const proto::CommitTransactions& command,
                                   LogIndex index, proto::Manifest& manifest);

// Fails the imports with at least `max_change_count` unspilled changes.
void FailUnspilledImports(const ChangeSnapshot& changes, LogIndex index,
                          proto::Manifest& manifest);

// Returns whether `job` is an unpublished import that may have the ID of a row
// which was stored before its creation.
bool MayImportReplaceStoredRows(const proto::Job& job);

// Fails the imports after whose creation `edits` exceed `max_load`.
void FailImportsBeforeEdits(const EditSnapshot& edits, const EditLoad& max_load,
                            LogIndex index, proto::Manifest& manifest);

}  // namespace sivf
