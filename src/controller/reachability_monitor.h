#pragma once

#include <functional>
#include <map>

#include "base/task.h"
#include "cluster/cluster_directory.h"

namespace sivf {

// Detects the partitions that leases do not, because both sides still reach the
// store. While this node is the controller, it pings every node that has a
// lease. It resigns if most of them do not respond. Use it on the event loop.
// See journal/job-stalls.md.
class ReachabilityMonitor {
 public:
  // Calls `on_change` after each change of IsUnreachable.
  ReachabilityMonitor(const NodeContext& node, ClusterDirectory& directory,
                      std::function<void()> on_change);

  // Returns whether the last few pings of the node have failed.
  bool IsUnreachable(const NodeId& node_id) const;

 private:
  bool ShouldPing(const NodeId& node_id) const;
  void StartMissingPings();
  Task<> PingRepeatedly(NodeId node_id);
  void SetFailureCount(const NodeId& node_id, int failure_count);
  bool IsInMinority() const;
  Task<> ResignTemporarily();

  const NodeContext node_;
  ClusterDirectory& directory_;
  const std::function<void()> on_change_;
  // The consecutive failed pings of each node that PingRepeatedly runs for.
  std::map<NodeId, int> failure_counts_;
  bool has_resigned_ = false;
};

}  // namespace sivf
