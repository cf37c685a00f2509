// Estimates of the memory that snapshots hold, on which the node's budget
// relies. See journal/memory-of-updates.md.

#pragma once

#include <cstdint>

#include "metadata/snapshot.h"

namespace sivf {

// Returns the memory of `snapshot` that `later` does not share: replaced tail
// rows with their record versions, and released histories with their overlays.
uint64_t EstimateUnsharedBytes(const Snapshot& snapshot, const Snapshot& later);

// Returns the memory of the unfolded histories and their overlays, beyond the
// sizes at which a fold is due.
uint64_t EstimateOverdueHistoryBytes(const Snapshot& snapshot);

// Returns whether a RequestFold awaits rows that have absorbed the changes up
// to `base_index` and the edits up to `edit_index`.
bool IsFoldRequested(const Snapshot& snapshot, LogIndex base_index,
                     LogIndex edit_index);

// Returns the memory that `edit`, if it is an update by filter, adds to `tail`.
// Evaluates the filter on a sample of the rows.
uint64_t EstimateTailGrowth(const TailSnapshot& tail,
                            const proto::RowEdit& edit);

}  // namespace sivf
