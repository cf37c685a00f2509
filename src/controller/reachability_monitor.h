#pragma once

#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "controller/worker_routes.h"
#include "metadata/collection_registry.h"

namespace sivf {

// Detects the failures that leases do not: a partition whose sides both reach
// the store, a stalled disk, and a log that one node cannot follow. While this
// node is the controller, it pings every node that has a lease. It resigns if
// most of them do not respond directly, or if its own disk or one of its logs
// stalls. Use it on the event loop. See journal/job-stalls.md and
// journal/stalled-disks.md.
class ReachabilityMonitor {
 public:
  // Calls `on_change` after each change of IsUnreachable or IsStalled.
  ReachabilityMonitor(const NodeContext& node, ClusterDirectory& directory,
                      const CollectionRegistry& registry,
                      const WorkerRoutes& routes,
                      std::function<void()> on_change);

  // Returns whether the last few pings of the node have failed.
  bool IsUnreachable(const NodeId& node_id) const;

  // Returns whether the node reports a stalled disk while most nodes do not.
  // Otherwise the load is the likely cause, and waiting is the only progress.
  bool IsStalled(const NodeId& node_id) const;

  // Returns since when the node has been known to apply none of the entries
  // that it lacks of the collection's log. Returns nullopt otherwise, and
  // unless most nodes follow that log; see IsStalled.
  std::optional<MonotonicTime> FindLogStallTime(CollectionId collection_id,
                                                const NodeId& node_id) const;

  // Returns a superset of the nodes for which FindLogStallTime returns a time.
  auto GetLaggingNodes() const { return std::views::keys(log_lags_); }

  // Returns whether the node is unreachable, or reachable only through a relay.
  bool LacksDirectLink(const NodeId& node_id) const;

 private:
  struct LogLag {
    LogIndex applied_index = 0;
    int ping_count = 0;  // Consecutive responses with that index.
    std::optional<MonotonicTime> stall_time;
  };
  using LogLags = std::map<CollectionId, LogLag>;

  bool ShouldPing(const NodeId& node_id) const;
  void StartMissingPings();
  Task<> PingRepeatedly(NodeId node_id);
  void SetFailureCount(const NodeId& node_id, int failure_count);
  void SetStalled(const NodeId& node_id, bool is_stalled);
  void UpdateLogLags(const NodeId& node_id, const proto::Ping& response);
  bool HasStalledLog(const NodeId& node_id) const;
  // Requires that this node has a stalled log.
  bool HasBetterCandidate() const;
  bool HasRunningWork() const;
  bool IsInMinority() const;
  bool HasOtherCandidate() const;
  Task<> ResignTemporarily(const char* reason);

  const NodeContext node_;
  ClusterDirectory& directory_;
  const CollectionRegistry& registry_;
  const WorkerRoutes& routes_;
  const std::function<void()> on_change_;
  // The consecutive failed pings of each node that PingRepeatedly runs for.
  std::map<NodeId, int> failure_counts_;
  std::set<NodeId> stalled_node_ids_;
  std::map<NodeId, LogLags> log_lags_;  // Of the nodes that have any.
  bool has_resigned_ = false;
};

}  // namespace sivf
