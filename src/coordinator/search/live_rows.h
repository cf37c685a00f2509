// What a snapshot's metadata tells about its live rows, without a scan.

#pragma once

#include "metadata/snapshot.h"

namespace sivf {

// Returns whether `snapshot` may have at most kMaxExhaustiveRowCount live rows.
bool MayHaveFewLiveRows(const Snapshot& snapshot);

// Returns whether as many rows as a mean list holds may have been deleted or
// replaced since the calibration.
bool MayLackSummarizedRows(const Snapshot& snapshot);

}  // namespace sivf
