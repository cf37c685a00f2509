// Shared routing on the coordinator, and the setup of a search.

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

// Returns the probe count of an unfiltered search before any widening.
uint32_t GetInitialProbeCount(const proto::Manifest& manifest,
                              const SegmentLayout& layout,
                              const SearchOptions& options);

// Loads the models that a search in `scope` needs. The result retains `options`
// and the layout of `scope`.
Task<absl::StatusOr<SearchSetup>> CreateSearchSetup(
    const SearchContext& context, const ReadScope& scope,
    const SearchOptions& options);

// Runs SearchStep::kRoute for `plans`, and appends to `permits` the units that
// their lists occupy. If those exceed this node's limit, the workers route
// instead, which gives the same hits. See journal/admission-control.md.
// Requires `plans` in ascending order of their probe counts.
Task<absl::Status> RouteQueries(const SearchContext& context,
                                const ReadScope& scope,
                                const SearchSetup& setup,
                                std::vector<QueryPlan*> plans,
                                std::vector<Semaphore::Permit>& permits);

// Computes the rankings with which a search in `scope` would begin, if any, so
// that a batch can be routed while it waits for further requests.
Task<absl::Status> RankListsEarly(const SearchContext& context, ReadScope scope,
                                  SearchOptions options,
                                  std::vector<QueryInput*> inputs);

}  // namespace sivf
