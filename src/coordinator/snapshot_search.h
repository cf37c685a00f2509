#pragma once

#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/segment_search.h"
#include "coordinator/service.h"

namespace sivf {

// Searches the segments and the tail of the scope's snapshot. Yields, for each
// query, its result or its refusal for missing segments. Waits for segments
// until the scope's deadline, and scans the tail until `tail_deadline`.
Task<absl::StatusOr<std::vector<absl::StatusOr<SearchResult>>>> SearchSnapshot(
    const SearchContext& context, const ReadScope& scope, MatrixView queries,
    const SearchOptions& options, MonotonicTime tail_deadline);

}  // namespace sivf
