#include "coordinator/search/query_routing.h"

#include <algorithm>
#include <utility>

#include "base/async.h"
#include "coordinator/fanout/query_chunks.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// Assigning more lists would occupy the event loop for over half a millisecond.
constexpr size_t kMaxInlineListCount = 50'000;

// A seed round on a large share of the lists yields a tighter threshold than a
// prediction: on four workers, it saves a sixth of the scan time. See
// journal/one-machine-throughput.md.
constexpr size_t kMinPredictedWorkerCount = 6;

// A partial result has no time left for a repetition, and each filter would
// need its own model.
bool MayPredictThresholds(const SearchContext& context,
                          const SearchSetup& setup) {
  return context.predicts_thresholds && setup.model != nullptr &&
         !setup.options.allow_partial &&
         setup.options.compiled_filter.empty() &&
         setup.layout.GetWorkerCount() >= kMinPredictedWorkerCount &&
         setup.initial_probe_count < setup.layout.GetMaxListCount();
}

QueryPosition LocateQuery(const QueryInput& query) {
  constexpr size_t kRankDivisor = 4;
  QueryPosition position;
  for (size_t rank = query.list_ids.size() - 1;
       double& distance : position.distances) {
    distance = ComputeDistance(
        query.model->GetMetric(), query.vector,
        query.model->GetCentroids().GetRow(query.list_ids[rank]));
    rank /= kRankDivisor;
  }
  for (size_t rank = 0; ListId & list_id : position.nearest_list_ids) {
    list_id = query.list_ids[rank++ % query.list_ids.size()];
  }
  return position;
}

void RankChunk(const SearchSetup& setup, std::span<QueryPlan* const> plans) {
  std::vector<ProbeRange> ranges(plans.size());
  std::ranges::transform(plans, ranges.begin(), &QueryPlan::GetRange);
  std::vector<std::vector<ListId>> list_ids = SelectListRanges(
      *setup.model, GatherVectors(GetInputs(plans)).GetVectors(), ranges);
  for (size_t i = 0; i < plans.size(); ++i) {
    QueryInput& input = plans[i]->GetInput();
    input.model = setup.model;
    input.range = ranges[i];
    input.list_ids = std::move(list_ids[i]);
    input.position.reset();
    if (plans[i]->NeedsPosition()) input.position = LocateQuery(input);
  }
}

// Gives the input of each plan the ranking that it needs, unless it has it.
Task<absl::Status> RankLists(const SearchContext& context,
                             const SearchSetup& setup, MonotonicTime deadline,
                             std::vector<QueryPlan*> plans) {
  std::erase_if(plans, [&](const QueryPlan* plan) {
    const QueryInput& input = plan->GetInput();
    return !plan->NeedsRanking() ||
           (input.model == setup.model && input.range == plan->GetRange() &&
            (input.position.has_value() || !plan->NeedsPosition()));
  });
  if (plans.empty()) co_return absl::OkStatus();
  const StageTimer timer(context.loop, context.metrics.stages.routing);
  const bool is_finished = co_await RunQueryChunks(
      context.loop, context.executor, plans.size(), deadline,
      [&](size_t begin, size_t count) {
        RankChunk(setup, std::span(plans).subspan(begin, count));
      });
  if (is_finished) co_return absl::OkStatus();
  co_return absl::DeadlineExceededError("the deadline passed during routing");
}

size_t CountLists(std::span<QueryPlan* const> plans) {
  size_t list_count = 0;
  for (const QueryPlan* plan : plans) list_count += plan->GetRange().GetSize();
  return list_count;
}

}  // namespace

uint32_t GetInitialProbeCount(const proto::Manifest& manifest,
                              const SegmentLayout& layout,
                              const SearchOptions& options) {
  const uint32_t requested = options.probe_count != 0
                                 ? options.probe_count
                                 : manifest.calibration().probe_count();
  // With fewer than k stored rows, widening would reach all lists anyway.
  return requested == 0 || layout.GetRowCount() < options.k
             ? layout.GetMaxListCount()
             : std::min(requested, layout.GetMaxListCount());
}

Task<absl::StatusOr<SearchSetup>> CreateSearchSetup(
    const SearchContext& context, const ReadScope& scope,
    const SearchOptions& options) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  const CollectionId collection_id = scope.snapshot.collection_id;
  SearchSetup setup{.layout = *scope.layout,
                    .options = options,
                    .metrics = context.metrics,
                    .seeds_thresholds = context.seeds_thresholds};
  if (manifest.segments().empty()) co_return setup;
  setup.initial_probe_count =
      GetInitialProbeCount(manifest, setup.layout, options);
  if (IsRoutingShared(setup.layout, options)) {
    SIVF_CO_ASSIGN_OR_RETURN(
        setup.model,
        co_await context.models.GetModel(
            collection_id, manifest.segments(0).fingerprint(), scope.deadline));
  }
  const proto::ModelInfo* current =
      FindModel(manifest, manifest.current_fingerprint());
  if (options.probe_count == 0 && current != nullptr &&
      current->has_outlier_threshold()) {
    SIVF_CO_ASSIGN_OR_RETURN(
        auto model, co_await context.models.GetModel(
                        collection_id, current->fingerprint(), scope.deadline));
    setup.outliers = {std::move(model), current->outlier_threshold(),
                      setup.layout.GetOutlierShare(),
                      setup.initial_probe_count};
  }
  if (options.probe_count == 0 && !options.compiled_filter.empty()) {
    setup.filtered_probing.emplace(manifest, setup.layout.GetMaxListCount());
    setup.initial_probe_count =
        std::max(setup.initial_probe_count,
                 setup.filtered_probing->GetInitialProbeCount(
                     context.match_counts.FindMatchCount(
                         scope.snapshot, options.compiled_filter)));
  }
  if (MayPredictThresholds(context, setup)) {
    setup.predictor =
        context.predictors.GetPredictor(collection_id, setup.model->GetMetric(),
                                        options.k, setup.initial_probe_count);
  }
  co_return setup;
}

Task<absl::Status> RouteQueries(const SearchContext& context,
                                const ReadScope& scope,
                                const SearchSetup& setup,
                                std::vector<QueryPlan*> plans,
                                std::vector<Semaphore::Permit>& permits) {
  const uint32_t admitted_probe_count =
      std::min(GetInitialProbeCount(*scope.snapshot.manifest, setup.layout,
                                    setup.options),
               kMaxAdmittedProbeCount);
  const std::span unadmitted(
      std::ranges::upper_bound(plans, admitted_probe_count, {},
                               &QueryPlan::GetProbeCount),
      plans.end());
  if (!unadmitted.empty()) {
    if (auto permit = context.extra_lists.TryAcquire(CountLists(unadmitted))) {
      permits.push_back(*std::move(permit));
    } else {
      std::ranges::for_each(unadmitted, &QueryPlan::DelegateRouting);
      plans.resize(plans.size() - unadmitted.size());
    }
  }
  SIVF_CO_RETURN_IF_ERROR(
      co_await RankLists(context, setup, scope.deadline, plans));
  std::ranges::for_each(plans, &QueryPlan::SelectThreshold);
  const auto assign_lists = [&] {
    std::ranges::for_each(plans, &QueryPlan::AssignLists);
  };
  if (CountLists(plans) <= kMaxInlineListCount) {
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
  if (setup.model == nullptr ||
      setup.initial_probe_count > kMaxAdmittedProbeCount) {
    co_return absl::OkStatus();
  }
  QueryPlans plans(setup, inputs);
  co_return co_await RankLists(context, setup, scope.deadline,
                               plans.GetPointers());
}

}  // namespace sivf
