// The record of a restoring collection: everything that ranks above the rows
// of its restore. See journal/restore-record.md.
//
// It exists exactly as long as Manifest.is_restoring, as the `import_record` of
// a job that no client sees. Every restore starts with a copy, so the end of an
// attempt loses nothing. At the record's limits, writes are refused. After an
// error the manifest is unspecified, so callers edit a copy.

#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/types.h"
#include "metadata/change_history.h"
#include "metadata/edit_history.h"
#include "sivf/command.pb.h"

namespace sivf {

// Returns the job with `is_restore_record`, or null.
const proto::Job* FindRestoreRecord(const proto::Manifest& manifest);

// Returns whether `job` has the collection's record, or an attempt's copy.
bool HasRestoreRecord(const proto::Manifest& manifest, const proto::Job& job);

// Returns an unpublished restore with `restore_token`, or null.
const proto::Job* FindRestore(const proto::Manifest& manifest,
                              const std::string& restore_token);

// Edits the initial manifest of the collection of `entry`, if a restore has
// created it. Every write then ranks above that restore.
void InitializeRestoring(const proto::CatalogEntry& entry,
                         proto::Manifest& manifest);

// Gives the record to a collection that release 0.4.0 left restoring.
void AdoptRestoreRecord(LogIndex index, proto::Manifest& manifest);

// Submits a restore with `uses_restore_record`. It replaces a running attempt
// with the same token, or returns Aborted if that is not `rank_job_id`. Unless
// the collection is restoring, returns AlreadyExists if that has a model or
// `tail_row_count` is positive.
absl::Status SubmitRestore(const proto::SubmitJob& command,
                           size_t tail_row_count, LogIndex index,
                           proto::Manifest& manifest);

// Finishes a job of a collection that has the record. If AlreadyExists refuses
// an uploading job with `has_started_restoring`, that start is undone.
absl::Status FinishJobWhileRestoring(const proto::FinishJob& command,
                                     LogIndex index, proto::Manifest& manifest);

// Clears `is_restoring`. Removes the record, if any, and fails its attempts.
void EndRestoring(LogIndex index, proto::Manifest& manifest);

// Return ResourceExhausted if the record has no room for more written IDs, or
// if its unspilled edits exceed `max_load`.
absl::Status CheckRestoreRecordChanges(const proto::Manifest& manifest,
                                       const ChangeSnapshot& changes);
absl::Status CheckRestoreRecordEdits(const proto::Manifest& manifest,
                                     const EditSnapshot& edits,
                                     const EditLoad& max_load);

// Releases 0.3.0 and 0.4.0 kept the record in the restore's job, and in an
// expiring placeholder between attempts. The next two apply their commands.

// Ends the attempt that the restore of `command` replaces. Returns that job as
// it was, or nothing. The errors are those of SubmitRestore.
absl::StatusOr<std::optional<proto::Job>> ReplaceLegacyRestore(
    const proto::SubmitJob& command, size_t tail_row_count, LogIndex index,
    proto::Manifest& manifest);

// Finishes a job of a collection without the record. That of a failed restore
// moves to a placeholder, unless AlreadyExists refuses it.
absl::Status FinishJobKeepingRecord(const proto::FinishJob& command,
                                    LogIndex index, proto::Manifest& manifest);

// Returns whether a job with a `restore_token` has a record.
bool HasUnpublishedRestore(const proto::Manifest& manifest);

}  // namespace sivf
