#include "routing/mini_batch.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "kernels/instruction_set.h"
#include "routing/clustering.h"

namespace sivf {
namespace {

// The result is the mean of the rows of this many last rounds.
constexpr uint32_t kAveragedRoundCount = 4;
// A list with under 1 / this of the mean row count splits a large one.
constexpr float kSmallListDivisor = 4;
// Each half of a split list moves by this share of the split's direction.
constexpr double kSplitDistance = 1.0 / 8;

constexpr size_t kListsPerTask = 256;

// Sets `mean` to (1 - `share`) * `mean` + `share` * `scale` * `vector`.
void BlendVector(std::span<const float> vector, double scale, double share,
                 std::span<float> mean) {
  RunVectorized([=] {
    for (size_t i = 0; i < mean.size(); ++i) {
      mean[i] = static_cast<float>(((1 - share) * mean[i]) +
                                   (share * scale * vector[i]));
    }
  });
}

class CentroidUpdate {
 public:
  CentroidUpdate(Metric metric, WeightedVectors& centroids)
      : metric_(metric),
        centroids_(centroids),
        dimension_(centroids.values.size() / centroids.row_counts.size()),
        previous_values_(centroids.values),
        first_means_(centroids.row_counts.size()) {}

  void AddShare(const WeightedVectors& share) {
    const MatrixView means = {share.values, dimension_};
    size_t index = 0;
    for (size_t list = 0; list < share.row_counts.size(); ++list) {
      if (share.row_counts[list] == 0) continue;
      const std::span<const float> mean = means.GetRow(index++);
      if (first_means_[list].empty()) first_means_[list] = mean;
      float& row_count = centroids_.row_counts[list];
      row_count += share.row_counts[list];
      BlendVector(mean, 1, double{share.row_counts[list]} / row_count,
                  GetCentroid(list));
    }
  }

  void SplitLargeLists() {
    std::vector<float>& row_counts = centroids_.row_counts;
    const float mean_count =
        std::accumulate(row_counts.begin(), row_counts.end(), 0.0F) /
        static_cast<float>(row_counts.size());
    std::vector<uint32_t> by_size = ListAllRows(row_counts.size());
    std::ranges::sort(by_size, {}, [&](uint32_t list) {
      return std::pair(row_counts[list], list);
    });
    size_t small_rank = 0;
    for (size_t rank = by_size.size() - 1; rank > small_rank; --rank) {
      const uint32_t small = by_size[small_rank];
      const uint32_t large = by_size[rank];
      if (row_counts[small] * kSmallListDivisor >= mean_count ||
          row_counts[large] < 2 * (row_counts[small] + 1)) {
        return;
      }
      if (!SplitList(large, small)) continue;
      row_counts[small] = row_counts[large] /= 2;
      ++small_rank;
    }
  }

  // A mean can be zero under kCosine, and a split can overflow.
  void RestoreInvalidCentroids() {
    for (size_t list = 0; list < first_means_.size(); ++list) {
      if (ValidateVector(metric_, GetCentroid(list)).ok()) continue;
      std::ranges::copy(GetPreviousCentroid(list), GetCentroid(list).begin());
    }
  }

 private:
  std::span<float> GetCentroid(size_t list) const {
    return {&centroids_.values[list * dimension_], dimension_};
  }

  std::span<const float> GetPreviousCentroid(size_t list) const {
    return {&previous_values_[list * dimension_], dimension_};
  }

  // The mean of a few rows lies along the axes in which the list is wide.
  // Returns false for a list of equal rows, which cannot be split.
  bool SplitList(size_t large, size_t small) {
    const std::span<const float> mean = first_means_[large];
    const std::span<const float> origin = GetPreviousCentroid(large);
    if (mean.empty() || std::ranges::equal(mean, origin)) return false;
    for (size_t i = 0; i < dimension_; ++i) {
      const double center = GetCentroid(large)[i];
      const double offset = kSplitDistance * (double{mean[i]} - origin[i]);
      GetCentroid(small)[i] = static_cast<float>(center + offset);
      GetCentroid(large)[i] = static_cast<float>(center - offset);
    }
    return true;
  }

  const Metric metric_;
  WeightedVectors& centroids_;
  const size_t dimension_;
  const std::vector<float> previous_values_;
  // Per list: its mean in the first share that has one.
  std::vector<std::span<const float>> first_means_;
};

}  // namespace

void ListMeans::AddRows(MatrixView rows, std::span<const ListId> list_ids,
                        Executor& executor) {
  const ClusterPartition lists(ListAllRows(list_ids.size()), list_ids,
                               GetListCount());
  ForEachRange(
      executor, GetListCount(), kListsPerTask, [&](size_t begin, size_t end) {
        for (const uint32_t index : lists.GetRows(begin, end - begin)) {
          const std::span<const float> row = rows.GetRow(index);
          const ListId list = list_ids[index];
          means_[list].resize(rows.dimension);
          BlendVector(row,
                      metric_ == Metric::kCosine ? 1 / ComputeNorm(row) : 1,
                      1.0 / ++row_counts_[list], means_[list]);
        }
      });
}

WeightedVectors ListMeans::CopyLists(size_t begin, size_t end) const {
  WeightedVectors lists;
  for (size_t list = begin; list < end; ++list) {
    lists.row_counts.push_back(row_counts_[list]);
    lists.values.insert(lists.values.end(), means_[list].begin(),
                        means_[list].end());
  }
  return lists;
}

void UpdateCentroids(Metric metric, uint32_t round_index,
                     std::span<const WeightedVectors> shares,
                     WeightedVectors& centroids) {
  constexpr uint32_t kFirstAveragedRound =
      kMiniBatchRoundCount - kAveragedRoundCount;
  if (round_index <= kFirstAveragedRound) {
    std::ranges::fill(centroids.row_counts, 0);
  }
  CentroidUpdate update(metric, centroids);
  for (const WeightedVectors& share : shares) update.AddShare(share);
  if (round_index < kFirstAveragedRound) update.SplitLargeLists();
  update.RestoreInvalidCentroids();
}

TrainedCentroids FinishCentroids(Metric metric, WeightedVectors centroids) {
  const size_t dimension =
      centroids.values.size() / centroids.row_counts.size();
  TrainedCentroids result = {metric, dimension, std::move(centroids.values)};
  for (size_t list = 0; list < centroids.row_counts.size(); ++list) {
    result.row_counts.push_back(centroids.row_counts[list] + 1);
    if (metric != Metric::kCosine) continue;
    const std::span centroid(&result.values[list * dimension], dimension);
    BlendVector(centroid, 1 / ComputeNorm(centroid), 1, centroid);
  }
  return result;
}

}  // namespace sivf
