// Selects the lists of a query by what they yield for their cost, where a
// message to a further worker costs far more than a further list. See
// journal/shard-selection.md.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "probing/shard_dropping.h"

namespace sivf {

// Returns the ascending indexes of the `lists` that maximize their share of the
// hits less their cost. Each of their shards costs `share_per_shard`, and each
// row a fixed part of that. A pure function.
std::vector<uint32_t> SelectShardedLists(std::span<const ShardedList> lists,
                                         double share_per_shard);

}  // namespace sivf
