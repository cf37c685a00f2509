// Shared routing on the coordinator.

#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "coordinator/search/active_query.h"
#include "coordinator/search/search_context.h"
#include "routing/routing_model.h"

namespace sivf {

bool IsRoutingShared(const SegmentLayout& layout, const SearchOptions& options);

// Yields null if the workers route, or if there is no segment.
Task<absl::StatusOr<std::shared_ptr<const RoutingModel>>> GetSharedModel(
    const SearchContext& context, const ReadScope& scope,
    const SearchOptions& options);

// Admission counts a query's initial lists up to this number. Larger rankings
// and widened ones need units of SearchContext::extra_lists.
inline constexpr uint32_t kMaxAdmittedProbeCount = 4096;

// Returns the probe count of a search before any widening.
uint32_t GetInitialProbeCount(const SegmentLayout& layout,
                              const SearchOptions& options);

// Sets each query's ranking to the nearest `probe_count` lists of `model`,
// unless it already is that.
Task<absl::Status> RankLists(const SearchContext& context,
                             std::shared_ptr<const RoutingModel> model,
                             uint32_t probe_count, MonotonicTime deadline,
                             std::vector<QueryInput*> queries);

// Computes the rankings with which a search in `scope` would begin, if any, so
// that a batch can be routed while it waits for further requests.
Task<absl::Status> RankListsEarly(const SearchContext& context, ReadScope scope,
                                  SearchOptions options,
                                  std::vector<QueryInput*> queries);

}  // namespace sivf
