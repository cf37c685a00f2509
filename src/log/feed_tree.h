#pragma once

#include <vector>

#include "base/types.h"

namespace sivf::replication {

// The most children of a node. 400 nodes are within three hops of a replica.
inline constexpr size_t kFeedFanOut = 8;

// Returns the nodes from which `node_id` may fetch entries, by preference: its
// parent, its further ancestors, then the remaining replicas. The replicas are
// the roots; `rotation` varies the inner nodes between logs. `live_node_ids` is
// in ascending order.
std::vector<NodeId> GetFeedSources(const NodeId& node_id,
                                   std::vector<NodeId> replica_node_ids,
                                   std::vector<NodeId> live_node_ids,
                                   uint64_t rotation);

}  // namespace sivf::replication
