#include "log/forced_recovery.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "base/logging.h"
#include "log/epoch_store.h"

namespace sivf::replication {
namespace {

// Covers applying the log and serializing the state.
constexpr Duration kForceTimeout = 30s;

// An unreachable node may have applied entries that the recovery discards. The
// new history starts at a far higher index, so such a node restores a
// checkpoint and does not continue from its own state.
LogIndex GetForcedIndex(Epoch epoch, LogIndex last_index) {
  return std::max(epoch * kForcedRecoveryIndexGap,
                  last_index + kForcedRecoveryIndexGap);
}

// Returns the node with the most recent log; of equal ones, a replica.
const StatusMap::value_type& FindMostRecent(
    const StatusMap& statuses, const Configuration& configuration) {
  return *std::ranges::max_element(statuses, {}, [&](const auto& status) {
    return std::pair(Position::FromProto(status.second.last()),
                     IsMember(configuration, status.first));
  });
}

bool CanRecoverSafely(const Replica& replica, const StatusMap& statuses,
                      const Configuration& configuration) {
  return HasElectionQuorum(configuration, statuses) &&
         std::ranges::any_of(statuses, [&](const auto& status) {
           return IsMember(configuration, status.first) &&
                  Position::FromProto(status.second.last()) >=
                      GetPosition(replica.GetCommittedConfiguration());
         });
}

}  // namespace

Result<std::optional<LogIndex>> RequestForcedRecovery(
    LogContext& context, std::vector<NodeId> live_node_ids,
    std::vector<NodeId> spare_node_ids) {
  SIVF_CO_RETURN_IF_ERROR(AddContext(
      (co_await ReadStoredEpoch(context)).status(), "cannot read etcd"));
  std::ranges::copy(GetMembers(context.replica.GetConfiguration()),
                    std::back_inserter(live_node_ids));
  const StatusMap statuses = co_await context.CollectStatuses(
      live_node_ids, kGetStatus, proto::LogStatusRequest(),
      [](const StatusMap& /*statuses*/) { return false; });
  if (statuses.empty()) co_return context.MakeWaitError("any node");
  const NodeId leader_node_id =
      FindMostRecent(statuses, context.replica.GetConfiguration()).first;
  const Configuration configuration =
      statuses.at(leader_node_id).configuration();
  if (CanRecoverSafely(context.replica, statuses, configuration)) {
    co_return std::nullopt;
  }

  proto::LogForceRequest request;
  const auto add_replicas = [&](const std::vector<NodeId>& node_ids,
                                bool must_be_reachable) {
    for (const NodeId& node_id : node_ids) {
      if (request.replica_node_ids_size() < int{kLogReplicaCount} &&
          (statuses.contains(node_id) || !must_be_reachable) &&
          !absl::c_linear_search(request.replica_node_ids(), node_id)) {
        request.add_replica_node_ids(node_id);
      }
    }
  };
  request.add_replica_node_ids(leader_node_id);
  add_replicas(GetMembers(configuration), /*must_be_reachable=*/true);
  add_replicas(spare_node_ids, /*must_be_reachable=*/true);
  if (request.replica_node_ids_size() == 1) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "only %s can be a replica of log %d, but a write needs two; start "
        "another node",
        leader_node_id, context.collection_id));
  }
  add_replicas(GetMembers(configuration), /*must_be_reachable=*/false);
  for (const auto& [node_id, status] : statuses) {
    request.set_highest_promised_epoch(
        std::max(request.highest_promised_epoch(), status.promised_epoch()));
    if (absl::c_linear_search(request.replica_node_ids(), node_id)) {
      Instance& instance = *request.add_instances();
      instance.set_node_id(node_id);
      instance.set_instance_id(status.instance_id());
    }
  }
  SIVF_CO_RETURN_IF_ERROR(
      (co_await context.Call(leader_node_id, kForceLeadership, request,
                             kForceTimeout))
          .status());
  co_return statuses.at(leader_node_id).last().index();
}

Task<absl::Status> ForceLeadership(LogContext& context, Applier& applier,
                                   proto::LogForceRequest request) {
  Replica& replica = context.replica;
  SIVF_CO_ASSIGN_OR_RETURN(const StoredEpoch stored,
                           co_await ReadStoredEpoch(context));
  const Epoch epoch =
      1 + std::max({stored.record.epoch(), replica.GetPromisedEpoch(),
                    request.highest_promised_epoch()});
  SIVF_CO_RETURN_IF_ERROR(co_await WriteStoredEpoch(context, stored, epoch));
  const LogIndex last_index = replica.GetLog().GetLastIndex();
  replica.ObserveEpoch(epoch);
  replica.AdvanceStableIndex(last_index);
  context.changed.NotifyAll();
  SIVF_CO_RETURN_IF_ERROR(co_await applier.WaitUntilApplied(
      last_index, context.GetTime() + kForceTimeout));

  SIVF_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                           co_await applier.CaptureCheckpoint());
  Configuration configuration;
  *configuration.mutable_position() =
      Position{epoch, GetForcedIndex(epoch, last_index)}.ToProto();
  configuration.set_leader_node_id(context.node.node_id);
  *configuration.mutable_replica_node_ids() = request.replica_node_ids();
  *configuration.mutable_instances() = request.instances();
  *checkpoint.header.mutable_position() = configuration.position();
  *checkpoint.header.mutable_configuration() = configuration;
  SIVF_CO_ASSIGN_OR_RETURN(
      ParsedCheckpoint parsed,
      co_await applier.ParseCheckpoint(std::move(checkpoint)));
  if (replica.GetPromisedEpoch() != epoch) {
    co_return absl::AbortedError(absl::StrFormat(
        "epoch %d has superseded epoch %d", replica.GetPromisedEpoch(), epoch));
  }
  SIVF_CO_RETURN_IF_ERROR(applier.InstallCheckpoint(std::move(parsed)));
  LogWarning("log %d: forced recovery discards all entries after index %d",
             context.collection_id, last_index);
  replica.BecomeLeader(std::move(configuration));
  co_return absl::OkStatus();
}

}  // namespace sivf::replication
