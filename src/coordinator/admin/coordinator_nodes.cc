// The Coordinator's method that drains and removes nodes. It only records the
// intent; the controller moves the segments and log replicas.

#include <string_view>
#include <utility>

#include "cluster/catalog.h"
#include "coordinator/admin/node_assignments.h"
#include "coordinator/coordinator.h"
#include "coordinator/request_checks.h"

namespace sivf {
namespace {

// Only live nodes can take over from a live one. A node that is down serves
// nothing already, so other absences must not prevent its repair.
absl::Status CheckRemainingNodes(const ClusterView& view, const NodeId& node_id,
                                 const CollectionList& collections) {
  const auto drained = view.members.find(node_id);
  if (drained == view.members.end()) return absl::OkStatus();
  const bool is_live = drained->second.is_live;
  size_t worker_count = 0;
  size_t log_host_count = 0;
  for (const auto& [member_id, member] : view.members) {
    if (member_id == node_id || (is_live && !member.is_live)) continue;
    worker_count += member.AcceptsSegments() ? 1 : 0;
    log_host_count += member.AcceptsLogs() ? 1 : 0;
  }
  const std::string_view condition = is_live ? "live and active" : "active";
  if (drained->second.AcceptsLogs() && log_host_count < kLogReplicaCount) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "without node %s, %d log hosts are %s, expected at least %d; add a "
        "node first",
        node_id, log_host_count, condition, kLogReplicaCount));
  }
  for (const auto& collection : collections) {
    const size_t replication_factor = collection->GetLatestSnapshot()
                                          .manifest->settings()
                                          .replication_factor();
    if (drained->second.AcceptsSegments() &&
        worker_count < replication_factor) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "without node %s, %d workers are %s, expected at least the "
          "replication_factor %d of collection %s; add a node first",
          node_id, worker_count, condition, replication_factor,
          collection->GetName()));
    }
  }
  return absl::OkStatus();
}

// An activation voids the count, and the check of the remaining nodes.
absl::Status CheckStillDraining(const ClusterView& view,
                                const NodeId& node_id) {
  const auto member = view.members.find(node_id);
  if (member != view.members.end() &&
      member->second.state != proto::NodeIntent::ACTIVE) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      absl::StrFormat("node %s was activated during this request", node_id));
}

absl::Status MakeUnknownNodeError(const NodeId& node_id) {
  return absl::NotFoundError(
      absl::StrFormat("the cluster has no node '%s'", node_id));
}

// Activates the node again if a replication_factor has increased since its
// drain was checked in `checked_view`. The fence rejects the increases that
// counted the node and are still in transit. All errors are Unavailable, since
// the drain was stored.
Task<absl::Status> ConfirmDrain(EventLoop& loop, Catalog& catalog,
                                const CollectionRegistry& registry,
                                const ClusterView& checked_view,
                                proto::NodeIntent intent,
                                MonotonicTime deadline) {
  absl::Status status =
      co_await FenceCollections(loop, CopyCollections(registry), deadline);
  const absl::Status refusal = CheckRemainingNodes(
      checked_view, intent.node_id(), CopyCollections(registry));
  if (!refusal.ok()) {
    intent.set_state(proto::NodeIntent::ACTIVE);
    status = co_await catalog.SetIntent(intent, deadline);
    status.Update(refusal);
  }
  co_return status.ok() ? status : absl::UnavailableError(status.message());
}

}  // namespace

// The handle of a node session has a random collection_id, and its index is the
// version that follows the node's present state.
Service::Result<std::string> Coordinator::OpenNodeSession(NodeId node_id) {
  SIVF_CO_RETURN_IF_ERROR(
      co_await registry_.RefreshCatalog(GetRequestDeadline()));
  if (!directory_.GetView()->members.contains(node_id)) {
    co_return MakeUnknownNodeError(node_id);
  }
  const EntryHandle session{
      context_.loop.GenerateRandomBits(),
      directory_.GetCatalog().GetIntentVersion(node_id) + 1};
  co_return session.Format();
}

Service::Result<NodeAssignments> Coordinator::SetNodeState(
    proto::NodeIntent intent) {
  if (!intent.session_id().empty()) {
    const auto session = EntryHandle::Parse(intent.session_id());
    if (!session.has_value()) {
      co_return absl::InvalidArgumentError(
          "session_id is malformed, expected a result of POST "
          "/v1/cluster/node_sessions");
    }
    intent.set_version(session->index - 1);
  }
  const MonotonicTime deadline = GetRequestDeadline();
  SIVF_CO_RETURN_IF_ERROR(co_await registry_.RefreshCatalog(deadline));
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  const auto member = view->members.find(intent.node_id());
  if (member == view->members.end()) {
    co_return MakeUnknownNodeError(intent.node_id());
  }
  Catalog& catalog = directory_.GetCatalog();
  if (intent.state() == proto::NodeIntent::ACTIVE) {
    SIVF_CO_RETURN_IF_ERROR(co_await catalog.SetIntent(intent, deadline));
    co_return CountAssignments(CopyCollections(registry_), intent);
  }
  // An absent node may itself be what the confirmation waits for.
  if (member->second.is_live) {
    SIVF_CO_RETURN_IF_ERROR(co_await catalog.ConfirmCompleteness(deadline));
  }
  // The state precedes the count, which is final only for a draining node.
  const bool starts_drain = member->second.state == proto::NodeIntent::ACTIVE;
  if (starts_drain) {
    SIVF_CO_RETURN_IF_ERROR(co_await RefreshSnapshots(
        context_.loop, CopyCollections(registry_), deadline));
    proto::NodeIntent drain = intent;
    drain.set_state(proto::NodeIntent::DRAINING);
    ClusterView checked_view;
    SIVF_CO_RETURN_IF_ERROR(co_await catalog.SetIntent(
        drain, deadline, [&](const ClusterView& current_view) {
          checked_view.members = current_view.members;
          return CheckRemainingNodes(current_view, member->first,
                                     CopyCollections(registry_));
        }));
    SIVF_CO_RETURN_IF_ERROR(co_await ConfirmDrain(
        context_.loop, catalog, registry_, checked_view, drain, deadline));
  }
  SIVF_CO_ASSIGN_OR_RETURN(NodeAssignments assignments,
                           co_await CountRemainingAssignments(
                               context_, directory_, CopyCollections(registry_),
                               std::move(intent), deadline));
  if (assignments.segment_count + assignments.log_count > 0) {
    assignments.intent.set_state(proto::NodeIntent::DRAINING);
  } else {
    SIVF_CO_RETURN_IF_ERROR(
        co_await catalog.RemoveDrainingVoter(member->first, deadline));
  }
  const absl::Status status = co_await catalog.SetIntent(
      assignments.intent, deadline, [&](const ClusterView& current_view) {
        SIVF_RETURN_IF_ERROR(CheckStillDraining(current_view, member->first));
        // This request has already stored DRAINING once.
        return starts_drain &&
                       assignments.intent.state() == proto::NodeIntent::DRAINING
                   ? absl::UnavailableError(absl::StrFormat(
                         "node %s was removed during this request",
                         member->first))
                   : absl::OkStatus();
      });
  // A 4xx status promises that nothing was applied.
  if (starts_drain && absl::IsInvalidArgument(status)) {
    co_return absl::UnavailableError(status.message());
  }
  SIVF_CO_RETURN_IF_ERROR(status);
  co_return assignments;
}

}  // namespace sivf
