// Trades the lists of shards with few expected hits for further lists of the
// other shards, so that a query asks fewer workers. See
// journal/shard-dropping.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace sivf {

// That of 64 workers. With fewer, a dropped shard seldom spares a worker, and a
// batch of queries asks every worker anyway.
inline constexpr size_t kMinDroppingShardCount = 256;

struct ShardedList {
  uint32_t shard_index = 0;
  double hit_share = 0;  // An estimate.
  double row_count = 0;
};

// Returns the ascending indexes of the `lists` to scan in place of the first
// `selected_count`. They are at least as many, have at least the same share of
// the hits, include the first list, and lie in no other shards. Requires
// `lists` by descending hits per row. A pure function.
std::vector<uint32_t> DropSparseShards(std::span<const ShardedList> lists,
                                       size_t selected_count);

}  // namespace sivf
