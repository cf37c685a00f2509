// The steps that write delete bitmaps.

#pragma once

#include <cstddef>
#include <vector>

#include "controller/steps/install_step.h"
#include "controller/term.h"
#include "metadata/id_ranges.h"

namespace sivf {

// The rows that the bitmaps of `targets` mark: those that are not live, and
// those whose ID is in an overriding segment or in the record of an import.
struct BitmapPlan {
  Segments targets;
  Segments overriding_segments;
  // The targets equal the overriding segments, and only later ones override.
  bool is_self_overriding = false;
  // The model of the targets, if the manifest may lack it.
  const proto::ModelInfo* model = nullptr;
  // Per worker, of the IDs of `targets` that it reads; 0 for no limit.
  uint64_t max_bytes_per_second = 0;
  // As in BuildBitmapsRequest.
  LogIndex import_job_id = 0;
  uint32_t skipped_record_file_count = 0;
  LogIndex last_edit_index = 0;
  bool replaces_no_rows = false;
  // Only for BuildBitmaps. The resulting segments must not be committed, since
  // their bitmaps may disagree with their counts.
  bool is_count_only = false;
};

// Yields those of the locked `segments` that have a live row with one of `ids`.
// Each is read only on one of its holders.
Task<absl::StatusOr<Segments>> SelectSegmentsWithIds(const Scope& scope,
                                                     const Segments& segments,
                                                     const IdRanges& ids);

// Makes one attempt to write each bitmap on one holder of its segment. Yields
// the targets in order. One whose bitmap changed has its present holders as
// destinations; the others have none.
Task<absl::StatusOr<std::vector<SegmentCopy>>> BuildBitmaps(
    const Scope& scope, const BitmapPlan& plan);

// Builds the bitmaps and syncs them on `replication_factor` workers, with
// retries. A segment whose bitmap changes is copied away from a holder that
// does not respond. Yields the targets in order.
Task<absl::StatusOr<Segments>> ReplaceBitmaps(const Scope& scope,
                                              BitmapPlan plan);

}  // namespace sivf
