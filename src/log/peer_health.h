#pragma once

#include <map>
#include <vector>

#include "base/types.h"

namespace sivf::replication {

// Tracks which nodes have recently failed to respond in time. Performs no I/O
// and reads no clock.
class PeerHealth {
 public:
  void MarkResponsive(const NodeId& node_id) { probe_times_.erase(node_id); }
  void MarkSuspect(const NodeId& node_id, MonotonicTime now);
  bool IsSuspect(const NodeId& node_id) const {
    return probe_times_.contains(node_id);
  }

  // Returns true, at a limited rate, if `node_id` is suspect. The caller then
  // sends it a call that nothing waits for.
  bool TakeProbe(const NodeId& node_id, MonotonicTime now);

  // Returns `node_ids` rotated by `rotation`, with the suspects last.
  std::vector<NodeId> Rank(std::vector<NodeId> node_ids,
                           uint64_t rotation) const;

 private:
  std::map<NodeId, MonotonicTime> probe_times_;  // When each may be probed.
};

}  // namespace sivf::replication
