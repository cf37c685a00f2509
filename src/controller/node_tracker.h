#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "cluster/cluster_directory.h"
#include "controller/policy/placement.h"
#include "controller/reachability_monitor.h"

namespace sivf {

// What this node has observed of the others: who is live, who has been absent
// for long, and whose tasks failed recently. Use it on the event loop.
class NodeTracker {
 public:
  NodeTracker(const NodeContext& node, ClusterDirectory& directory,
              const CollectionRegistry& registry, const WorkerRoutes& routes,
              Duration repair_delay);

  // Shares the observations of `cluster_tracker`, which must outlive it. A node
  // that cannot follow the log of `collection_id` is absent only in this
  // tracker.
  NodeTracker(const NodeTracker& cluster_tracker, CollectionId collection_id);

  NodeTracker(const NodeTracker&) = delete;
  NodeTracker& operator=(const NodeTracker&) = delete;

  // Returns whether the node has a lease, responds to pings and has no stalled
  // disk or log. Any other node is absent.
  bool IsLive(const NodeId& node_id) const;

  // Requires that `node_id` is a member.
  bool IsRemoved(const NodeId& node_id) const;

  // Returns the nodes that have been absent for at least `min_duration`.
  NodeIds GetAbsentNodes(Duration min_duration) const;

  Duration GetRepairDelay() const { return repair_delay_; }
  NodeIds GetLostNodes() const { return GetAbsentNodes(repair_delay_); }

  // Returns the nodes that are draining or removed, whether live or not.
  NodeIds GetDrainingNodes() const;

  // These return live nodes in a random order, so that ties in placement favor
  // no node across collections. The last two omit draining nodes.
  NodeIds GetLiveNodes() const;
  NodeIds GetLiveWorkers() const;
  NodeIds GetLiveLogHosts() const;

  // Returns the number of workers that the layout is planned for. An absent one
  // counts until it is lost, so that a short absence moves no data.
  size_t CountExpectedWorkers() const;

  // These return the zones for segments and for log replicas.
  const ZoneMap& GetWorkerZones() const { return GetZones().workers; }
  const ZoneMap& GetLogZones() const { return GetZones().log_hosts; }

  // A dead node keeps its lease for seconds. Meanwhile, this steers tasks away.
  void RecordFailure(const NodeId& node_id);

  // Returns the live nodes among `node_ids` with a direct link and without a
  // recent failure. Appends other live ones, oldest failure first, to reach
  // `min_count`.
  NodeIds SelectResponsive(NodeIds node_ids, size_t min_count) const;

 private:
  struct Zones {
    ZoneMap workers;
    ZoneMap log_hosts;
  };

  struct Observations {
    std::map<NodeId, MonotonicTime> absence_start_times;
    std::map<NodeId, MonotonicTime> failure_times;
    std::optional<Zones> zones;  // Of the current view, on demand.
  };

  std::optional<MonotonicTime> FindLogStallTime(const NodeId& node_id) const;
  const Zones& GetZones() const;
  void UpdateAbsences();

  EventLoop& loop_;
  ClusterDirectory& directory_;
  const Duration repair_delay_;
  const std::shared_ptr<ReachabilityMonitor> reachability_;
  const std::shared_ptr<Observations> observations_;
  const std::optional<CollectionId> collection_id_;
};

}  // namespace sivf
