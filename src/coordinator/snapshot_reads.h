// The reads of a snapshot other than search. They are complete or refused.

#pragma once

#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/admission/tail_pass_queue.h"
#include "coordinator/search/search_context.h"
#include "service/service.h"

namespace sivf {

// Yields the live rows among `ids`, in that order.
Task<absl::StatusOr<RowBatch>> LookUpRows(const SearchContext& context,
                                          TailPassQueue& tail_passes,
                                          const ReadScope& scope,
                                          const std::vector<RowId>& ids);

// Yields all fields but `name` and `log_node_ids`.
Task<absl::StatusOr<CollectionDescription>> DescribeSnapshot(
    const SearchContext& context, const ReadScope& scope);

}  // namespace sivf
