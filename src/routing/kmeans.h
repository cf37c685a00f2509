// Trains routing models by k-means. Results depend only on the arguments, not
// on the thread count or instruction set.

#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/executor.h"
#include "base/status.h"
#include "routing/list_partition.h"
#include "routing/routing_model.h"

namespace sivf {

struct TrainedCentroids {
  MatrixView GetVectors() const { return {values, dimension}; }

  Metric metric = Metric::kL2;  // That of the queries.
  size_t dimension = 1;
  std::vector<float> values;
  std::vector<double> row_counts;  // Per centroid: its training rows, plus 1.
};

// No node trains on a larger sample; see mini_batch.h.
inline constexpr uint64_t kMaxSampleBytes = uint64_t{1} << 30;

// Returns how many of `row_count` rows TrainCentroids should get.
uint64_t ChooseSampleRowCount(uint64_t list_count, uint64_t row_count);

// Trains min(`list_count`, sample rows) centroids. Accepts any valid vectors,
// including all-equal ones. Returns InvalidArgument if `sample` or `list_count`
// is empty.
absl::StatusOr<TrainedCentroids> TrainCentroids(Metric metric,
                                                MatrixView sample,
                                                size_t list_count,
                                                uint64_t seed,
                                                Executor& executor);

// One step of mini-batch k-means on a further valid `sample` of the same rows.
void RefineCentroids(MatrixView sample, Executor& executor,
                     TrainedCentroids& centroids);

// Gives nearby centroids nearby list IDs, in an order that suits `division`.
absl::StatusOr<std::shared_ptr<const RoutingModel>> CreateOrderedModel(
    TrainedCentroids centroids, ListDivision division, Executor& executor);

// TrainCentroids, then CreateOrderedModel.
absl::StatusOr<std::shared_ptr<const RoutingModel>> TrainRoutingModel(
    Metric metric, MatrixView sample, size_t list_count, uint64_t seed,
    Executor& executor, ListDivision division = {});

}  // namespace sivf
