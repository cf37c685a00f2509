#include "routing/clustering.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "kernels/approximate_index.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// Enough to amortize the scratch memory of a task.
constexpr size_t kRowsPerTask = 1024;

// FitCentroids only seeds later iterations, so a coarse fit suffices.
constexpr size_t kFitRowsPerCluster = 32;
constexpr int kFitIterations = 4;

constexpr size_t kPrefetchRows = 4;

void PrefetchAhead(MatrixView vectors, RowIndexes rows, size_t position) {
  if (position + kPrefetchRows >= rows.size()) return;
  PrefetchVector(vectors.GetRow(rows[position + kPrefetchRows]));
}

}  // namespace

ClusterPartition::ClusterPartition(RowIndexes rows,
                                   std::span<const uint32_t> cluster_ids,
                                   size_t cluster_count)
    : sorted_rows(rows.size()), offsets(cluster_count + 1) {
  for (const uint32_t cluster : cluster_ids) ++offsets[cluster + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<size_t> positions = offsets;
  for (size_t i = 0; i < rows.size(); ++i) {
    sorted_rows[positions[cluster_ids[i]]++] = rows[i];
  }
}

std::vector<uint32_t> Clustering::AssignRows(RowIndexes rows,
                                             MatrixView centroids) const {
  const ApproximateIndex index(metric_, centroids);
  std::vector<uint32_t> cluster_ids(rows.size());
  ForEachRange(executor_, rows.size(), kRowsPerTask,
               [&](size_t begin, size_t end) {
                 index.FindNearRows(vectors_, rows.subspan(begin, end - begin),
                                    &cluster_ids[begin]);
               });
  return cluster_ids;
}

void Clustering::UpdateCentroid(RowIndexes rows,
                                std::span<float> centroid) const {
  const bool is_spherical = metric_ == Metric::kCosine;
  std::vector<double> sums(vectors_.dimension);
  for (size_t position = 0; position < rows.size(); ++position) {
    PrefetchAhead(vectors_, rows, position);
    const std::span<const float> row = vectors_.GetRow(rows[position]);
    const double weight = is_spherical ? 1 / ComputeNorm(row) : 1;
    RunVectorized([row, weight, output = sums.data()] {
      for (size_t i = 0; i < row.size(); ++i) output[i] += weight * row[i];
    });
  }
  const double divisor = is_spherical
                             ? std::sqrt(std::inner_product(
                                   sums.begin(), sums.end(), sums.begin(), 0.0))
                             : static_cast<double>(rows.size());
  if (divisor == 0) return;
  for (size_t i = 0; i < sums.size(); ++i) {
    centroid[i] = static_cast<float>(sums[i] / divisor);
  }
}

std::vector<float> Clustering::FitCentroids(RowIndexes rows,
                                            size_t cluster_count,
                                            uint64_t seed) const {
  // A partial shuffle. The result of std::shuffle depends on the library.
  std::mt19937_64 random(seed);
  std::vector<uint32_t> subsample(rows.begin(), rows.end());
  const size_t size = std::min(rows.size(), kFitRowsPerCluster * cluster_count);
  for (size_t i = 0; i < size; ++i) {
    std::swap(subsample[i], subsample[i + random() % (rows.size() - i)]);
  }
  subsample.resize(size);

  const size_t dimension = vectors_.dimension;
  std::vector<float> centroids =
      GatherRows(vectors_, std::span(subsample).first(cluster_count));
  for (int iteration = 0; iteration < kFitIterations; ++iteration) {
    const ClusterPartition partition(
        subsample, AssignRows(subsample, {centroids, dimension}),
        cluster_count);
    for (size_t i = 0; i < cluster_count; ++i) {
      UpdateCentroid(partition.GetRows(i),
                     {&centroids[i * dimension], dimension});
    }
  }
  return centroids;
}

std::vector<uint32_t> ListAllRows(size_t row_count) {
  std::vector<uint32_t> rows(row_count);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

std::vector<float> GatherRows(MatrixView vectors, RowIndexes rows) {
  std::vector<float> values;
  values.reserve(rows.size() * vectors.dimension);
  for (size_t position = 0; position < rows.size(); ++position) {
    PrefetchAhead(vectors, rows, position);
    const std::span<const float> row = vectors.GetRow(rows[position]);
    values.insert(values.end(), row.begin(), row.end());
  }
  return values;
}

}  // namespace sivf
