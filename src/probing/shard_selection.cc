#include "probing/shard_selection.h"

#include "absl/container/flat_hash_map.h"

namespace sivf {
namespace {

// With a measured ListPruning, a request takes at least as long as probing this
// many rows of the last lists. A greater count spared hardly any more shards.
constexpr double kRowCountPerShard = 150'000;

}  // namespace

std::vector<uint32_t> SelectShardedLists(std::span<const ShardedList> lists,
                                         double share_per_shard) {
  const auto compute_gain = [&](const ShardedList& list) {
    return list.hit_share -
           (share_per_shard * list.row_count / kRowCountPerShard);
  };
  absl::flat_hash_map<uint32_t, double> shard_gains;
  for (const ShardedList& list : lists) {
    if (const double gain = compute_gain(list); gain > 0) {
      shard_gains[list.shard_index] += gain;
    }
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < lists.size(); ++index) {
    if (compute_gain(lists[index]) > 0 &&
        shard_gains[lists[index].shard_index] > share_per_shard) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace sivf
