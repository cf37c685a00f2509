// The steps that write and apply the record of an import; see
// metadata/import_edits.h.

#pragma once

#include <cstdint>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// Makes one attempt to move the unspilled writes of the import `job_id` to
// files on `replication_factor` workers.
// If `is_urgent`, two copies suffice while further workers fail.
Task<absl::Status> SpillWrites(Term& term, LogIndex job_id, bool is_urgent);

// Syncs the IDs of `segments`, which the import `job` is about to publish, for
// each earlier import whose record has room for them, and adds them to `edit`.
Task<absl::Status> RecordIdsForEarlierImports(const Scope& job,
                                              const Segments& segments,
                                              proto::CommitTransactions& edit);

// The unpublished segments of an import.
struct ImportedSegments {
  Segments segments;
  // Their bitmaps reflect this many files of the import's record.
  uint32_t applied_file_count = 0;
};

// Marks the rows that the record of the import `scope.job_id` supersedes,
// through at least the latest applied log entry.
Task<absl::StatusOr<ImportedSegments>> ApplyImportRecord(
    const Scope& scope, ImportedSegments imported,
    const proto::ModelInfo& model);

}  // namespace sivf
