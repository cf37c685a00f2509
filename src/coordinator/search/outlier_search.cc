#include "coordinator/search/outlier_search.h"

#include <algorithm>
#include <memory>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/async.h"
#include "coordinator/fanout/scan_round.h"
#include "coordinator/search/query_routing.h"
#include "coordinator/search/segment_search.h"
#include "metadata/manifest.h"
#include "routing/outliers.h"

namespace sivf {
namespace {

// journal/outliers.md has the measurements behind this constant.
constexpr uint32_t kOutlierProbeFactor = 4;

// More outlier rows are not scanned, since they have enough weight in the
// calibration. Retraining, where it is allowed, starts at half this share.
constexpr double kMaxScannedOutlierShare = 0.1;

constexpr double kStragglerDelayFactor = 1;  // All queries need every worker.

// The arguments of SearchListsAndOutliers, and the current model.
struct OutlierSearch {
  bool ExceedsThreshold(const ActiveQuery& query, ListId list_id) const {
    return ComputeOutlierScore(*model, query.input->vector, list_id) >
           threshold;
  }

  bool CanFindMoreRows(const ActiveQuery& query) const {
    return query.matches.missing_segment_ids.empty() &&
           query.result.stats.probe_count < scope.layout->GetMaxListCount();
  }

  const SearchContext& context;
  const ReadScope& scope;
  const SearchOptions& options;
  SearchStage next_stage;
  std::shared_ptr<const RoutingModel> model;
  double threshold = 0;
};

// Passes the queries that `is_selected`, which is called once for each in
// order, to `stage`, and the others to the search's next stage.
Task<absl::Status> DivertQueries(
    const OutlierSearch& search, ActiveQueries queries,
    absl::FunctionRef<bool(const ActiveQuery&)> is_selected,
    Task<absl::Status> (*stage)(const OutlierSearch&, ActiveQueries)) {
  ActiveQueries selected;
  std::erase_if(queries, [&](ActiveQuery& query) {
    if (!is_selected(query)) return false;
    selected.push_back(std::move(query));
    return true;
  });
  if (selected.empty()) {
    co_return co_await search.next_stage(std::move(queries));
  }
  TaskGroup stages(search.context.loop);
  if (!queries.empty()) stages.Start(search.next_stage(std::move(queries)));
  stages.Start(stage(search, std::move(selected)));
  co_return co_await stages.Join();
}

// Of a row that both scans found, keeps the candidate with the lower key.
void RemoveRepeatedRows(std::vector<Candidate>& candidates) {
  std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
    return std::tie(candidate.id, candidate.key);
  });
  candidates.erase(std::ranges::unique(candidates, {}, &Candidate::id).begin(),
                   candidates.end());
}

Task<absl::Status> AddOutlierRows(const OutlierSearch& search,
                                  ActiveQueries queries) {
  SearchOptions options = search.options;
  options.k += kSpareCandidateCount;
  for (ActiveQuery& query : queries) {
    query.matches.list_candidates = query.matches.candidates;
  }
  const std::string no_fingerprint;
  co_return co_await RunScanRound(
      {.context = search.context,
       .scope = search.scope,
       .options = options,
       .fingerprint = no_fingerprint,
       .deadline = search.scope.deadline,
       .straggler_delay_factor = kStragglerDelayFactor,
       .durations = search.context.metrics.stages.outlier_round,
       .scans_outliers = true},
      std::move(queries), [&search](ActiveQueries scanned) {
        for (ActiveQuery& query : scanned) {
          RemoveRepeatedRows(query.matches.candidates);
        }
        return search.next_stage(std::move(scanned));
      });
}

Task<absl::Status> FinishWidenedQueries(const OutlierSearch& search,
                                        ActiveQueries queries) {
  const double share = ComputeOutlierShare(*search.scope.snapshot.manifest);
  co_return co_await DivertQueries(
      search, std::move(queries),
      [&](const ActiveQuery& query) {
        return share > 0 && share <= kMaxScannedOutlierShare &&
               search.CanFindMoreRows(query);
      },
      AddOutlierRows);
}

// The queries come from one round, so they have equal probe counts.
Task<absl::Status> WidenQueries(const OutlierSearch& search,
                                ActiveQueries queries) {
  search.context.metrics.outlier_query_count += queries.size();
  SearchOptions options = search.options;
  options.probe_count =
      kOutlierProbeFactor * GetInitialProbeCount(*search.scope.layout, options);
  if (queries.front().result.stats.probe_count >= options.probe_count) {
    co_return co_await FinishWidenedQueries(search, std::move(queries));
  }
  co_return co_await SearchSegments(
      search.context, search.scope, std::move(queries), options,
      [&search](ActiveQueries widened) {
        return FinishWidenedQueries(search, std::move(widened));
      });
}

// Under kDot, the first lists of a query need not include the one that would
// store it, by which the threshold was chosen.
Task<absl::Status> CheckAssignedLists(const OutlierSearch& search,
                                      ActiveQueries queries) {
  const std::vector<ListId> list_ids =
      co_await RunOn(search.context.loop, search.context.executor, [&] {
        return search.model->AssignLists(
            GatherVectors(GetInputs(queries)).GetVectors());
      });
  auto list_id = list_ids.begin();
  co_return co_await DivertQueries(
      search, std::move(queries),
      [&](const ActiveQuery& query) {
        return search.ExceedsThreshold(query, *list_id++);
      },
      WidenQueries);
}

Task<absl::Status> CheckFirstLists(const OutlierSearch& search,
                                   ActiveQueries queries) {
  const size_t probe_count = std::min<size_t>(
      GetInitialProbeCount(*search.scope.layout, search.options),
      search.model->GetListCount());
  // Under kDot, the outcome depends on the number of lists.
  const bool needs_equal_counts = search.model->GetMetric() == Metric::kDot;
  std::vector<QueryInput*> unranked;
  for (const ActiveQuery& query : queries) {
    if (search.CanFindMoreRows(query) &&
        (needs_equal_counts || query.input->model != search.model)) {
      unranked.push_back(query.input);
    }
  }
  SIVF_CO_RETURN_IF_ERROR(co_await RankLists(search.context, search.model,
                                             probe_count, MonotonicTime::max(),
                                             std::move(unranked)));
  co_return co_await DivertQueries(
      search, std::move(queries),
      [&](const ActiveQuery& query) {
        return search.CanFindMoreRows(query) &&
               std::ranges::all_of(query.input->list_ids, [&](ListId id) {
                 return search.ExceedsThreshold(query, id);
               });
      },
      CheckAssignedLists);
}

}  // namespace

Task<absl::Status> SearchListsAndOutliers(const SearchContext& context,
                                          const ReadScope& scope,
                                          ActiveQueries queries,
                                          const SearchOptions& options,
                                          SearchStage next_stage) {
  const proto::Manifest& manifest = *scope.snapshot.manifest;
  const proto::ModelInfo* info =
      FindModel(manifest, manifest.current_fingerprint());
  if (options.probe_count != 0 || info == nullptr ||
      !info->has_outlier_threshold()) {
    co_return co_await SearchSegments(context, scope, std::move(queries),
                                      options, std::move(next_stage));
  }
  OutlierSearch search{context, scope, options, std::move(next_stage)};
  search.threshold = info->outlier_threshold();
  SIVF_CO_ASSIGN_OR_RETURN(
      search.model,
      co_await context.models.GetModel(scope.snapshot.collection_id,
                                       info->fingerprint(), scope.deadline));
  co_return co_await SearchSegments(context, scope, std::move(queries), options,
                                    [&search](ActiveQueries probed) {
                                      return CheckFirstLists(search,
                                                             std::move(probed));
                                    });
}

}  // namespace sivf
