#pragma once

#include <vector>

#include "base/types.h"

namespace sivf::replication {

// The most children of a node. 400 nodes are within three hops of a replica.
inline constexpr size_t kFeedFanOut = 8;

// Returns the nodes from which `node_id` may fetch entries, by preference: its
// parent, its further ancestors, then the remaining replicas. The replicas are
// the roots; `rotation` varies the inner nodes between logs. `live_node_ids` is
// in ascending order. The replicas also feed the first `leaf_node_ids`, up to
// kFeedFanOut each, and those feed no node.
std::vector<NodeId> GetFeedSources(const NodeId& node_id,
                                   std::vector<NodeId> replica_node_ids,
                                   std::vector<NodeId> live_node_ids,
                                   uint64_t rotation,
                                   std::vector<NodeId> leaf_node_ids = {});

// Returns whether the replicas alone cannot feed a tree of `node_count` nodes.
inline bool HasFeedRelays(size_t node_count, size_t replica_count) {
  return node_count > replica_count * (1 + kFeedFanOut);
}

}  // namespace sivf::replication
