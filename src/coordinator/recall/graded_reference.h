// The reference of an audit in a large collection. Wide bounds prune almost no
// row, so only the nearest lists get them, unless the others turn out to
// matter. See journal/audit-cost.md.

#pragma once

#include <cstdint>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/status.h"
#include "base/task.h"
#include "coordinator/fanout/segment_layout.h"
#include "service/service.h"

namespace sivf {

// Returns whether SearchGradedReference saves much for a query whose default
// search scans `probe_count` lists.
bool AllowsGradedReference(const SegmentLayout& layout, uint32_t probe_count);

using ReferenceResults = Task<absl::StatusOr<std::vector<SearchResult>>>;

// Approximates `search(wide)`, where `wide` is from MakeWideReference. Each
// result may have more than `wide.k` hits.
ReferenceResults SearchGradedReference(
    SearchOptions wide,
    absl::FunctionRef<ReferenceResults(SearchOptions)> search);

}  // namespace sivf
