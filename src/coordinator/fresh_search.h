#pragma once

#include "base/task.h"
#include "coordinator/snapshot_search.h"
#include "metadata/collection.h"

namespace sivf {

// Yields what SearchSnapshot yields on a snapshot that includes every write
// acknowledged before this call. Waits for the log and the segments until
// `deadline`, and scans the tail until `tail_deadline`.
//
// While it obtains that snapshot, it searches the segments at a slightly older
// one, which the workers have surely applied. Between two snapshots with the
// same segments, segment rows can only disappear, so removing the rows that
// changed gives the same matches. See journal/early-search.md.
Task<SearchOutcomes> SearchFreshSnapshot(const SearchContext& context,
                                         Collection& collection,
                                         MatrixView queries,
                                         const SearchOptions& options,
                                         MonotonicTime deadline,
                                         MonotonicTime tail_deadline);

}  // namespace sivf
