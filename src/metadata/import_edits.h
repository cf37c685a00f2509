// The records that make an import rank as of the creation of its job.
//
// A record holds everything that ranks above an unpublished import: the later
// writes, in the change or edit history and then in files, and the IDs of the
// later imports that were published first. An import whose record cannot be
// kept complete fails; for restores, see restore_edits.h. After an error the
// manifest is unspecified, so callers edit a copy.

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

// Returns the index after which the edits for the import `job` are in the edit
// history instead of the files of its record.
LogIndex GetSpilledEditIndex(const proto::Job& job);

// Returns the record of the import `job_id`, or Aborted if it has none.
absl::StatusOr<const proto::ImportRecord*> GetImportRecord(
    const proto::Manifest& manifest, LogIndex job_id);

// Returns the IDs of the imports with a record that rank below `job_id`,
// without those that its publication ends.
std::vector<LogIndex> ListEarlierImports(const proto::Manifest& manifest,
                                         LogIndex job_id);

absl::Status ExtendImportRecord(const proto::ExtendImportRecord& command,
                                LogIndex index, proto::Manifest& manifest);

// Submits the job of `command`. An import continues the record of
// `rank_job_id`, if any. For a restore, see SubmitRestore.
absl::Status SubmitJobWithRecord(const proto::SubmitJob& command,
                                 size_t tail_row_count, LogIndex index,
                                 proto::Manifest& manifest);

// If `command` publishes an import, fails the exclusive imports that conflict
// with it, and adds its IDs to the records of the earlier imports. Returns
// InvalidArgument if that of a restoring collection has no room for them. A
// restore ends that state.
absl::Status RecordPublishedImport(const proto::CommitTransactions& command,
                                   LogIndex index, proto::Manifest& manifest);

// Fails the imports with at least `max_change_count` unspilled changes.
void FailUnspilledImports(const ChangeSnapshot& changes, LogIndex index,
                          proto::Manifest& manifest);

// Returns whether `job` is an unpublished import that may have the ID of a row
// which was stored before its creation.
bool MayImportReplaceStoredRows(const proto::Job& job);

// Fails the imports whose unspilled `edits` exceed `max_load`.
void FailImportsBeforeEdits(const EditSnapshot& edits, const EditLoad& max_load,
                            LogIndex index, proto::Manifest& manifest);

}  // namespace sivf
