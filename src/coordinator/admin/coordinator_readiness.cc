// The Coordinator's methods that tell whether a node serves, and whether a
// machine may stop.

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "base/async.h"
#include "coordinator/admin/redundancy.h"
#include "coordinator/coordinator.h"
#include "coordinator/request_checks.h"
#include "log/node_ping.h"
#include "sivf/cluster.pb.h"

namespace sivf {
namespace {

constexpr Duration kQuorumReadTimeout = 3s;

// Exceeds the time for which the called node reads the logs.
constexpr Duration kCopyCheckTimeout = 4s;

// Succeeds if the called node may count as a holder of all its copies.
constexpr Method<proto::Ping, proto::Ping> kCheckCopies{{202}};

// The replacement of an earlier process is a loss of state until then.
absl::Status CheckInstanceIsStored(const Collection& collection) {
  if (collection.GetLog().GetStatus().is_instance_stored) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      "the log's leader has not yet recorded this process in etcd");
}

// Readiness needs no API key, so its messages must not reveal a name.
absl::Status AddCollectionId(const absl::Status& status,
                             const Collection& collection) {
  if (status.ok()) return status;
  return AddContext(status,
                    absl::StrFormat("collection %016x", collection.GetId()));
}

// Yields OK once this node has caught up with the log, or `collection` is gone.
Task<absl::Status> CheckLogIsReadable(std::shared_ptr<Collection> collection,
                                      MonotonicTime deadline) {
  const absl::Status status =
      (co_await collection->GetFreshSnapshot(deadline)).status();
  if (status.ok() || collection->IsClosed() ||
      collection->GetLatestSnapshot().manifest->is_dropped()) {
    co_return absl::OkStatus();
  }
  co_return AddCollectionId(
      absl::UnavailableError(absl::StrFormat(
          "this node cannot read its log: %s", GetMessage(status))),
      *collection);
}

absl::Status CheckLogIsWritable(const Collection& collection) {
  const LogStatus log = collection.GetLog().GetStatus();
  if (log.can_write && !log.is_disk_full &&
      log.is_quorum_writable.value_or(true)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      "disks of its log replicas are full or failing, so a stopped replica "
      "might not recover");
}

// A relay hides a cut link between two replicas, until the third one stops.
Task<absl::Status> CheckLinkToReplica(const NodeContext& context,
                                      NodeId node_id) {
  if (co_await replication::PingNode(context, node_id))
    co_return absl::OkStatus();
  co_return absl::UnavailableError(
      absl::StrFormat("node %s cannot reach %s, which shares a log with it",
                      context.node_id, node_id));
}

Task<absl::Status> RequestCopyCheck(const NodeContext& context,
                                    NodeId node_id) {
  co_return (co_await context.GetRpc().Call(
                 node_id, kCheckCopies, {},
                 context.loop.GetTime() + kCopyCheckTimeout))
      .status();
}

}  // namespace

absl::Status Coordinator::CheckReadiness() {
  const std::shared_ptr<const ClusterView> view = directory_.GetView();
  if (view == nullptr || !view->members.contains(context_.node_id)) {
    return MakeNoViewError();
  }
  SIVF_RETURN_IF_ERROR(directory_.GetCatalog().CheckAdmission());
  SIVF_RETURN_IF_ERROR(directory_.GetCatalog().CheckInitialCompleteness());
  if (!initial_collection_ids_) {
    const auto ids = std::views::keys(registry_.GetCollections());
    initial_collection_ids_.emplace(ids.begin(), ids.end());
  }
  for (const auto& [id, collection] : registry_.GetCollections()) {
    if (IsBeingCreated(*collection)) continue;
    absl::Status status = CheckCollectionReadiness(*collection);
    // Later, an outage of etcd just after a creation would fail all nodes.
    if (!has_been_ready_) status.Update(CheckInstanceIsStored(*collection));
    SIVF_RETURN_IF_ERROR(AddCollectionId(status, *collection));
  }
  SIVF_RETURN_IF_ERROR(check_local_etcd_());
  SIVF_RETURN_IF_ERROR(address_check_.GetStatus());
  has_been_ready_ = true;
  return absl::OkStatus();
}

Task<absl::Status> Coordinator::CheckRestartSafety() {
  SIVF_CO_RETURN_IF_ERROR(CheckLocalCopies());
  co_return co_await JoinClusterCheck();
}

absl::Status Coordinator::CheckLocalCopies() {
  SIVF_RETURN_IF_ERROR(CheckReadiness());
  for (const auto& [id, collection] : registry_.GetCollections()) {
    absl::Status status = CheckLogIsWritable(*collection);
    status.Update(CheckCollectionReadiness(*collection));
    status.Update(check_parts_(id));
    SIVF_RETURN_IF_ERROR(AddCollectionId(status, *collection));
  }
  return absl::OkStatus();
}

Task<absl::Status> Coordinator::ConfirmLocalCopies() {
  const MonotonicTime deadline = context_.loop.GetTime() + kQuorumReadTimeout;
  // A node that is cut off, or was paused, does not otherwise notice its lag.
  std::vector<Task<absl::Status>> reads;
  std::set<NodeId> replica_ids;
  for (const auto& [id, collection] : registry_.GetCollections()) {
    reads.push_back(CheckLogIsReadable(collection, deadline));
    const std::vector<NodeId> ids =
        collection->GetLog().GetStatus().replica_node_ids;
    if (std::ranges::count(ids, context_.node_id) > 0) {
      replica_ids.insert(ids.begin(), ids.end());
    }
  }
  replica_ids.erase(context_.node_id);
  for (const NodeId& node_id : replica_ids) {
    reads.push_back(CheckLinkToReplica(context_, node_id));
  }
  const std::vector<absl::Status> results =
      co_await WaitForAll(context_.loop, std::move(reads));
  for (const absl::Status& result : results) SIVF_CO_RETURN_IF_ERROR(result);
  for (const auto& [id, collection] : registry_.GetCollections()) {
    SIVF_CO_RETURN_IF_ERROR(
        AddCollectionId(CheckInstanceIsStored(*collection), *collection));
  }
  co_return CheckLocalCopies();
}

void Coordinator::ServeCopyChecks() {
  context_.GetRpc().Serve(
      kCheckCopies, [this](auto, MonotonicTime) { return AnswerCopyCheck(); });
}

Task<absl::StatusOr<proto::Ping>> Coordinator::AnswerCopyCheck() {
  SIVF_CO_RETURN_IF_ERROR(co_await ConfirmLocalCopies());
  co_return proto::Ping();
}

Task<absl::Status> Coordinator::JoinClusterCheck() {
  // A pending check may have begun before this call, so only its failure
  // counts.
  const uint64_t required_count =
      cluster_check_count_ + (is_checking_cluster_ ? 2 : 1);
  do {
    if (std::exchange(is_checking_cluster_, true)) {
      co_await cluster_checked_.WaitUntil(MonotonicTime::max());
    } else {
      cluster_status_ = co_await CheckCluster();
      is_checking_cluster_ = false;
      ++cluster_check_count_;
      cluster_checked_.NotifyAll();
    }
  } while (cluster_status_.ok() && cluster_check_count_ < required_count);
  co_return cluster_status_;
}

Task<absl::Status> Coordinator::CheckCluster() {
  std::vector<Task<absl::Status>> checks;
  checks.push_back(CheckEtcd());
  checks.push_back(ConfirmLocalCopies());
  const size_t local_count = checks.size();
  // A lease outlasts its node, and says nothing about the node's copies.
  std::vector<NodeId> peer_ids;
  for (const auto& [node_id, member] : directory_.GetView()->members) {
    if (!member.is_live || node_id == context_.node_id) continue;
    peer_ids.push_back(node_id);
    checks.push_back(RequestCopyCheck(context_, node_id));
  }
  const std::vector<absl::Status> results =
      co_await WaitForAll(context_.loop, std::move(checks));
  for (size_t i = 0; i < local_count; ++i) SIVF_CO_RETURN_IF_ERROR(results[i]);
  NodeStatuses nodes = {{context_.node_id, absl::OkStatus()}};
  for (size_t i = 0; i < peer_ids.size(); ++i) {
    nodes[peer_ids[i]] = results[local_count + i];
  }
  for (const auto& [id, collection] : registry_.GetCollections()) {
    SIVF_CO_RETURN_IF_ERROR(AddCollectionId(
        CheckRedundancy(*collection->GetLatestSnapshot().manifest,
                        collection->GetLog().GetStatus(), nodes),
        *collection));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> Coordinator::CheckEtcd() {
  // The read is linearizable, so its success proves a quorum for any key.
  const auto entry = co_await context_.store.ReadKey(
      "quorum_probe", context_.loop.GetTime() + kQuorumReadTimeout);
  if (!entry.ok()) {
    co_return absl::UnavailableError(
        absl::StrFormat("etcd has no reachable quorum, so a stopped node could "
                        "not start again: %s",
                        GetMessage(entry.status())));
  }
  if (!check_etcd_members_) co_return absl::OkStatus();
  co_return co_await check_etcd_members_();
}

bool Coordinator::IsBeingCreated(const Collection& collection) const {
  if (!initial_collection_ids_ ||
      initial_collection_ids_->contains(collection.GetId())) {
    return false;
  }
  const LogStatus log = collection.GetLog().GetStatus();
  return log.is_starting &&
         !(log.has_been_caught_up && collection.HasFencedEarlierProcess());
}

absl::Status Coordinator::CheckCollectionReadiness(
    const Collection& collection) const {
  const LogStatus log = collection.GetLog().GetStatus();
  // Without a writable quorum, no replica can be admitted, and all may be full.
  // They serve reads, so a load balancer must keep them.
  bool is_log_ready = log.is_caught_up;
  if (log.is_quorum_writable.has_value()) {
    is_log_ready = *log.is_quorum_writable
                       ? log.is_caught_up && !log.is_disk_full
                       : log.is_caught_up || log.has_been_caught_up;
  }
  if (is_log_ready && collection.HasFencedEarlierProcess()) {
    return check_files_(collection.GetId());
  }
  return absl::UnavailableError(log.waiting_reason.empty()
                                    ? "catching up with the log"
                                    : log.waiting_reason);
}

}  // namespace sivf
