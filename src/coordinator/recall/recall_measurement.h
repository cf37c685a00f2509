#pragma once

#include "cluster/cluster_directory.h"
#include "coordinator/search/search_context.h"
#include "service/service.h"

namespace sivf {

// Compares the default search with brute force on the scope's snapshot. Without
// queries in `request`, samples stored rows and omits each from its own
// results. Yields InvalidArgument if no query has a neighbor. See TrialSearcher
// for `step_work`.
Task<absl::StatusOr<RecallResult>> MeasureSnapshotRecall(
    const NodeContext& node, const ClusterView& view,
    const SearchContext& context, const ReadScope& scope,
    const RecallRequest& request, Duration step_work);

}  // namespace sivf
