#pragma once

#include <span>

#include "base/task.h"
#include "segment/scan/segment_scan.h"
#include "worker/read/read_operation.h"

namespace sivf {

// Offers the live, matching outlier rows of `live` to every query, with key =
// canonical distance. Ignores the queries' lists. `live` is segment 0 of
// `filter`. Runs on the query executor.
Task<absl::Status> ScanOutlierRows(ReadOperation& read, const LiveSegment& live,
                                   const RowFilter& filter,
                                   std::span<ScanQuery> queries,
                                   TimeSlice& slice);

}  // namespace sivf
