#include "routing/list_partition.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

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

// Lists times ranges. This bounds the time.
constexpr size_t kMaxTableSize = size_t{1} << 27;

// By the number of a query's lists in a range.
constexpr auto kTouchProbabilities = [] {
  std::array<float, kMaxProbeCount + 1> probabilities{};
  for (size_t i = 1; i < probabilities.size(); ++i) {
    probabilities[i] = 1 - (kSkipProbability * (1 - probabilities[i - 1]));
  }
  return probabilities;
}();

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

// Returns for each list where the previous model stores its centroid, from 0
// for the first row to 1. Returns nothing if the rows have moved so far that
// this would give one worker too many.
std::vector<double> FindPreviousPositions(MatrixView centroids,
                                          std::span<const double> row_weights,
                                          const ListDivision& division) {
  constexpr double kMaxWorkerLoad = 3;
  const std::span boundaries = division.previous_boundaries;
  if (division.previous_model == nullptr || boundaries.size() < 2) return {};
  const auto shard_count = static_cast<double>(boundaries.size() - 1);
  const auto worker_count = static_cast<double>(division.worker_count);
  std::vector<double> positions;
  std::vector<double> loads(division.worker_count);
  for (const ListId list : division.previous_model->AssignLists(centroids)) {
    const auto shard = static_cast<double>(
        std::upper_bound(boundaries.begin() + 1, boundaries.end() - 1, list) -
        boundaries.begin() - 1);
    const double position = (shard + 0.5) / shard_count;
    loads[static_cast<size_t>(position * worker_count)] +=
        row_weights[positions.size()];
    positions.push_back(position);
  }
  const double total = std::accumulate(loads.begin(), loads.end(), 0.0);
  if (std::ranges::max(loads) * worker_count > kMaxWorkerLoad * total)
    return {};
  return positions;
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
        max_touch_count_(std::min(range_count, kMaxProbeCount)),
        touches_(row_weights.size() * max_touch_count_),
        touch_counts_(row_weights.size()),
        touch_costs_(range_count) {}

  // Unless `positions` is empty, it replaces the first cut: each list starts in
  // the range at its position, within the sequence that `first_range` begins of
  // `total_range_count`.
  ClusterPartition DivideLists(RowIndexes lists,
                               std::span<const double> positions,
                               size_t first_range,
                               size_t total_range_count) && {
    Load total;
    for (const uint32_t list : lists) total.Add(GetLoad(list), 1);
    const size_t range_count = loads_.size();
    std::vector<uint32_t> ranges;
    double row_offset = 0;
    for (const uint32_t list : lists) {
      const double middle = row_offset + (row_weights_[list] / 2);
      const double range =
          positions.empty()
              ? middle / total.rows * range_count
              : (positions[list] * total_range_count) - first_range;
      ranges.push_back(
          static_cast<uint32_t>(std::clamp(range, 0.0, range_count - 1.0)));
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

  // A range that has some of a query's lists.
  struct Touch {
    uint16_t range = 0;
    uint16_t list_count = 0;
  };

  std::span<Touch> GetTouches(size_t query) {
    return {&touches_[query * max_touch_count_], touch_counts_[query]};
  }

  Load GetLoad(uint32_t list) const {
    return {row_weights_[list],
            static_cast<double>(probing_queries_.GetRows(list).size())};
  }

  // Adds `list` to `range` if `sign` is 1, and removes it if `sign` is -1.
  void UpdateRange(size_t range, uint32_t list, int sign) {
    loads_[range].Add(GetLoad(list), sign);
    for (const size_t query : probing_queries_.GetRows(list)) {
      const std::span<Touch> touches = GetTouches(query);
      const auto touch = std::ranges::find(touches, range, &Touch::range);
      if (touch == touches.end()) {
        ++touch_counts_[query];
        GetTouches(query).back() = {static_cast<uint16_t>(range), 1};
        continue;
      }
      touch->list_count += sign;
      if (touch->list_count > 0) continue;
      *touch = touches.back();
      --touch_counts_[query];
    }
  }

  size_t FindCheapestRange(uint32_t list, const Load& prices) {
    const std::span<float> costs = touch_costs_;
    std::ranges::fill(costs, 0);
    for (const size_t query : probing_queries_.GetRows(list)) {
      for (const Touch touch : GetTouches(query)) {
        costs[touch.range] -= kTouchProbabilities[touch.list_count];
      }
    }
    const Load load = GetLoad(list);
    std::pair<double, size_t> cheapest = {HUGE_VAL, 0};  // Cost and range.
    for (size_t range = 0; range < costs.size(); ++range) {
      const double cost = costs[range] +
                          (prices.rows * load.rows * loads_[range].rows) +
                          (prices.probes * load.probes * loads_[range].probes);
      if (cost < cheapest.first) cheapest = {cost, range};
    }
    return cheapest.second;
  }

  const ClusterPartition& probing_queries_;
  const std::span<const double> row_weights_;
  std::vector<Load> loads_;  // Per range.
  const size_t max_touch_count_;
  std::vector<Touch> touches_;         // [query][max_touch_count_]
  std::vector<uint8_t> touch_counts_;  // Per query.
  std::vector<float> touch_costs_;     // Scratch of FindCheapestRange.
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
  const std::vector<double> positions =
      FindPreviousPositions(centroids, row_weights, division);
  const ClusterPartition workers =
      RangeRefiner(queries, row_weights, division.worker_count)
          .DivideLists(order, positions, 0, division.worker_count);
  ParallelFor(executor, division.worker_count, [&](size_t worker) {
    const ClusterPartition shards =
        RangeRefiner(queries, row_weights, division.shards_per_worker)
            .DivideLists(workers.GetRows(worker), positions,
                         worker * division.shards_per_worker,
                         division.worker_count * division.shards_per_worker);
    std::ranges::copy(shards.sorted_rows,
                      order.data() + workers.offsets[worker]);
  });
  return order;
}

}  // namespace sivf
