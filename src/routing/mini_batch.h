// The steps of mini-batch k-means, which holds centroids but no sample. Each
// round assigns new rows, in any number of shares, and then updates the
// centroids, in any number of slices. See journal/distributed-training.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "base/types.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "routing/kmeans.h"

namespace sivf {

inline constexpr uint32_t kMiniBatchRoundCount = 12;
inline constexpr uint64_t kMiniBatchRowsPerList = 64;

// A vector and a row count for each of some consecutive lists.
struct WeightedVectors {
  std::vector<float> row_counts;
  std::vector<float> values;
};

// The mean of the rows that one share of a round has in each list. Under
// kCosine, it is the mean of their unit vectors. Not thread-safe.
class ListMeans {
 public:
  ListMeans() = default;
  ListMeans(Metric metric, size_t list_count)
      : metric_(metric), row_counts_(list_count), means_(list_count) {}

  // Requires valid `rows`, and one of `list_ids` per row.
  void AddRows(MatrixView rows, std::span<const ListId> list_ids,
               Executor& executor);

  size_t GetListCount() const { return row_counts_.size(); }

  // Returns the lists [begin, end). `values` omits those without a row.
  WeightedVectors CopyLists(size_t begin, size_t end) const;

 private:
  Metric metric_ = Metric::kL2;
  std::vector<float> row_counts_;
  std::vector<std::vector<float>> means_;  // Empty for a list without a row.
};

// Applies one round to valid `centroids`, which stay valid. Each of `shares` is
// a result of CopyLists for the same lists. Early rounds replace a centroid by
// its mean, and use small lists to split large ones. The last ones average.
void UpdateCentroids(Metric metric, uint32_t round_index,
                     std::span<const WeightedVectors> shares,
                     WeightedVectors& centroids);

// Converts the `centroids` of the last round, for queries under `metric`.
TrainedCentroids FinishCentroids(Metric metric, WeightedVectors centroids);

}  // namespace sivf
