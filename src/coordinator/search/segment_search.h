// The first half of a search: routing, fan-out and widening.

#pragma once

#include <cstdint>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/active_query.h"
#include "coordinator/search/search_context.h"

namespace sivf {

// The candidates that may disappear before an early search must be repeated.
// Every search asks for them, because a row's key depends on the number of
// candidates (see PreparedQuery), and timing decides which search is early.
inline constexpr uint32_t kSpareCandidateCount = 2;

// Searches the segments of the scope's snapshot, and passes each query with its
// matches to `next_stage`. Yields when all stages have ended, with the first
// error; some queries may then not have been passed on.
//
// Routes once if all fingerprints are equal; otherwise the workers route. While
// the segments yield fewer than k rows for a query, multiplies its probe count
// by 4 and searches again, up to all lists. With a filter, the default probe
// count also grows as FilteredProbing decides. The matches include the lowest
// k + kSpareCandidateCount candidates of the probed lists, except spare ones
// above a predicted threshold.
Task<absl::Status> SearchSegments(const SearchContext& context,
                                  const ReadScope& scope, ActiveQueries queries,
                                  const SearchOptions& options,
                                  SearchStage next_stage);

}  // namespace sivf
