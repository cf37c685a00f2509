// Keeps the recall of queries that the routing model does not describe, such as
// those for a category that was added after training. See routing/outliers.h.

#pragma once

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/active_query.h"
#include "coordinator/search/search_context.h"

namespace sivf {

// Same contract as SearchSegments. With the default probe count, a query that
// is an outlier of the current model is then searched again with 4 times the
// lists, and also compared with the outlier rows of all lists.
Task<absl::Status> SearchListsAndOutliers(const SearchContext& context,
                                          const ReadScope& scope,
                                          ActiveQueries queries,
                                          const SearchOptions& options,
                                          SearchStage next_stage);

}  // namespace sivf
