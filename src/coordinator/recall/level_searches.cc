#include "coordinator/recall/level_searches.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "base/async.h"
#include "coordinator/recall/graded_reference.h"
#include "coordinator/recall/reference_search.h"
#include "coordinator/search/search_executor.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// Of the permitted miss.
constexpr double kNegligibleMissShare = 0.25;

// One in this many queries of a calibration is verified by an exact search.
constexpr size_t kQueriesPerVerification = 8;

// A top k of this many times the duplicates is nearly the same without them.
constexpr size_t kMaxHitsPerDuplicate = 16;

// Returns the first `k` of `neighbors` that `input` does not hold out.
std::vector<Hit> SelectNeighbors(std::span<const Hit> neighbors,
                                 const QueryInput& input, uint32_t k) {
  std::vector<Hit> selected;
  for (const Hit& hit : neighbors) {
    if (selected.size() == k) break;
    if (!std::ranges::binary_search(input.held_out_ids, hit.id)) {
      selected.push_back(hit);
    }
  }
  return selected;
}

// The queries of one CalibrationBatch.
class BatchMeasurement {
 public:
  BatchMeasurement(const SearchContext& context, const ReadScope& scope,
                   const CalibrationBatch& batch)
      : scope_(scope),
        batch_(batch),
        searcher_(context, scope),
        inputs_(CreateQueryInputs(batch.queries.GetVectors())) {}

  // Compares top-50 searches for stored rows at kNeutralLevel. Their loss in
  // the probed lists needs no search of all lists.
  Task<absl::Status> MeasurePruningLosses(CalibrationTrials& trials) {
    SIVF_CO_ASSIGN_OR_RETURN(
        neighbors_,
        co_await SearchWithPruning(kDuplicateSearchK, kWidestPruning));
    HoldOutAllDuplicates();
    SIVF_CO_ASSIGN_OR_RETURN(
        neighbors_, co_await SearchWithPruning(kTypicalK, kWidestPruning));
    trials.pruning_losses.resize(inputs_.size());
    for (const ListPruning& pruning : batch_.compared_prunings) {
      SIVF_CO_ASSIGN_OR_RETURN(const std::vector<SearchResult> results,
                               co_await SearchWithPruning(kTypicalK, pruning));
      for (size_t i = 0; i < results.size(); ++i) {
        trials.pruning_losses[i].push_back(
            1 -
            ComputeSampleRecall(results[i].hits, neighbors_[i].hits, kTypicalK)
                .value_or(1));
      }
    }
    co_return absl::OkStatus();
  }

  // Precedes MeasureBucket.
  Task<absl::Status> FindNeighbors() {
    const std::vector<RowId>& ids = batch_.queries.ids;
    SIVF_CO_ASSIGN_OR_RETURN(
        neighbors_,
        co_await searcher_.FindNeighbors(
            inputs_,
            MakeOptions(batch_.max_k + (ids.empty() ? 0 : kDuplicateSearchK),
                        batch_.pruning),
            {.probe_count = batch_.typical_probe_count,
             .verified_query_count =
                 1 + ((inputs_.size() - 1) / kQueriesPerVerification)}));
    HoldOutAllDuplicates();
    co_return absl::OkStatus();
  }

  // Sets the trials of `bucket`.
  Task<absl::Status> MeasureBucket(size_t bucket, CalibrationTrials& trials) {
    const uint32_t k = std::min(kBucketKs[bucket], batch_.max_k);
    std::vector<size_t> indexes;
    std::vector<QueryInput> inputs;
    for (size_t i = 0; i < inputs_.size(); ++i) {
      if (SelectNeighbors(neighbors_[i].hits, inputs_[i], 1).empty()) continue;
      indexes.push_back(i);
      inputs.push_back(inputs_[i]);
    }
    const bool has_stored_rows = !batch_.queries.ids.empty();
    SIVF_CO_ASSIGN_OR_RETURN(
        trials.unseen_items[bucket],
        co_await TryLevels(indexes, inputs, k,
                           has_stored_rows && bucket == FindBucket(kTypicalK)));
    if (!has_stored_rows) co_return absl::OkStatus();

    std::vector<size_t> view_indexes;
    std::vector<QueryInput> views;
    for (size_t i = 0; i < indexes.size(); ++i) {
      if (k > kMaxHitsPerDuplicate * (inputs[i].held_out_ids.size() - 1)) {
        trials.further_views[bucket].push_back(trials.unseen_items[bucket][i]);
        continue;
      }
      view_indexes.push_back(indexes[i]);
      views.push_back({inputs[i].vector, {batch_.queries.ids[indexes[i]]}});
    }
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<LevelTrial> view_trials,
        co_await TryLevels(view_indexes, views, k, /*counts_probes=*/false));
    std::ranges::copy(view_trials,
                      std::back_inserter(trials.further_views[bucket]));
    co_return absl::OkStatus();
  }

 private:
  SearchOptions MakeOptions(uint32_t k,
                            const std::optional<ListPruning>& pruning) const {
    SearchOptions options{.k = k,
                          .timeout = kMaxSearchTimeout,
                          .is_calibration = true,
                          .typical_probe_count = batch_.typical_probe_count};
    if (pruning.has_value()) {
      options.trial_list_margin = pruning->list_margin;
      options.trial_cutoff_increase = pruning->cutoff_increase;
    }
    return options;
  }

  TrialSearcher::Results<SearchResult> SearchWithPruning(uint32_t k,
                                                         ListPruning pruning) {
    SearchOptions options = MakeOptions(k, pruning);
    options.trial_level = kNeutralLevel;
    return searcher_.SearchInputs(GetInputPointers(inputs_),
                                  std::move(options));
  }

  void HoldOutAllDuplicates() {
    const Metric metric = GetMetric(scope_.snapshot.manifest->settings());
    const std::vector<RowId>& ids = batch_.queries.ids;
    for (size_t i = 0; i < ids.size(); ++i) {
      HoldOutDuplicates(metric, ids[i], neighbors_[i].hits, inputs_[i]);
    }
  }

  // `inputs` are the queries with `indexes`.
  TrialSearcher::Results<LevelTrial> TryLevels(
      std::span<const size_t> indexes, const std::vector<QueryInput>& inputs,
      uint32_t k, bool counts_probes) {
    std::vector<std::vector<Hit>> neighbors;
    neighbors.reserve(indexes.size());
    for (size_t i = 0; i < indexes.size(); ++i) {
      neighbors.push_back(
          SelectNeighbors(neighbors_[indexes[i]].hits, inputs[i], k));
    }
    return searcher_.TryLevels(inputs, std::move(neighbors),
                               MakeOptions(k, batch_.pruning), counts_probes);
  }

  const ReadScope& scope_;
  const CalibrationBatch& batch_;
  TrialSearcher searcher_;
  std::vector<QueryInput> inputs_;
  std::vector<SearchResult> neighbors_;  // With the held-out rows.
};

}  // namespace

TrialSearcher::Results<SearchResult> TrialSearcher::Search(
    std::vector<QueryInput> inputs, SearchOptions options) {
  co_return co_await SearchInputs(GetInputPointers(inputs), std::move(options));
}

TrialSearcher::Results<SearchResult> TrialSearcher::SearchInputs(
    std::vector<QueryInput*> inputs, SearchOptions options) {
  return SearchInSteps(scope_, std::move(inputs), std::move(options));
}

TrialSearcher::Results<SearchResult> TrialSearcher::SearchInSteps(
    ReadScope scope, std::vector<QueryInput*> inputs, SearchOptions options) {
  for (const QueryInput* input : inputs) {
    options.max_held_out_count = std::max<size_t>(options.max_held_out_count,
                                                  input->held_out_ids.size());
  }
  const SegmentLayout& layout = *scope.layout;
  const uint32_t dimension = scope.snapshot.manifest->settings().dimension();
  // MakeExactReference bounds the work of fewer lists.
  const size_t step_query_count = GetStepQueryCount(
      layout, dimension,
      options.is_exact && options.probe_count >= layout.GetMaxListCount(),
      step_work_);
  std::vector<SearchResult> results;
  while (results.size() < inputs.size()) {
    const auto begin = inputs.begin() + std::ssize(results);
    std::vector<QueryInput*> step_inputs(
        begin,
        begin + std::min(step_query_count, inputs.size() - results.size()));
    scope.deadline =
        std::min(scope_.deadline, context_.loop.GetTime() + kMaxSearchTimeout);
    SIVF_CO_ASSIGN_OR_RETURN(
        std::vector<QueryOutcome> outcomes,
        co_await SearchSnapshotInPlace(context_, scope, std::move(step_inputs),
                                       options));
    for (QueryOutcome& outcome : outcomes) {
      SIVF_CO_RETURN_IF_ERROR(outcome.status());
      work_ +=
          EstimateUnreportedWork(options, outcome->stats, layout, dimension);
      results.push_back(*std::move(outcome));
    }
  }
  co_return results;
}

TrialSearcher::Results<SearchResult> TrialSearcher::SearchAllRows(
    std::vector<QueryInput> inputs, uint32_t k) {
  // Like a calibration's, these scans must not occupy the query threads.
  const SearchOptions options{.k = k,
                              .probe_count = kMaxListCount,
                              .is_exact = true,
                              .is_calibration = true};
  const auto slices = co_await RunOn(context_.loop, context_.executor, [&] {
    return SplitSegments(*scope_.snapshot.manifest, inputs.size(), step_work_);
  });
  if (slices.size() <= 1) co_return co_await Search(std::move(inputs), options);
  std::vector<SearchResult> results(inputs.size());
  ReadScope scope = scope_;
  for (const auto& slice : slices) {
    scope.layout = std::make_shared<SegmentLayout>(slice);
    SIVF_CO_ASSIGN_OR_RETURN(
        const std::vector<SearchResult> slice_results,
        co_await SearchInSteps(scope, GetInputPointers(inputs), options));
    scope.snapshot.tail = {};
    co_await RunOn(context_.loop, context_.executor, [&] {
      for (size_t i = 0; i < results.size(); ++i) {
        std::vector<Hit>& hits = results[i].hits;
        hits = MergeHits(hits, slice_results[i].hits);
        hits.resize(std::min<size_t>(hits.size(), k));
      }
    });
  }
  co_return results;
}

TrialSearcher::Results<SearchResult> TrialSearcher::FindNeighbors(
    std::vector<QueryInput> inputs, SearchOptions options,
    ReferenceEffort effort) {
  const SegmentLayout& layout = *scope_.layout;
  const uint32_t dimension = scope_.snapshot.manifest->settings().dimension();
  const SearchOptions exact =
      MakeExactReference(options, layout, dimension, effort.are_codes_lossy);
  const bool is_exact = AllowsExactReference(layout, dimension);
  const SearchOptions reference =
      is_exact ? exact : MakeWideReference(options, effort.probe_count, layout);
  const auto search = [&](SearchOptions round_options) {
    return Search(inputs, std::move(round_options));
  };
  Results<SearchResult> task = effort.is_graded && !is_exact
                                   ? SearchGradedReference(reference, search)
                                   : search(reference);
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> neighbors,
                           co_await std::move(task));
  if (is_exact) co_return neighbors;
  const size_t count = std::min(effort.verified_query_count, inputs.size());
  SIVF_CO_RETURN_IF_ERROR(co_await VerifyNeighbors(
      std::span(inputs).first(count), exact, neighbors));
  if (reference_miss_ > kMaxReferenceMiss) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await VerifyNeighbors(std::span(inputs).subspan(count), exact,
                                 std::span(neighbors).subspan(count)));
  }
  co_return neighbors;
}

Task<absl::Status> TrialSearcher::VerifyNeighbors(
    std::span<const QueryInput> inputs, SearchOptions exact,
    std::span<SearchResult> neighbors) {
  if (inputs.empty()) co_return absl::OkStatus();
  std::vector<QueryInput> copies(inputs.begin(), inputs.end());
  SIVF_CO_ASSIGN_OR_RETURN(std::vector<SearchResult> results,
                           co_await Search(std::move(copies), exact));
  double miss_sum = 0;
  for (size_t i = 0; i < results.size(); ++i) {
    miss_sum +=
        1 - ComputeSampleRecall(neighbors[i].hits, results[i].hits, exact.k)
                .value_or(1);
    MergeResults(std::move(results[i]), neighbors[i]);
  }
  reference_miss_ =
      std::max(reference_miss_, miss_sum / static_cast<double>(results.size()));
  co_return absl::OkStatus();
}

TrialSearcher::Results<LevelTrial> TrialSearcher::TryLevels(
    std::vector<QueryInput> inputs, std::vector<std::vector<Hit>> neighbors,
    SearchOptions options, bool counts_probes) {
  co_return co_await RunLevelTrials(
      inputs.size(), counts_probes,
      [&](std::span<const size_t> indexes, EffortLevel level) {
        options.trial_level = level;
        return TryLevel(inputs, neighbors, indexes, options);
      });
}

TrialSearcher::Results<TrialSearcher::TrialOutcome> TrialSearcher::TryLevel(
    std::span<QueryInput> inputs, std::span<const std::vector<Hit>> neighbors,
    std::span<const size_t> indexes, const SearchOptions& options) {
  std::vector<QueryInput*> selected;
  selected.reserve(indexes.size());
  for (const size_t index : indexes) selected.push_back(&inputs[index]);
  SIVF_CO_ASSIGN_OR_RETURN(const std::vector<SearchResult> results,
                           co_await SearchInputs(std::move(selected), options));
  std::vector<TrialOutcome> outcomes;
  for (size_t i = 0; i < results.size(); ++i) {
    outcomes.push_back(
        {ComputeSampleRecall(results[i].hits, neighbors[indexes[i]], options.k)
             .value_or(1),
         results[i].stats.probe_count});
  }
  co_return outcomes;
}

TrialSearcher::Results<LevelTrial> TrialSearcher::RunLevelTrials(
    size_t query_count, bool counts_probes, TrialFunction run_trial) {
  const double max_miss_sum =
      kNegligibleMissShare * static_cast<double>(query_count) *
      (1 - GetTargetRecall(scope_.snapshot.manifest->settings()));
  std::vector<LevelTrial> trials(query_count);
  std::vector<size_t> indexes(query_count);  // Of the unfinished queries.
  std::iota(indexes.begin(), indexes.end(), 0);
  for (size_t step = 0; step < kTrialLevels.size() && !indexes.empty();
       ++step) {
    SIVF_CO_ASSIGN_OR_RETURN(const std::vector<TrialOutcome> outcomes,
                             co_await run_trial(indexes, kTrialLevels[step]));
    for (size_t i = 0; i < outcomes.size(); ++i) {
      LevelTrial& trial = trials[indexes[i]];
      std::ranges::fill(std::span(trial.misses).subspan(step),
                        1 - outcomes[i].recall);
      std::ranges::fill(std::span(trial.probe_counts).subspan(step),
                        outcomes[i].probe_count);
    }
    double miss_sum = 0;
    for (const LevelTrial& trial : trials) miss_sum += trial.misses[step];
    if (miss_sum <= max_miss_sum) break;
    std::erase_if(indexes, [&](size_t index) {
      return trials[index].probe_counts[step] ==
                 scope_.layout->GetMaxListCount() ||
             (!counts_probes && trials[index].misses[step] == 0);
    });
  }
  co_return trials;
}

void HoldOutDuplicates(Metric metric, RowId id, std::span<const Hit> neighbors,
                       QueryInput& input) {
  const double own_distance =
      ComputeDistance(metric, input.vector, input.vector);
  std::vector<RowExcess> rows;
  for (const Hit& hit :
       neighbors.first(std::min<size_t>(neighbors.size(), kDuplicateSearchK))) {
    rows.push_back({hit.id, hit.distance - own_distance});
  }
  input.held_out_ids = SelectNearDuplicates(rows);
  if (std::ranges::count(input.held_out_ids, id) == 0) {
    input.held_out_ids.push_back(id);
  }
  std::ranges::sort(input.held_out_ids);
}

Task<absl::StatusOr<CalibrationTrials>> RunCalibrationTrials(
    const SearchContext& context, ReadScope scope,
    const CalibrationBatch& batch) {
  if (const double target_recall =
          GetTargetRecall(scope.snapshot.manifest->settings());
      target_recall != batch.target_recall) {
    co_return absl::AbortedError(absl::StrFormat(
        "target_recall changed from %g to %g during the calibration",
        batch.target_recall, target_recall));
  }
  scope.snapshot.tail = {};  // Any search finds its rows.
  BatchMeasurement measurement(context, scope, batch);
  CalibrationTrials trials;
  if (!batch.compared_prunings.empty()) {
    SIVF_CO_RETURN_IF_ERROR(co_await measurement.MeasurePruningLosses(trials));
    co_return trials;
  }
  SIVF_CO_RETURN_IF_ERROR(co_await measurement.FindNeighbors());
  TaskGroup buckets(context.loop);
  const uint64_t row_count = scope.layout->GetRowCount();
  const size_t last_bucket = FindBucket(batch.max_k);
  for (size_t bucket = 0; bucket <= last_bucket; ++bucket) {
    if (SharesNextTrials(bucket, row_count)) continue;
    buckets.Start(measurement.MeasureBucket(bucket, trials));
  }
  SIVF_CO_RETURN_IF_ERROR(co_await buckets.Join());
  for (size_t bucket = 0; bucket < last_bucket; ++bucket) {
    if (!SharesNextTrials(bucket, row_count)) continue;
    trials.unseen_items[bucket] = trials.unseen_items[bucket + 1];
    trials.further_views[bucket] = trials.further_views[bucket + 1];
  }
  co_return trials;
}

}  // namespace sivf
