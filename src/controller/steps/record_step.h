// The steps that write and apply the record of an import; see
// metadata/import_edits.h.

#pragma once

#include <cstdint>
#include <optional>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

enum class HistoryKind : uint8_t { kChange, kEdit };

// Makes one attempt to move the unspilled writes of `kind` of the import
// `job_id` to files on `replication_factor` workers.
// If `is_urgent`, two copies suffice while further workers fail.
Task<absl::Status> SpillWrites(Term& term, LogIndex job_id, HistoryKind kind,
                               bool is_urgent);

// Syncs the IDs of `segments`, which the import `job` is about to publish, for
// each earlier import whose record has room for them, and adds them to `edit`.
Task<absl::Status> RecordIdsForEarlierImports(const Scope& job,
                                              const Segments& segments,
                                              proto::CommitTransactions& edit);

// The unpublished segments of an import.
struct ImportedSegments {
  // Their rows replace the stored ones, even if a later edit deletes them.
  Segments segments;
  // The same with other bitmaps, which also have the effects of the edits up to
  // their `edit_index`. Absent if the edit history can supply all edits.
  std::optional<Segments> edited_segments;
  // The bitmaps reflect this many files of the import's record.
  uint32_t applied_file_count = 0;
};

// Marks the rows that the record of the import `scope.job_id` supersedes,
// through at least the latest applied log entry. If the record has too many
// edits to leave them to overlays, folds those up to `last_edit_index`.
Task<absl::StatusOr<ImportedSegments>> ApplyImportRecord(
    const Scope& scope, ImportedSegments imported,
    const proto::ModelInfo& model, LogIndex last_edit_index);

}  // namespace sivf
