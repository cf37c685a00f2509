// Measures what searches miss at each effort level, for calibration and for
// audits. They are real searches, so they show every loss that a level causes.

#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "coordinator/recall/measurement_steps.h"
#include "coordinator/search/query_input.h"
#include "coordinator/search/search_context.h"
#include "probing/calibration.h"
#include "service/service.h"

namespace sivf {

// Runs searches on one snapshot, in steps of about `step_work` per worker. Each
// step has a timeout of kMaxSearchTimeout. Use it on the event loop.
class TrialSearcher {
 public:
  template <typename T>
  using Results = Task<absl::StatusOr<std::vector<T>>>;

  // Retains `context` and `scope`.
  TrialSearcher(const SearchContext& context, const ReadScope& scope,
                Duration step_work = kMeasurementStepWork)
      : context_(context), scope_(scope), step_work_(step_work) {}

  // Yields the results of all queries, or the first refusal.
  Results<SearchResult> Search(std::vector<QueryInput> inputs,
                               SearchOptions options);

  // Like Search, but leaves each ranking in its input for the next search.
  Results<SearchResult> SearchInputs(std::vector<QueryInput*> inputs,
                                     SearchOptions options);

  // Yields the top `k` of all rows by brute force, without statistics.
  Results<SearchResult> SearchAllRows(std::vector<QueryInput> inputs,
                                      uint32_t k);

  struct ReferenceEffort {
    uint32_t probe_count = 0;  // About that of default searches; 0 if unknown.
    // An exact search of the nearest lists verifies this many queries, and all
    // others if it shows a loss.
    size_t verified_query_count = 0;
    bool are_codes_lossy = false;  // See MakeExactReference.
    bool is_graded = false;        // See SearchGradedReference.
  };

  // Yields at least the true top `options.k` of each query, nearest first.
  Results<SearchResult> FindNeighbors(std::vector<QueryInput> inputs,
                                      SearchOptions options,
                                      ReferenceEffort effort);

  const SegmentLayout& GetLayout() const { return *scope_.layout; }

  // Returns the greatest mean miss of wide bounds that FindNeighbors has found.
  double GetReferenceMiss() const { return reference_miss_; }

  // Compares searches at ascending levels with `neighbors`. A query's last miss
  // stands for the greater levels once it is negligible. Only if
  // `counts_probes`, the probe counts above the first level are complete.
  Results<LevelTrial> TryLevels(std::vector<QueryInput> inputs,
                                std::vector<std::vector<Hit>> neighbors,
                                SearchOptions options, bool counts_probes);

  struct TrialOutcome {
    double recall = 0;
    uint32_t probe_count = 0;
  };

  // Yields the outcomes of the queries with the given indexes at a level.
  using TrialFunction = absl::FunctionRef<Results<TrialOutcome>(
      std::span<const size_t>, EffortLevel)>;

  // Like TryLevels, for `query_count` queries of any kind.
  Results<LevelTrial> RunLevelTrials(size_t query_count, bool counts_probes,
                                     TrialFunction run_trial);

  // Returns the sum of EstimateUnreportedWork since the last call.
  Duration TakeUnreportedWork() { return std::exchange(work_, {}); }

 private:
  // Like SearchInputs, on the segments of `scope`.
  Results<SearchResult> SearchInSteps(ReadScope scope,
                                      std::vector<QueryInput*> inputs,
                                      SearchOptions options);

  // Searches for the `inputs` with `indexes`.
  Results<TrialOutcome> TryLevel(std::span<QueryInput> inputs,
                                 std::span<const std::vector<Hit>> neighbors,
                                 std::span<const size_t> indexes,
                                 const SearchOptions& options);

  // Adds the hits of `exact` to `neighbors`, which has an element per input.
  Task<absl::Status> VerifyNeighbors(std::span<const QueryInput> inputs,
                                     SearchOptions exact,
                                     std::span<SearchResult> neighbors);

  const SearchContext& context_;
  const ReadScope& scope_;
  const Duration step_work_;
  Duration work_{};
  double reference_miss_ = 0;
};

// Makes the stored row `id` behave like an unseen query: `input` holds out that
// row, and its near duplicates among `neighbors`.
void HoldOutDuplicates(Metric metric, RowId id, std::span<const Hit> neighbors,
                       QueryInput& input);

// Searches only the segments. Omits the queries that have no neighbor.
Task<absl::StatusOr<CalibrationTrials>> RunCalibrationTrials(
    const SearchContext& context, ReadScope scope,
    const CalibrationBatch& batch);

}  // namespace sivf
