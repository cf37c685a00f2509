// k-means with clusters of equal size. Each block has a price, which is added
// to its distance and rises while too many rows choose it. The last assignment
// is an auction (Bertsekas), which fills every block exactly.
// journal/blocks.md has the measurements behind the constants.

#include "segment/build/block_clustering.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "kernels/code_scan.h"
#include "kernels/distance.h"
#include "kernels/instruction_set.h"
#include "kernels/lanes.h"

namespace sivf {
namespace {

// Rows are bisected until the centroids of a group have at most this many
// components, which bounds the time per row.
constexpr size_t kMaxGroupComponentCount = 8192;
constexpr size_t kMinGroupBlockLimit = 32;
constexpr int kBisectionIterationCount = 4;
constexpr size_t kBisectionSampleCount = 512;
constexpr int kIterationCount = 3;
// The least increase of a price, relative to the mean squared distance of a row
// from its centroid.
constexpr double kPriceStep = 0.02;
constexpr double kBidStep = 0.3;

constexpr float kInfinity = std::numeric_limits<float>::infinity();
constexpr uint32_t kNoRow = std::numeric_limits<uint32_t>::max();

// Clusters the rows that `indexes` name.
class GroupClustering {
 public:
  GroupClustering(MatrixView rows, std::span<uint32_t> indexes)
      : rows_(rows),
        indexes_(indexes),
        block_count_(GetCodeBlockCount(indexes.size())),
        tile_count_(GetCodeBlockCount(block_count_)),
        members_(block_count_),
        tiles_(tile_count_ * rows.dimension),
        squared_norms_(tile_count_ * kFloatLaneCount, kInfinity),
        prices_(squared_norms_.size()) {}

  void SortIndexes() {
    for (size_t i = 0; i < block_count_; ++i) {
      members_[i] = {indexes_[i * indexes_.size() / block_count_]};
    }
    UpdateCentroids();
    const double squared_radius = EstimateSquaredRadius();
    for (int i = 0; i < kIterationCount; ++i) {
      AssignRows(kPriceStep * squared_radius);
      UpdateCentroids();
    }
    RunAuction(std::max<float>(kBidStep * squared_radius,
                               std::numeric_limits<float>::min()));
  }

 private:
  // One component of kFloatLaneCount centroids, times -2.
  struct alignas(64) Tile {
    Float32x16 lanes;
  };

  struct Choice {
    uint32_t block = 0;
    float advantage = 0;  // Over the second best block.
  };

  Choice ChooseBlock(uint32_t row) const {
    return RunVectorized([this, values = rows_.GetRow(row)] {
      constexpr size_t kSumCount = 4;  // Hides the latency of addition.
      Float32x16 best = Float32x16{} + kInfinity;
      Float32x16 second = best;
      Int32x16 blocks = kLaneIndexes;
      Int32x16 best_blocks = blocks;
      for (size_t i = 0; i < tile_count_; ++i, blocks += int{kFloatLaneCount}) {
        const Tile* const tiles = &tiles_[i * values.size()];
        Float32x16 sums[kSumCount] = {
            GetLanes(&squared_norms_[i * kFloatLaneCount]),
            GetLanes(&prices_[i * kFloatLaneCount])};
        for (size_t first = 0; first < values.size(); first += 32) {
#pragma unroll
          for (size_t j = 0; j < 32; ++j) {
            sums[j % kSumCount] += values[first + j] * tiles[first + j].lanes;
          }
        }
        const Float32x16 costs = (sums[0] + sums[1]) + (sums[2] + sums[3]);
        const Int32x16 is_best = costs < best;
        const Float32x16 other = is_best ? best : costs;
        second = other < second ? other : second;
        best = is_best ? costs : best;
        best_blocks = is_best ? blocks : best_blocks;
      }
      const float cost = __builtin_reduce_min(best);
      const int block =
          __builtin_reduce_min(best == cost ? best_blocks : INT32_MAX);
      return Choice{
          static_cast<uint32_t>(block),
          __builtin_reduce_min(best_blocks == block ? second : best) - cost};
    });
  }

  // Requires blocks of one row. Uses the median, which outliers do not affect.
  double EstimateSquaredRadius() const {
    std::vector<double> distances;
    for (size_t i = 1; i < indexes_.size(); i += kCodeBlockRowCount + 1) {
      distances.push_back(ComputeDistance(
          Metric::kL2, rows_.GetRow(indexes_[i]),
          rows_.GetRow(members_[ChooseBlock(indexes_[i]).block].front())));
    }
    std::ranges::sort(distances);
    return distances[distances.size() / 2] / 2;
  }

  void AssignRows(float price_step) {
    for (std::vector<uint32_t>& members : members_) members.clear();
    for (const uint32_t row : indexes_) {
      members_[ChooseBlock(row).block].push_back(row);
    }
    for (size_t block = 0; block < block_count_; ++block) {
      const float size =
          std::min(members_[block].size(), 2 * kCodeBlockRowCount);
      prices_[block] += price_step * (size - kCodeBlockRowCount);
    }
  }

  // An empty block keeps its centroid.
  void UpdateCentroids() {
    std::vector<float> mean(rows_.dimension);
    for (size_t block = 0; block < block_count_; ++block) {
      if (members_[block].empty()) continue;
      ComputeMeanRow(rows_, members_[block], mean.data());
      squared_norms_[block] = -ComputeDistance(Metric::kDot, mean, mean);
      Tile* const tiles = &tiles_[block / kFloatLaneCount * mean.size()];
      for (size_t i = 0; i < mean.size(); ++i) {
        tiles[i].lanes[block % kFloatLaneCount] = -2 * mean[i];
      }
    }
  }

  // Sells the elements of `indexes_`. A block's price is its lowest bid.
  void RunAuction(float bid_step) {
    std::vector<uint32_t> bidders(indexes_.begin(), indexes_.end());
    std::ranges::fill(indexes_, kNoRow);
    std::vector<float> bids(block_count_ * kCodeBlockRowCount, kInfinity);
    for (size_t i = 0; i < indexes_.size(); ++i) {
      bids[i] = prices_[i / kCodeBlockRowCount];
    }
    for (size_t i = 0; i < bidders.size(); ++i) {
      // A growing step ends the competition of equal rows for equal blocks.
      if (i > indexes_.size() && i % (indexes_.size() / 2 + 1) == 0) {
        bid_step *= 2;
      }
      const auto [block, advantage] = ChooseBlock(bidders[i]);
      const std::span block_bids(&bids[block * kCodeBlockRowCount],
                                 kCodeBlockRowCount);
      float& bid = *std::ranges::find(block_bids, prices_[block]);
      bid += advantage + bid_step;
      prices_[block] = std::ranges::min(block_bids);
      const uint32_t outbid_row =
          std::exchange(indexes_[&bid - bids.data()], bidders[i]);
      if (outbid_row != kNoRow) bidders.push_back(outbid_row);
    }
  }

  const MatrixView rows_;
  const std::span<uint32_t> indexes_;
  const size_t block_count_;
  const size_t tile_count_;
  std::vector<std::vector<uint32_t>> members_;  // By block.
  std::vector<Tile> tiles_;
  // By block, padded to whole tiles.
  std::vector<float> squared_norms_;
  std::vector<float> prices_;
};

// Moves the `left_count` of `indexes` whose rows lie farthest along `direction`
// to the front. Both parts keep their order.
void PartitionAlong(MatrixView rows, std::span<const float> direction,
                    std::span<uint32_t> indexes, size_t left_count) {
  std::vector<std::pair<double, uint32_t>> keys;
  keys.reserve(indexes.size());
  for (const uint32_t row : indexes) {
    keys.emplace_back(
        ComputeDistance(Metric::kDot, direction, rows.GetRow(row)), row);
  }
  auto ranked = keys;
  std::ranges::nth_element(ranked, ranked.begin() + left_count);
  size_t positions[] = {0, left_count};
  for (const auto& key : keys) {
    indexes[positions[key < ranked[left_count] ? 0 : 1]++] = key.second;
  }
}

// Returns the difference of the two means of a balanced 2-means of a sample.
std::vector<float> FindBisectionAxis(MatrixView rows,
                                     std::span<const uint32_t> indexes) {
  std::vector<uint32_t> sample(kBisectionSampleCount);
  for (size_t i = 0; i < sample.size(); ++i) {
    sample[i] = indexes[i * indexes.size() / sample.size()];
  }
  const size_t half = sample.size() / 2;
  std::vector<float> axis(rows.dimension);
  std::vector<float> mean(rows.dimension);
  for (int iteration = 0;; ++iteration) {
    ComputeMeanRow(rows, std::span(sample).first(half), axis.data());
    ComputeMeanRow(rows, std::span(sample).last(half), mean.data());
    for (size_t i = 0; i < axis.size(); ++i) axis[i] -= mean[i];
    if (iteration == kBisectionIterationCount) return axis;
    PartitionAlong(rows, axis, sample, half);
  }
}

}  // namespace

std::vector<uint32_t> ClusterIntoBlocks(MatrixView rows) {
  const size_t block_limit =
      std::max(kMinGroupBlockLimit, kMaxGroupComponentCount / rows.dimension);
  std::vector<uint32_t> order(rows.GetRowCount());
  std::iota(order.begin(), order.end(), 0);
  for (std::vector<std::span<uint32_t>> groups = {order}; !groups.empty();) {
    const std::span<uint32_t> group = groups.back();
    groups.pop_back();
    const size_t block_count = GetCodeBlockCount(group.size());
    if (block_count <= block_limit) {
      GroupClustering(rows, group).SortIndexes();
      continue;
    }
    const size_t left_count = block_count / 2 * kCodeBlockRowCount;
    PartitionAlong(rows, FindBisectionAxis(rows, group), group, left_count);
    groups.push_back(group.first(left_count));
    groups.push_back(group.subspan(left_count));
  }
  return order;
}

void ComputeMeanRow(MatrixView rows, std::span<const uint32_t> indexes,
                    float* mean) {
  RunVectorized([=] {
    const float weight = 1.0F / indexes.size();
    for (size_t i = 0; i < rows.dimension; i += kFloatLaneCount) {
      Float32x16 sums = {};
      for (const uint32_t row : indexes) sums += GetLanes(&rows.GetRow(row)[i]);
      GetLanes(mean + i) = sums * weight;
    }
  });
}

}  // namespace sivf
