#include "probing/shard_dropping.h"

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <utility>

namespace sivf {
namespace {

// Asking for a further shard takes about as long as probing this many rows.
constexpr double kRowCountPerShard = 50'000;

// The estimates of the last lists are the least reliable.
constexpr double kMaxRowCountFactor = 1.35;

// The replacing lists, chosen for their estimates among the last ones, hold
// fewer hits than the dropped ones at an equal estimate.
constexpr double kReplacementFactor = 1.25;

// Bounds the time for a search of many shards, which gains little.
constexpr size_t kMaxDroppedShardCount = 64;

struct Selection {
  void AddList(std::span<const ShardedList> lists, uint32_t index) {
    indexes.push_back(index);
    hit_share += lists[index].hit_share;
    row_count += lists[index].row_count;
  }

  std::vector<uint32_t> indexes;
  double hit_share = 0;
  double row_count = 0;
};

// Returns for each of `lists` how many shards must be dropped for its shard to
// be: those with the fewest hits in the first `selected_count` lists go first.
// That is 0 for a shard without such a list.
std::vector<size_t> RankShards(std::span<const ShardedList> lists,
                               size_t selected_count) {
  std::map<uint32_t, double> hit_shares;
  for (const ShardedList& list : lists.first(selected_count)) {
    hit_shares[list.shard_index] += list.hit_share;
  }
  // A stored vector must find itself.
  hit_shares[lists.front().shard_index] = std::numeric_limits<double>::max();
  std::vector<std::pair<double, uint32_t>> shards;
  shards.reserve(hit_shares.size());
  for (const auto& [index, share] : hit_shares) {
    shards.emplace_back(share, index);
  }
  std::ranges::sort(shards);
  std::vector<size_t> ranks;
  ranks.reserve(lists.size());
  for (const ShardedList& list : lists) {
    const auto found = hit_shares.find(list.shard_index);
    ranks.push_back(
        found == hit_shares.end()
            ? 0
            : std::ranges::upper_bound(
                  shards, std::pair(found->second, list.shard_index)) -
                  shards.begin());
  }
  return ranks;
}

// Returns the first lists of the shards above `dropped_count` that replace
// `original` in number and hits, or nullopt if they have too many rows.
std::optional<Selection> SelectReplacement(std::span<const ShardedList> lists,
                                           std::span<const size_t> shard_ranks,
                                           size_t dropped_count,
                                           const Selection& original) {
  Selection selection;
  double required_share = original.hit_share;
  for (const uint32_t index : original.indexes) {
    if (shard_ranks[index] > dropped_count) continue;
    required_share += (kReplacementFactor - 1) * lists[index].hit_share;
  }
  for (uint32_t index = 0; index < lists.size(); ++index) {
    if (shard_ranks[index] <= dropped_count) continue;
    selection.AddList(lists, index);
    if (selection.row_count > kMaxRowCountFactor * original.row_count) break;
    if (selection.hit_share >= required_share &&
        selection.indexes.size() >= original.indexes.size()) {
      return selection;
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<uint32_t> DropSparseShards(std::span<const ShardedList> lists,
                                       size_t selected_count) {
  if (selected_count == 0) return {};
  Selection original;
  for (uint32_t index = 0; index < selected_count; ++index) {
    original.AddList(lists, index);
  }
  const std::vector<size_t> shard_ranks = RankShards(lists, selected_count);
  std::vector<uint32_t> best_indexes = original.indexes;
  double best_cost = original.row_count;
  for (size_t count = 1; count <= kMaxDroppedShardCount; ++count) {
    std::optional<Selection> selection =
        SelectReplacement(lists, shard_ranks, count, original);
    if (!selection.has_value()) break;
    const double cost =
        selection->row_count - (static_cast<double>(count) * kRowCountPerShard);
    if (cost < best_cost) {
      best_cost = cost;
      best_indexes = std::move(selection->indexes);
    }
  }
  return best_indexes;
}

}  // namespace sivf
