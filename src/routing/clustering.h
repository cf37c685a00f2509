// The steps of Lloyd's algorithm, on subsets of a matrix.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

// Indexes of rows of a matrix.
using RowIndexes = std::span<const uint32_t>;

// Rows sorted stably by cluster.
struct ClusterPartition {
  // `cluster_ids[i]`, which is below `cluster_count`, belongs to `rows[i]`.
  ClusterPartition(RowIndexes rows, std::span<const uint32_t> cluster_ids,
                   size_t cluster_count);

  // Returns the rows of `count` consecutive clusters.
  RowIndexes GetRows(size_t cluster, size_t count = 1) const {
    return {sorted_rows.data() + offsets[cluster],
            sorted_rows.data() + offsets[cluster + count]};
  }

  std::vector<uint32_t> sorted_rows;
  std::vector<size_t> offsets;  // One per cluster, then the row count.
};

// Results depend only on the arguments. Thread-safe.
class Clustering {
 public:
  // Requires kL2 or kCosine, and valid `vectors` that outlive this object.
  Clustering(Metric metric, MatrixView vectors, Executor& executor)
      : metric_(metric), vectors_(vectors), executor_(executor) {}

  // Returns the index of the nearest centroid for each of `rows`, or of one
  // that is nearly as near.
  std::vector<uint32_t> AssignRows(RowIndexes rows, MatrixView centroids) const;

  // Sets `centroid` to the mean of `rows`, or under kCosine to the direction of
  // the sum of their unit vectors. Leaves it unchanged if there is none.
  void UpdateCentroid(RowIndexes rows, std::span<float> centroid) const;

  // Returns `cluster_count` centroids from a few iterations on a bounded
  // subsample. Requires `cluster_count` in [1, rows.size()].
  std::vector<float> FitCentroids(RowIndexes rows, size_t cluster_count,
                                  uint64_t seed) const;

 private:
  const Metric metric_;
  const MatrixView vectors_;
  Executor& executor_;
};

// Returns 0, 1, ..., `row_count` - 1.
std::vector<uint32_t> ListAllRows(size_t row_count);

// Returns a row-major copy of `rows`.
std::vector<float> GatherRows(MatrixView vectors, RowIndexes rows);

}  // namespace sivf
