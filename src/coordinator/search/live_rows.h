// What a snapshot's metadata tells about its live rows, without a scan.

#pragma once

#include "metadata/snapshot.h"

namespace sivf {

// Returns whether `snapshot` may have at most kMaxExhaustiveRowCount live rows.
bool MayHaveFewLiveRows(const Snapshot& snapshot);

// Returns whether as many rows as a mean list holds may ever have been deleted
// or replaced. A later calibration does not help: the centroids of their region
// stay. Imported centroids may have been trained on rows that are absent too,
// and old releases left no record of some removals.
bool MayHaveRemovedRows(const Snapshot& snapshot);

// The same for the removed rows that no segment stores any longer, so that no
// scan can find them.
bool MayHavePurgedRows(const Snapshot& snapshot);

}  // namespace sivf
