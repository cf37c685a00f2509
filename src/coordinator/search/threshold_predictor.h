// Guesses the k-th key of a query from its nearest lists, so that a search
// needs no seed round. A guess that proves too low is repeated without a
// threshold, so no result depends on it. See journal/threshold-prediction.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/types.h"
#include "coordinator/search/query_position.h"
#include "routing/routing_model.h"

namespace sivf {

// A linear model, fitted to the recent queries of one collection, k and probe
// count. Not thread-safe.
class ThresholdPredictor {
 public:
  // The first model is fitted to this many results.
  static constexpr size_t kMinSampleCount = 64;
  // Rarer repetitions would save less work than the wider margin costs.
  static constexpr size_t kQueriesPerRepetition = 256;

  // One prediction in `queries_per_repetition` is too low.
  explicit ThresholdPredictor(
      size_t queries_per_repetition = kQueriesPerRepetition)
      : queries_per_repetition_(queries_per_repetition) {}

  // Returns whether a model is fitted, and tight enough to replace a seed
  // round.
  bool IsAccurate() const { return is_accurate_; }

  // Returns infinity unless IsAccurate.
  double PredictMaxKey(const QueryPosition& position) const;

  // `median_key` and `max_key` are those of the query's k lowest rows.
  void RecordResult(const QueryPosition& position, double median_key,
                    double max_key);

 private:
  using Features = decltype(QueryPosition::features);

  struct Sample {
    Features features{};
    double median_key = 0;  // Both are normalized, and exclude the offset.
    double max_key = 0;
  };

  struct LinearModel {
    double EstimateKey(const Features& features) const;

    Features coefficients{};
    double intercept = 0;
  };

  double GetOffset(const QueryPosition& position) const;
  // These return an element per sample.
  std::vector<double> ComputeResiduals(const LinearModel& model) const;
  std::vector<double> ComputeSampleWeights() const;
  LinearModel SolveLeastSquares(std::span<const double> weights) const;
  void FitModel();

  const size_t queries_per_repetition_;
  std::vector<Sample> samples_;  // A ring buffer.
  size_t recorded_count_ = 0;
  std::optional<LinearModel> model_;
  bool is_accurate_ = false;
  double margin_ = 0;
  // The increase of a normalized threshold that doubles the rows below it.
  double doubling_step_ = 0;
  // By hashed list ID. They learn the local density, which features miss.
  std::vector<float> list_offsets_;
};

// Keeps the most recently used predictors. Not thread-safe.
class ThresholdPredictorCache {
 public:
  static constexpr size_t kMaxPredictorCount = 64;

  explicit ThresholdPredictorCache(size_t queries_per_repetition)
      : queries_per_repetition_(queries_per_repetition) {}

  // The positions of its queries must be among the centroids of `model`.
  // `probe_count` is 0 if the probe rule selects the lists.
  std::shared_ptr<ThresholdPredictor> GetPredictor(CollectionId collection_id,
                                                   const RoutingModel& model,
                                                   uint32_t k,
                                                   uint32_t probe_count);

 private:
  struct Entry {
    std::shared_ptr<ThresholdPredictor> predictor;
    uint64_t last_use = 0;  // The value of `use_count_`.
  };

  const size_t queries_per_repetition_;
  std::map<std::tuple<CollectionId, Fingerprint, uint32_t, uint32_t>, Entry>
      entries_;
  uint64_t use_count_ = 0;
};

}  // namespace sivf
