#include "coordinator/search/query_routing.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <utility>

#include "base/async.h"

namespace sivf {
namespace {

// Assigning more lists would occupy the event loop for over half a millisecond.
constexpr size_t kMaxInlineListCount = 50'000;

// The same for applying the probe rule to ranked lists.
constexpr size_t kMaxInlineRankedListCount = 2500;

Picoseconds EstimateRoutingTime(const SearchSetup& setup,
                                std::span<QueryPlan* const> plans) {
  // The bytes of a list's sketch. No other rule takes less time per list.
  constexpr size_t kMinListByteCount = 40;
  // For each ranked list, this many are scored, and the rule evaluates one.
  constexpr size_t kScoresPerRank = 3;
  constexpr Duration kRankTime = 150ns;
  size_t rank_count = 0;
  for (const QueryPlan* plan : plans) {
    rank_count += plan->GetNextStep() == SearchStep::kApplyRule
                      ? plan->GetRankingDepth()
                      : plan->GetRange().end;
  }
  Picoseconds time{};
  for (const auto& model :
       setup.rule.has_value() ? setup.rule->models : setup.models) {
    const size_t dimension = model->GetDimension();
    const size_t list_byte_count = model->GetRule() == RoutingRule::kShortlist
                                       ? kMinListByteCount
                                       : std::max(kMinListByteCount, dimension);
    time += (plans.size() * model->GetListCount() * list_byte_count *
             kStepByteTime) +
            (rank_count *
             (kRankTime + (kScoresPerRank * dimension * kStepByteTime)));
  }
  return time;
}

// Calls `body` for chunks of `plans`, perhaps on other threads.
Task<absl::Status> RouteChunks(
    const SearchContext& context, const SearchSetup& setup,
    MonotonicTime deadline, std::span<QueryPlan* const> plans,
    absl::FunctionRef<void(std::span<QueryPlan* const>)> body) {
  if (plans.empty()) co_return absl::OkStatus();
  const StageTimer timer(context.loop, context.metrics.stages.routing);
  const bool is_finished = co_await context.steps.RunStep(
      context.loop, context.executor, plans.size(),
      EstimateRoutingTime(setup, plans), deadline,
      [&](size_t begin, size_t count) { body(plans.subspan(begin, count)); });
  if (is_finished) co_return absl::OkStatus();
  co_return absl::DeadlineExceededError("the deadline passed during routing");
}

// Gives the input of each plan the rankings that the rule needs, unless it has
// them.
void RankChunkForRule(const SearchSetup& setup,
                      std::span<QueryPlan* const> plans) {
  std::map<size_t, std::vector<QueryPlan*>> plans_by_depth;
  for (QueryPlan* plan : plans) {
    if (!plan->HasRankings()) {
      plans_by_depth[plan->GetRankingDepth()].push_back(plan);
    }
  }
  for (const auto& [depth, members] : plans_by_depth) {
    std::vector<ModelRankings> rankings =
        RankModels(setup.rule.value().models,
                   GatherVectors(GetInputs(members)).GetVectors(), depth);
    for (size_t i = 0; i < members.size(); ++i) {
      members[i]->GetInput().rankings = std::move(rankings[i]);
      members[i]->GetInput().position.reset();
    }
  }
  for (QueryPlan* plan : plans) {
    QueryInput& input = plan->GetInput();
    if (!plan->NeedsPosition() || input.position.has_value()) continue;
    input.position =
        LocateQuery(input.rankings.rankings.front(), setup.first_statistics);
  }
}

void RankChunk(const SearchSetup& setup, std::span<QueryPlan* const> plans) {
  std::vector<ProbeRange> ranges(plans.size());
  std::ranges::transform(plans, ranges.begin(), &QueryPlan::GetRange);
  const RowBatch queries = GatherVectors(GetInputs(plans));
  for (const QueryPlan* plan : plans) plan->GetInput().list_ids.clear();
  for (const auto& model : setup.models) {
    for (size_t i = 0; std::vector<ListId> & list_ids :
                       SelectListRanges(*model, queries.GetVectors(), ranges)) {
      plans[i++]->GetInput().list_ids.push_back(std::move(list_ids));
    }
  }
  for (const QueryPlan* plan : plans) {
    QueryInput& input = plan->GetInput();
    input.models = setup.models;
    input.range = plan->GetRange();
    input.position.reset();
    if (!plan->NeedsPosition()) continue;
    const std::span list_ids(input.list_ids.front());
    input.position = LocateQuery(
        CreateListRanking(*setup.models.front(), input.vector,
                          list_ids.first(std::min(list_ids.size(),
                                                  QueryPosition::kListCount))),
        setup.first_statistics);
  }
}

// Gives the input of each plan the ranking that it needs, unless it has it.
Task<absl::Status> RankLists(const SearchContext& context,
                             const SearchSetup& setup, MonotonicTime deadline,
                             std::vector<QueryPlan*> plans) {
  std::erase_if(plans, [&](const QueryPlan* plan) {
    const QueryInput& input = plan->GetInput();
    return !plan->NeedsRanking() ||
           (input.models == setup.models && input.range == plan->GetRange() &&
            (input.position.has_value() || !plan->NeedsPosition()));
  });
  co_return co_await RouteChunks(
      context, setup, deadline, plans,
      [&](std::span<QueryPlan* const> chunk) { RankChunk(setup, chunk); });
}

// Returns how many lists per query admission has counted.
size_t GetAdmittedListCount(const SearchSetup& setup) {
  return std::min<size_t>(setup.rule.has_value() ? setup.rule->first_depth
                                                 : setup.initial_probe_count,
                          kMaxAdmittedProbeCount);
}

size_t CountLists(const SearchSetup& setup, std::span<QueryPlan* const> plans) {
  size_t list_count = 0;
  for (const QueryPlan* plan : plans) list_count += plan->GetRange().GetSize();
  return list_count * setup.models.size();
}

}  // namespace

Task<absl::Status> ApplyProbeRule(const SearchContext& context,
                                  MonotonicTime deadline,
                                  const SearchSetup& setup,
                                  std::vector<QueryPlan*> plans,
                                  std::vector<Semaphore::Permit>& permits) {
  const size_t model_count = setup.rule.value().models.size();
  const auto is_admitted = [&](const QueryPlan* plan) {
    return plan->HasRankings() ||
           plan->GetRankingDepth() * model_count <= GetAdmittedListCount(setup);
  };
  size_t list_count = 0;
  size_t unadmitted_list_count = 0;
  for (const QueryPlan* plan : plans) {
    const size_t count = plan->GetRankingDepth() * model_count;
    list_count += count;
    if (!is_admitted(plan)) unadmitted_list_count += count;
  }
  const auto apply_rule = [&](std::span<QueryPlan* const> chunk) {
    RankChunkForRule(setup, chunk);
    std::ranges::for_each(chunk, &QueryPlan::ApplyRule);
  };
  if (list_count <= kMaxInlineRankedListCount &&
      std::ranges::all_of(plans, &QueryPlan::HasRankings)) {
    apply_rule(plans);
    co_return absl::OkStatus();
  }
  if (auto permit = context.extra_lists.TryAcquire(unadmitted_list_count)) {
    permits.push_back(*std::move(permit));
    co_return co_await RouteChunks(context, setup, deadline, plans, apply_rule);
  }
  co_return co_await RouteChunks(
      context, setup, deadline, plans, [&](std::span<QueryPlan* const> chunk) {
        std::vector<QueryPlan*> unadmitted;
        std::ranges::remove_copy_if(chunk, std::back_inserter(unadmitted),
                                    is_admitted);
        std::ranges::for_each(unadmitted, &QueryPlan::DelegateRouting);
        apply_rule(chunk);
        for (QueryPlan* plan : unadmitted) plan->GetInput().rankings = {};
      });
}

Task<absl::Status> RouteQueries(const SearchContext& context,
                                MonotonicTime deadline,
                                const SearchSetup& setup,
                                std::vector<QueryPlan*> plans,
                                std::vector<Semaphore::Permit>& permits) {
  const std::span unadmitted(
      std::ranges::upper_bound(
          plans, GetAdmittedListCount(setup) / setup.models.size(), {},
          &QueryPlan::GetProbeCount),
      plans.end());
  if (!unadmitted.empty()) {
    if (auto permit =
            context.extra_lists.TryAcquire(CountLists(setup, unadmitted))) {
      permits.push_back(*std::move(permit));
    } else {
      std::ranges::for_each(unadmitted, &QueryPlan::DelegateRouting);
      plans.resize(plans.size() - unadmitted.size());
    }
  }
  SIVF_CO_RETURN_IF_ERROR(co_await RankLists(context, setup, deadline, plans));
  std::ranges::for_each(plans, &QueryPlan::SelectThreshold);
  const auto assign_lists = [&] {
    std::ranges::for_each(plans, &QueryPlan::AssignLists);
  };
  if (CountLists(setup, plans) <= kMaxInlineListCount) {
    assign_lists();
  } else {
    co_await RunOn(context.loop, context.executor, assign_lists);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> RankListsEarly(const SearchContext& context, ReadScope scope,
                                  SearchOptions options,
                                  std::vector<QueryInput*> inputs) {
  if (!options.compiled_filter.empty()) co_return absl::OkStatus();
  SIVF_CO_ASSIGN_OR_RETURN(const SearchSetup setup,
                           co_await CreateSearchSetup(context, scope, options));
  const size_t depth = setup.rule.has_value() ? setup.rule->first_depth
                                              : setup.initial_probe_count;
  if (setup.models.empty() || depth > kMaxAdmittedProbeCount) {
    co_return absl::OkStatus();
  }
  QueryPlans plans(setup, inputs);
  const auto rank_chunk = setup.rule.has_value() ? RankChunkForRule : RankChunk;
  co_return co_await RouteChunks(
      context, setup, scope.deadline, plans.GetPointers(),
      [&](std::span<QueryPlan* const> chunk) { rank_chunk(setup, chunk); });
}

}  // namespace sivf
