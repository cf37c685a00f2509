// The steps of a search that rank centroids on the coordinator.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/query_plan.h"
#include "coordinator/search/search_context.h"
#include "coordinator/search/search_setup.h"

namespace sivf {

// Admission counts a query's initial lists up to this number. Larger rankings
// and widened ones need units of SearchContext::extra_lists.
inline constexpr uint32_t kMaxAdmittedProbeCount = 4096;

// Runs SearchStep::kApplyRule for `plans`, and appends to `permits` the units
// that their rankings occupy. If those exceed this node's limit, the rankings
// are discarded after each use, and the workers route.
Task<absl::Status> ApplyProbeRule(const SearchContext& context,
                                  MonotonicTime deadline,
                                  const SearchSetup& setup,
                                  std::vector<QueryPlan*> plans,
                                  std::vector<Semaphore::Permit>& permits);

// Runs SearchStep::kRoute for `plans`, and appends to `permits` the units that
// their lists occupy. If those exceed this node's limit, the workers route
// instead, which gives the same hits. See journal/admission-control.md.
// Requires `plans` in ascending order of their probe counts.
Task<absl::Status> RouteQueries(const SearchContext& context,
                                MonotonicTime deadline,
                                const SearchSetup& setup,
                                std::vector<QueryPlan*> plans,
                                std::vector<Semaphore::Permit>& permits);

// Computes the rankings with which a search in `scope` would begin, if any, so
// that a batch can be routed while it waits for further requests.
Task<absl::Status> RankListsEarly(const SearchContext& context, ReadScope scope,
                                  SearchOptions options,
                                  std::vector<QueryInput*> inputs);

}  // namespace sivf
