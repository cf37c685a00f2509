#include "coordinator/search/query_planning.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/async.h"
#include "coordinator/search/predicted_thresholds.h"
#include "coordinator/search/query_routing.h"

namespace sivf {
namespace {

// Planning more lists would occupy the event loop for over half a millisecond.
constexpr size_t kMaxInlineListCount = 50'000;

// The groups of the nearest 1/128 of the lists form the seed round, which is
// worthwhile only if the threshold spares several workers their own top k. See
// journal/threshold-seeding.md.
constexpr size_t kListsPerSeedList = 128;
constexpr size_t kMinSeededWorkerCount = 4;

// With `may_seed`, defers the lists outside the groups of the nearest ones.
void PlanQuery(const SegmentLayout& layout, std::span<const ListId> list_ids,
               bool may_seed, ActiveQuery& query) {
  query.lists.clear();
  query.deferred_lists.clear();
  query.lists.reserve(list_ids.size());
  if (may_seed) query.deferred_lists.reserve(list_ids.size());
  const size_t nearest_count =
      may_seed ? (list_ids.size() / kListsPerSeedList) + 1 : 0;
  std::vector<uint32_t> seed_groups;
  for (size_t rank = 0; rank < list_ids.size(); ++rank) {
    const ProbedList list{list_ids[rank], layout.FindInterval(list_ids[rank])};
    const auto group = layout.GetMajorityGroup(list.interval_index);
    if (group.has_value() && rank < nearest_count) {
      seed_groups.push_back(*group);
    }
    const bool is_deferred =
        !seed_groups.empty() && std::ranges::count(seed_groups, group) == 0;
    (is_deferred ? query.deferred_lists : query.lists).push_back(list);
  }
}

// A narrow filter leaves so few rows in all lists that ranking the lists would
// take longer than scanning them. Their order does not affect the result.
bool NeedsRanking(const SegmentSearch& search, uint32_t probe_count) {
  return search.model != nullptr &&
         (search.options.compiled_filter.empty() ||
          probe_count < search.model->GetListCount());
}

// Returns `list_ids` without `scanned_ids`. Rankings are only roughly ordered,
// so a shorter one is a subset of a longer one, but not its prefix.
std::vector<ListId> SelectUnscannedLists(std::vector<ListId> list_ids,
                                         std::vector<ListId> scanned_ids) {
  std::ranges::sort(scanned_ids);
  std::erase_if(list_ids, [&](ListId list_id) {
    return std::ranges::binary_search(scanned_ids, list_id);
  });
  return list_ids;
}

}  // namespace

bool ExtendsMatches(const SegmentSearch& search, uint32_t probe_count) {
  return !search.options.compiled_filter.empty() &&
         probe_count > search.initial_probe_count &&
         NeedsRanking(search, probe_count);
}

Task<absl::Status> RouteQueries(const SegmentSearch& search,
                                std::span<ActiveQuery> queries,
                                uint32_t probe_count) {
  if (search.model == nullptr) co_return absl::OkStatus();
  const SegmentLayout& layout = *search.scope.layout;
  if (!NeedsRanking(search, probe_count)) {
    std::vector<ListId> list_ids(probe_count);
    std::iota(list_ids.begin(), list_ids.end(), 0);
    PlanQuery(layout, list_ids, /*may_seed=*/false, queries.front());
    for (ActiveQuery& query : queries.subspan(1)) {
      query.lists = queries.front().lists;
    }
    co_return absl::OkStatus();
  }
  const bool extends_matches = ExtendsMatches(search, probe_count);
  std::vector<std::vector<ListId>> scanned_ids(extends_matches ? queries.size()
                                                               : 0);
  for (size_t i = 0; i < scanned_ids.size(); ++i) {
    scanned_ids[i] = std::exchange(queries[i].input->list_ids, {});
  }
  SIVF_CO_RETURN_IF_ERROR(co_await RankLists(search.context, search.model,
                                             probe_count, search.scope.deadline,
                                             GetInputs(queries)));
  const bool has_thresholds = PredictThresholds(search, probe_count, queries);
  // With a second round, a query for all lists could outlast its snapshot.
  const bool may_seed = !has_thresholds && !extends_matches &&
                        search.context.seeds_thresholds &&
                        layout.GetWorkerCount() >= kMinSeededWorkerCount &&
                        probe_count < layout.GetMaxListCount();
  const auto plan_queries = [&] {
    for (size_t i = 0; ActiveQuery & query : queries) {
      const std::vector<ListId>& list_ids = query.input->list_ids;
      if (extends_matches) {
        PlanQuery(layout,
                  SelectUnscannedLists(list_ids, std::move(scanned_ids[i++])),
                  may_seed, query);
      } else {
        PlanQuery(layout, list_ids, may_seed, query);
      }
      ++query.result.stats.routing_count;
    }
  };
  if (queries.size() * probe_count <= kMaxInlineListCount) {
    plan_queries();
  } else {
    co_await RunOn(search.context.loop, search.context.executor, plan_queries);
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
