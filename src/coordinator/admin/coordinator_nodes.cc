// The Coordinator's method that drains and removes nodes. It only records the
// intent; the controller moves the segments and log replicas.

#include <algorithm>
#include <utility>
#include <vector>

#include "coordinator/coordinator.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

absl::Status CheckRemainingNodes(const ClusterView& view, const NodeId& node_id,
                                 const Collection& collection) {
  size_t worker_count = 0;
  size_t log_host_count = 0;
  for (const auto& [member_id, member] : view.members) {
    if (member_id == node_id) continue;
    worker_count += member.AcceptsSegments() ? 1 : 0;
    log_host_count += member.AcceptsLogs() ? 1 : 0;
  }
  const size_t replication_factor =
      collection.GetLatestSnapshot().manifest->settings().replication_factor();
  if (worker_count >= replication_factor &&
      log_host_count >= kLogReplicaCount) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "without node %s, %d workers and %d log hosts are active, expected at "
      "least %d and %d for collection %s; add a node first",
      node_id, worker_count, log_host_count, replication_factor,
      kLogReplicaCount, collection.GetName()));
}

void AddAssignments(const Collection& collection,
                    NodeAssignments& assignments) {
  const NodeId& node_id = assignments.intent.node_id();
  assignments.segment_count +=
      std::ranges::count_if(collection.GetLatestSnapshot().manifest->segments(),
                            [&](const proto::SegmentInfo& segment) {
                              return IsHolder(segment, node_id);
                            });
  assignments.log_count += std::ranges::count(
      collection.GetLog().GetStatus().replica_node_ids, node_id);
}

}  // namespace

Service::Result<NodeAssignments> Coordinator::SetNodeState(
    proto::NodeIntent intent) {
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  const auto member = view->members.find(intent.node_id());
  if (member == view->members.end()) {
    co_return absl::NotFoundError(
        absl::StrFormat("the cluster has no node '%s'", intent.node_id()));
  }
  NodeAssignments assignments{.intent = std::move(intent)};
  // A copy, because the registry may change during a suspension.
  const auto collections = registry_.GetCollections();
  for (const auto& [id, collection] : collections) {
    if (assignments.intent.state() != proto::NodeIntent::ACTIVE) {
      SIVF_CO_RETURN_IF_ERROR(
          (co_await collection->GetFreshSnapshot(deadline)).status());
      SIVF_CO_RETURN_IF_ERROR(
          CheckRemainingNodes(*view, member->first, *collection));
    }
    AddAssignments(*collection, assignments);
  }
  if (assignments.intent.state() == proto::NodeIntent::REMOVED &&
      assignments.segment_count + assignments.log_count > 0) {
    assignments.intent.set_state(proto::NodeIntent::DRAINING);
  }
  SIVF_CO_RETURN_IF_ERROR(
      co_await directory_.GetCatalog().SetIntent(assignments.intent, deadline));
  co_return assignments;
}

}  // namespace sivf
