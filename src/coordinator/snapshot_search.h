#pragma once

#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/segment_search.h"
#include "coordinator/service.h"

namespace sivf {

// For each query, its result or its refusal for missing segments.
using SearchOutcomes =
    absl::StatusOr<std::vector<absl::StatusOr<SearchResult>>>;

// Searches the segments and the tail of the scope's snapshot. Waits for
// segments until the scope's deadline, and scans the tail until
// `tail_deadline`.
Task<SearchOutcomes> SearchSnapshot(const SearchContext& context,
                                    const ReadScope& scope, MatrixView queries,
                                    const SearchOptions& options,
                                    MonotonicTime tail_deadline);

// The second half of SearchSnapshot, given the segments' `matches`.
Task<SearchOutcomes> CompleteSearch(const SearchContext& context,
                                    const TailSnapshot& tail,
                                    MatrixView queries,
                                    const SearchOptions& options,
                                    std::vector<SegmentMatches> matches,
                                    MonotonicTime deadline);

}  // namespace sivf
