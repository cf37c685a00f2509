// Guesses the k-th key of a query from its distances to a few centroids, so
// that a search needs no seed round. A guess that proves too low is repeated
// without a threshold, so no result depends on it. See
// journal/threshold-prediction.md.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <vector>

#include "base/types.h"
#include "kernels/distance.h"
#include "routing/routing_model.h"

namespace sivf {

// Where a query lies among the centroids.
struct QueryPosition {
  static constexpr size_t kDistanceCount = 4;

  // To the centroids at fixed ranks of its probed lists.
  std::array<double, kDistanceCount> distances{};
  std::array<ListId, 8> nearest_list_ids{};  // May repeat.
};

// A linear model, fitted to the recent queries of one collection, k and probe
// count. Not thread-safe.
class ThresholdPredictor {
 public:
  static constexpr size_t kSamplesPerFit = 256;
  // One prediction in this many is too low.
  static constexpr size_t kQueriesPerRepetition = 64;

  explicit ThresholdPredictor(Metric metric)
      : is_logarithmic_(metric != Metric::kDot) {}

  // Returns whether a model is fitted, and tight enough to replace a seed
  // round.
  bool IsAccurate() const;

  // Returns infinity unless IsAccurate.
  double PredictMaxKey(const QueryPosition& position) const;

  // `median_key` and `max_key` are those of the query's k lowest rows.
  void RecordResult(const QueryPosition& position, double median_key,
                    double max_key);

 private:
  // The transformed distances, then 1.
  using Features = std::array<double, QueryPosition::kDistanceCount + 1>;

  struct Sample {
    Features features{};
    double median_key = 0;  // Both are transformed, and exclude the offset.
    double max_key = 0;
  };

  double Transform(double distance) const;
  Features ComputeFeatures(const QueryPosition& position) const;
  double GetOffset(const QueryPosition& position) const;
  Features SolveLeastSquares() const;
  void FitModel();

  // Errors are relative, but a dot product's key may be negative.
  const bool is_logarithmic_;
  std::vector<Sample> samples_;  // A ring buffer.
  size_t recorded_count_ = 0;
  std::optional<Features> weights_;
  double margin_ = 0;
  // The increase of a transformed threshold that doubles the rows below it.
  double doubling_step_ = 0;
  // By hashed list ID. They learn the local density, which distances miss.
  std::vector<float> list_offsets_;
};

// Keeps the most recently used predictors. Not thread-safe.
class ThresholdPredictorCache {
 public:
  static constexpr size_t kMaxPredictorCount = 64;

  // The positions of its queries must be among the centroids of `model`.
  std::shared_ptr<ThresholdPredictor> GetPredictor(CollectionId collection_id,
                                                   const RoutingModel& model,
                                                   uint32_t k,
                                                   uint32_t probe_count);

 private:
  struct Entry {
    std::shared_ptr<ThresholdPredictor> predictor;
    uint64_t last_use = 0;  // The value of `use_count_`.
  };

  std::map<std::tuple<CollectionId, Fingerprint, uint32_t, uint32_t>, Entry>
      entries_;
  uint64_t use_count_ = 0;
};

}  // namespace sivf
