#include "routing/list_partition.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "routing/centroid_index.h"
#include "routing/clustering.h"

namespace sivf {
namespace {

// Each centroid stands for a query that probes at most this many lists.
constexpr size_t kMaxProbeCount = 64;

// A query with n lists in a range counts as touching it with the probability
// 1 - this^n. Unlike the plain count, that rewards each step toward leaving a
// range.
constexpr float kSkipProbability = 0.8F;

constexpr int kPassCount = 30;
// The weights of the two imbalances, relative to that of the touched ranges.
constexpr double kProbeImbalanceWeight = 0.2;
constexpr double kRowImbalanceWeight = 0.1;
// Shards are cut at equal rows, so each of the last passes doubles their
// weight.
constexpr int kBalancingPassCount = 6;

// Queries times ranges. This bounds the time and the memory, to 128 MiB.
constexpr size_t kMaxTableSize = size_t{1} << 25;

// Returns for each list the queries that probe it.
ClusterPartition FindProbingQueries(Metric metric, MatrixView centroids,
                                    Executor& executor) {
  const size_t list_count = centroids.GetRowCount();
  const size_t probe_count =
      std::min(kMaxProbeCount, static_cast<size_t>(std::sqrt(list_count)));
  const std::vector<uint32_t> lists =
      CentroidIndex(metric, centroids)
          .FindListsInParallel(centroids, probe_count, executor);
  std::vector<uint32_t> queries(lists.size());
  for (size_t i = 0; i < queries.size(); ++i) queries[i] = i / probe_count;
  return {queries, lists, list_count};
}

// Cuts a sequence of lists into ranges, then repeatedly moves each list to the
// range where it costs least.
class RangeRefiner {
 public:
  RangeRefiner(const ClusterPartition& probing_queries,
               std::span<const double> row_weights, size_t range_count)
      : probing_queries_(probing_queries),
        row_weights_(row_weights),
        loads_(range_count),
        skip_probabilities_(row_weights.size() * range_count, 1),
        touch_costs_(range_count) {}

  ClusterPartition DivideLists(RowIndexes lists) && {
    Load total;
    for (const uint32_t list : lists) total.Add(GetLoad(list), 1);
    const size_t range_count = loads_.size();
    std::vector<uint32_t> ranges;
    double row_offset = 0;
    for (const uint32_t list : lists) {
      const double middle = row_offset + (row_weights_[list] / 2);
      ranges.push_back(
          static_cast<uint32_t>(middle / total.rows * range_count));
      UpdateRange(ranges.back(), list, 1);
      row_offset += row_weights_[list];
    }
    Load prices = {.rows = kRowImbalanceWeight * range_count * total.probes /
                           (total.rows * total.rows),
                   .probes = kProbeImbalanceWeight * range_count /
                             std::max(total.probes, 1.0)};
    for (int pass = 0; pass < kPassCount; ++pass) {
      if (pass >= kPassCount - kBalancingPassCount) prices.rows *= 2;
      for (size_t i = 0; i < lists.size(); ++i) {
        UpdateRange(ranges[i], lists[i], -1);
        ranges[i] = FindCheapestRange(lists[i], prices);
        UpdateRange(ranges[i], lists[i], 1);
      }
    }
    return {lists, ranges, range_count};
  }

 private:
  struct Load {
    void Add(const Load& other, int sign) {
      rows += sign * other.rows;
      probes += sign * other.probes;
    }

    double rows = 0;
    double probes = 0;
  };

  Load GetLoad(uint32_t list) const {
    return {row_weights_[list],
            static_cast<double>(probing_queries_.GetRows(list).size())};
  }

  // Adds `list` to `range` if `sign` is 1, and removes it if `sign` is -1.
  void UpdateRange(size_t range, uint32_t list, int sign) {
    loads_[range].Add(GetLoad(list), sign);
    const float factor = sign > 0 ? kSkipProbability : 1 / kSkipProbability;
    for (const size_t query : probing_queries_.GetRows(list)) {
      skip_probabilities_[(query * loads_.size()) + range] *= factor;
    }
  }

  size_t FindCheapestRange(uint32_t list, const Load& prices) {
    const std::span<float> costs = touch_costs_;
    std::ranges::fill(costs, 0);
    for (const size_t query : probing_queries_.GetRows(list)) {
      const float* probabilities = &skip_probabilities_[query * costs.size()];
      for (size_t i = 0; i < costs.size(); ++i) costs[i] += probabilities[i];
    }
    const Load load = GetLoad(list);
    return std::ranges::min(
        std::views::iota(size_t{0}, costs.size()), {}, [&](size_t range) {
          return costs[range] + (prices.rows * load.rows * loads_[range].rows) +
                 (prices.probes * load.probes * loads_[range].probes);
        });
  }

  const ClusterPartition& probing_queries_;
  const std::span<const double> row_weights_;
  std::vector<Load> loads_;                // Per range.
  std::vector<float> skip_probabilities_;  // [query][range]
  std::vector<float> touch_costs_;         // Scratch of FindCheapestRange.
};

}  // namespace

std::vector<uint32_t> PartitionLists(Metric metric, MatrixView centroids,
                                     std::span<const double> row_weights,
                                     ListDivision division,
                                     Executor& executor) {
  std::vector<uint32_t> order = ListAllRows(centroids.GetRowCount());
  const auto [min_count, max_count] =
      std::minmax(division.worker_count, division.shards_per_worker);
  if (min_count == 0 || max_count == 1 ||
      max_count > std::min(order.size(), kMaxTableSize / order.size())) {
    return order;
  }
  const ClusterPartition queries =
      FindProbingQueries(metric, centroids, executor);
  const ClusterPartition workers =
      RangeRefiner(queries, row_weights, division.worker_count)
          .DivideLists(order);
  ParallelFor(executor, division.worker_count, [&](size_t worker) {
    const ClusterPartition shards =
        RangeRefiner(queries, row_weights, division.shards_per_worker)
            .DivideLists(workers.GetRows(worker));
    std::ranges::copy(shards.sorted_rows,
                      order.data() + workers.offsets[worker]);
  });
  return order;
}

}  // namespace sivf
