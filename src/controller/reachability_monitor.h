#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "controller/worker_routes.h"

namespace sivf {

// Detects the failures that leases do not: a partition whose sides both reach
// the store, and a stalled disk. While this node is the controller, it pings
// every node that has a lease. It resigns if most of them do not respond
// directly, or if its own disk stalls. Use it on the event loop. See
// journal/job-stalls.md and journal/stalled-disks.md.
class ReachabilityMonitor {
 public:
  // Calls `on_change` after each change of IsUnreachable or IsStalled.
  ReachabilityMonitor(const NodeContext& node, ClusterDirectory& directory,
                      const WorkerRoutes& routes,
                      std::function<void()> on_change);

  // Returns whether the last few pings of the node have failed.
  bool IsUnreachable(const NodeId& node_id) const;

  // Returns whether the node reports a stalled disk while most nodes do not.
  // Otherwise the load is the likely cause, and waiting is the only progress.
  bool IsStalled(const NodeId& node_id) const;

  // Returns whether the node is unreachable, or reachable only through a relay.
  bool LacksDirectLink(const NodeId& node_id) const;

 private:
  bool ShouldPing(const NodeId& node_id) const;
  void StartMissingPings();
  Task<> PingRepeatedly(NodeId node_id);
  void SetFailureCount(const NodeId& node_id, int failure_count);
  void SetStalled(const NodeId& node_id, bool is_stalled);
  bool IsInMinority() const;
  bool HasOtherCandidate() const;
  Task<> ResignTemporarily(const char* reason);

  const NodeContext node_;
  ClusterDirectory& directory_;
  const WorkerRoutes& routes_;
  const std::function<void()> on_change_;
  // The consecutive failed pings of each node that PingRepeatedly runs for.
  std::map<NodeId, int> failure_counts_;
  std::set<NodeId> stalled_node_ids_;
  bool has_resigned_ = false;
};

}  // namespace sivf
