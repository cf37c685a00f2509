#include "log/feed_tree.h"

#include <algorithm>

#include "absl/algorithm/container.h"

namespace sivf::replication {

std::vector<NodeId> GetFeedSources(const NodeId& node_id,
                                   std::vector<NodeId> replica_node_ids,
                                   std::vector<NodeId> live_node_ids,
                                   uint64_t rotation,
                                   std::vector<NodeId> leaf_node_ids) {
  const size_t first_level_size = replica_node_ids.size() * kFeedFanOut;
  leaf_node_ids.resize(std::min(leaf_node_ids.size(), first_level_size));
  std::erase_if(live_node_ids, [&](const NodeId& live_node_id) {
    return absl::c_linear_search(replica_node_ids, live_node_id) ||
           absl::c_linear_search(leaf_node_ids, live_node_id);
  });
  std::vector<NodeId> sources;
  size_t rank =
      std::ranges::find(leaf_node_ids, node_id) - leaf_node_ids.begin();
  if (absl::c_linear_search(live_node_ids, node_id)) {
    const auto first = static_cast<ptrdiff_t>(rotation % live_node_ids.size());
    std::ranges::rotate(live_node_ids, live_node_ids.begin() + first);
    rank = std::ranges::find(live_node_ids, node_id) - live_node_ids.begin();
    while (rank >= first_level_size) {
      rank = (rank - first_level_size) / kFeedFanOut;
      sources.push_back(live_node_ids[rank]);
    }
  }
  for (size_t i = 0; i < replica_node_ids.size(); ++i) {
    const NodeId& root = replica_node_ids[(rank + i) % replica_node_ids.size()];
    if (root != node_id) sources.push_back(root);
  }
  return sources;
}

}  // namespace sivf::replication
