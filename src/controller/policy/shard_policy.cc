#include "controller/policy/shard_policy.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <string_view>
#include <utility>

#include "controller/policy/compaction_policy.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// More shards spread a failed worker's load further. Fewer keep down the
// workers per query and the files per flush.
constexpr size_t kShardsPerWorker = 4;

// A smaller shard saves less than its files cost. A collection with small
// segments has a lower minimum.
constexpr uint64_t kMinShardRowCount = 100'000;
constexpr uint64_t kMinShardSegmentCount = 2;

// Whole lists cannot balance shards that have fewer.
constexpr size_t kMinListsPerShard = 8;

// Relative to the mean size. The gap keeps a split from causing a merge.
constexpr uint64_t kMaxShardSizeFactor = 2;
constexpr uint64_t kMinShardSizeDivisor = 3;

// Leaves room for the error of cutting between lists.
constexpr uint64_t kSegmentSlackDivisor = 20;

// Divides each range of more than `max_row_count` rows into ranges of about
// `target_row_count`, until none can be divided.
void SplitLargeRanges(const ListSizes& sizes, uint64_t max_row_count,
                      uint64_t target_row_count, ListBoundaries& boundaries) {
  for (size_t i = 0; i + 1 < boundaries.size();) {
    const uint64_t row_count =
        sizes.CountRows(boundaries[i], boundaries[i + 1]);
    const ListBoundaries parts = sizes.DivideEvenly(
        boundaries[i], boundaries[i + 1],
        row_count > max_row_count ? ((row_count - 1) / target_row_count) + 1
                                  : 1);
    boundaries.insert(std::next(boundaries.begin(), static_cast<int>(i) + 1),
                      parts.begin() + 1, parts.end() - 1);
    if (parts.size() == 2) ++i;
  }
}

// Removes each boundary beside a range of fewer than `min_row_count` rows,
// unless the joined range would exceed `max_row_count`.
void JoinSmallRanges(const ListSizes& sizes, uint64_t min_row_count,
                     uint64_t max_row_count, ListBoundaries& boundaries) {
  for (auto cut = boundaries.begin() + 1; cut + 1 < boundaries.end();) {
    const uint64_t left = sizes.CountRows(cut[-1], *cut);
    const uint64_t right = sizes.CountRows(*cut, cut[1]);
    const bool joins =
        std::min(left, right) < min_row_count && left + right <= max_row_count;
    cut = joins ? boundaries.erase(cut) : cut + 1;
  }
}

}  // namespace

ListSizes::ListSizes(std::span<const uint64_t> row_counts)
    : row_offsets_(row_counts.size() + 1) {
  std::partial_sum(row_counts.begin(), row_counts.end(),
                   row_offsets_.begin() + 1);
}

std::vector<uint64_t> ListSizes::CountRows(
    const ListBoundaries& boundaries) const {
  std::vector<uint64_t> row_counts;
  for (size_t i = 0; i + 1 < boundaries.size(); ++i) {
    row_counts.push_back(CountRows(boundaries[i], boundaries[i + 1]));
  }
  return row_counts;
}

ListBoundaries ListSizes::DivideEvenly(ListId begin, ListId end,
                                       uint64_t range_count) const {
  ListBoundaries boundaries = {begin};
  for (uint64_t i = 1; i < range_count; ++i) {
    const uint64_t offset =
        row_offsets_[begin] + (CountRows(begin, end) * i / range_count);
    ListId cut = std::lower_bound(row_offsets_.begin() + begin,
                                  row_offsets_.begin() + end, offset) -
                 row_offsets_.begin();
    if (cut > begin &&
        offset - row_offsets_[cut - 1] < row_offsets_[cut] - offset) {
      --cut;
    }
    if (cut > boundaries.back() && CountRows(boundaries.back(), cut) > 0 &&
        CountRows(cut, end) > 0) {
      boundaries.push_back(cut);
    }
  }
  boundaries.push_back(end);
  return boundaries;
}

size_t ChooseShardCount(const proto::Manifest& manifest, uint64_t row_count,
                        size_t worker_count) {
  const proto::ModelInfo* model =
      FindModel(manifest, manifest.current_fingerprint());
  if (model == nullptr) return 0;
  return ChooseShardCount(manifest.settings(), model->list_count(), row_count,
                          worker_count);
}

size_t ChooseShardCount(const proto::CollectionSettings& settings,
                        size_t list_count, uint64_t row_count,
                        size_t worker_count) {
  if (worker_count == 0 || settings.layout() != proto::LAYOUT_LIST_RANGE) {
    return 0;
  }
  const uint64_t min_row_count = std::min(
      kMinShardRowCount, kMinShardSegmentCount * settings.segment_rows());
  const size_t count =
      std::min(kShardsPerWorker * worker_count, row_count / min_row_count);
  const size_t max_count = list_count / kMinListsPerShard;
  // Too few shards would leave workers without rows.
  if (max_count < std::min(count, worker_count)) return 0;
  if (count < worker_count) return count;
  return std::min(count, max_count) / worker_count * worker_count;
}

ListBoundaries DivideIntoShards(const ListSizes& sizes, ListBoundaries current,
                                size_t shard_count,
                                uint64_t pending_row_count) {
  if (shard_count == 0) return {};
  ListBoundaries boundaries = std::move(current);
  const bool is_first_division = boundaries.empty();
  if (is_first_division) {
    boundaries = sizes.DivideEvenly(0, sizes.GetListCount(), shard_count);
  }
  const uint64_t mean_row_count = std::max<uint64_t>(
      1, (sizes.CountRows(0, sizes.GetListCount()) + pending_row_count) /
             shard_count);
  const uint64_t max_row_count = kMaxShardSizeFactor * mean_row_count;
  SplitLargeRanges(sizes, max_row_count, mean_row_count, boundaries);
  const uint64_t min_row_count = mean_row_count / kMinShardSizeDivisor;
  JoinSmallRanges(sizes,
                  min_row_count - std::min(min_row_count, pending_row_count),
                  max_row_count, boundaries);
  if (boundaries.size() > 2) return boundaries;
  if (is_first_division) return {};
  // Without boundaries, the next call would divide the lists anew and rewrite
  // every segment again.
  return DivideIntoShards(sizes, {}, shard_count, pending_row_count);
}

ListBoundaries DivideIntoSegments(const ListSizes& sizes, ListId begin,
                                  ListId end, uint64_t segment_rows) {
  ListBoundaries boundaries = {begin, end};
  SplitLargeRanges(sizes, segment_rows,
                   segment_rows - (segment_rows / kSegmentSlackDivisor),
                   boundaries);
  JoinSmallRanges(sizes, segment_rows, segment_rows, boundaries);
  return boundaries;
}

std::vector<NodeIds> PlaceShards(size_t shard_count, const NodeIds& workers,
                                 size_t replication_factor) {
  const size_t worker_count = workers.size();
  const size_t run_length = ((shard_count - 1) / worker_count) + 1;
  const size_t copy_count = replication_factor - 1;
  // Distances below half the ring make all pairs of holders distinct.
  const size_t stride =
      std::max<size_t>(1, (worker_count - 1) / 2 / (run_length * copy_count));
  // With so few workers, a query needs most shards. See
  // journal/holder-cover.md.
  const bool has_two_covers =
      copy_count == 1 && (worker_count == 4 || worker_count == 6);
  std::vector<NodeIds> holders(shard_count);
  for (size_t shard = 0; shard < shard_count; ++shard) {
    const size_t first = shard * worker_count / shard_count;
    holders[shard].push_back(workers[first]);
    for (size_t copy = 0; copy < copy_count; ++copy) {
      const size_t step = (shard % run_length * copy_count) + copy;
      size_t distance = 1 + (step * stride % (worker_count - 1));
      // Every other worker of the ring then covers all shards.
      if (has_two_covers) distance |= 1;
      holders[shard].push_back(workers[(first + distance) % worker_count]);
    }
  }
  return holders;
}

NodeIds OrderWorkersByShards(const proto::Manifest& manifest, NodeIds workers) {
  // Per worker, the indexes of the shards whose first holder it is.
  std::map<NodeId, std::vector<size_t>> shard_indexes;
  const ShardLayout layout(manifest);
  for (size_t i = 0; i < layout.GetShards().size(); ++i) {
    const NodeIds holders = layout.GetShards()[i].GetHolders();
    if (!holders.empty()) shard_indexes[holders.front()].push_back(i);
  }
  if (shard_indexes.empty()) return workers;
  std::ranges::sort(workers, {}, [&](const NodeId& node_id) {
    const std::vector<size_t>& indexes = shard_indexes[node_id];
    // The median disregards a shard that a repair has moved.
    return std::pair(indexes.empty() ? SIZE_MAX : indexes[indexes.size() / 2],
                     std::string_view(node_id));
  });
  return workers;
}

std::vector<NodeIds> SpreadShards(std::vector<NodeIds> shards,
                                  const NodeIds& workers,
                                  const ZoneMap& zones) {
  // All conflicting copies are removed first, so that the workers that lose one
  // receive the replacements.
  Placement placement(proto::Manifest(), zones);
  for (const NodeIds& holders : shards) {
    placement.AddSegment(zones.SelectOnePerZone(holders), 1);
  }
  for (NodeIds& holders : shards) {
    const NodeIds kept = zones.SelectOnePerZone(holders);
    placement.RemoveSegment(kept, 1);
    holders = placement.ChooseHolders(kept, holders.size(), 1, workers);
    placement.AddSegment(holders, 1);
  }
  return shards;
}

bool NeedsShuffle(const proto::Manifest& manifest, size_t worker_count,
                  uint64_t tail_row_count) {
  const ShardLayout layout(manifest);
  uint64_t unsharded_row_count = 0;
  for (const proto::SegmentInfo* segment : layout.GetUnshardedSegments()) {
    if (segment->fingerprint() == manifest.current_fingerprint()) {
      unsharded_row_count += CountUnmarkedRows(*segment);
    }
  }
  uint64_t row_count = unsharded_row_count;
  std::vector<uint64_t> shard_row_counts;
  for (const PlacementGroup& shard : layout.GetShards()) {
    row_count += shard_row_counts.emplace_back(shard.CountUnmarkedRows());
  }
  if (shard_row_counts.empty()) {
    return ChooseShardCount(manifest, row_count, worker_count) > 1;
  }
  // An upsert moves its row from a shard to the tail until the next flush.
  row_count += tail_row_count;
  const size_t shard_count =
      ChooseShardCount(manifest, row_count, worker_count);
  const auto [min_size, max_size] = std::ranges::minmax(shard_row_counts);
  return unsharded_row_count > 0 ||
         max_size * shard_count > kMaxShardSizeFactor * row_count ||
         (min_size + tail_row_count) * shard_count * kMinShardSizeDivisor <
             row_count;
}

}  // namespace sivf
