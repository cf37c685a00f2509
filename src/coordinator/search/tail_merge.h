#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/query_plan.h"
#include "coordinator/search/search_context.h"

namespace sivf {

// A query's result, or its refusal for missing segments.
using QueryOutcome = absl::StatusOr<SearchResult>;

struct TailMerge {
  const SearchContext& context;
  const SearchOptions& options;
  const Snapshot& snapshot;  // That of the results.
  // The snapshot of the matches. It may be older, but has the same segments.
  LogIndex searched_index = 0;
  MonotonicTime deadline;
};

// Runs SearchStep::kMergeTail: merges the matches of `plans` with the tail, and
// delivers the outcomes. The rows that changed after `searched_index` are
// removed, and a query whose result could then differ is not delivered.
Task<absl::Status> MergeTail(
    const TailMerge& merge, std::vector<QueryPlan*> plans,
    absl::FunctionRef<void(const QueryPlan&, QueryOutcome)> deliver);

}  // namespace sivf
