#pragma once

#include <functional>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/active_query.h"
#include "coordinator/search/search_context.h"

namespace sivf {

// A query's result, or its refusal for missing segments.
using QueryOutcome = absl::StatusOr<SearchResult>;
using SearchOutcomes = absl::StatusOr<std::vector<QueryOutcome>>;
using DeliverOutcome = std::function<void(const ActiveQuery&, QueryOutcome)>;

// Searches the segments and the tail of the scope's snapshot.
Task<SearchOutcomes> SearchSnapshot(const SearchContext& context,
                                    const ReadScope& scope, MatrixView vectors,
                                    const SearchOptions& options);

// The second half of a search: merges the matches of SearchSegments with the
// tail of `snapshot`, and delivers the outcomes.
//
// The matches may be those of an older snapshot with the same segments. The
// rows that changed since are removed, and a query that is then left with too
// few candidates is not delivered.
Task<absl::Status> CompleteSearch(const SearchContext& context,
                                  const Snapshot& snapshot,
                                  ActiveQueries queries,
                                  const SearchOptions& options,
                                  MonotonicTime deadline,
                                  DeliverOutcome deliver);

}  // namespace sivf
