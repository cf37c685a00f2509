#include "log/follower.h"

#include <algorithm>
#include <utility>

#include "log/epoch_store.h"

namespace sivf::replication {
namespace {

// Shorter than the caller's timeout, so that a slow disk does not cause the
// entries to be sent again. A later heartbeat reports their sync.
constexpr Duration kMaxSyncWait = kCallTimeout / 2;

}  // namespace

Result<proto::LogAppendResponse> Follower::HandleAppend(
    proto::LogAppendRequest request) {
  Replica& replica = context_.replica;
  const Epoch epoch = request.epoch();
  if (epoch < replica.GetPromisedEpoch()) {
    co_return replica.MakeAppendResponse(/*is_accepted=*/false);
  }
  if (replica.IsLeader() && epoch == replica.GetPromisedEpoch()) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "epoch is %d, which the recipient itself leads", epoch));
  }
  const NodeId leader_node_id = request.leader_node_id();
  // The leader sends it until a call has succeeded.
  if (request.has_committed_configuration()) {
    SIVF_CO_RETURN_IF_ERROR(context_.LearnHistory(
        leader_node_id, {request.committed_configuration()}));
  }
  SIVF_CO_RETURN_IF_ERROR(context_.CheckBatch(leader_node_id, request.batch()));
  const LogIndex base_index = request.base_index();
  const LogIndex awaited_index = request.batch().entries().empty()
                                     ? 0
                                     : GetEndPosition(request.batch()).index;
  const MonotonicTime now = context_.GetTime();
  context_.replica_contact_time = now;
  context_.last_leader_node_id = leader_node_id;
  context_.is_quorum_writable = request.is_quorum_writable();
  if (request.should_campaign()) {
    context_.leader_expiry_time = now;
  } else if (request.has_quorum()) {
    context_.leader_expiry_time = now + kFailureTimeout;
  }
  const bool is_accepted = replica.HandleAppend(std::move(request));
  context_.replication_expiry_time =
      replica.GetMatchedIndex() >= base_index ? now + kFailureTimeout : now;
  context_.changed.NotifyAll();
  if (replica.NeedsRecoveryTarget() && !std::exchange(is_confirming_, true)) {
    context_.SpawnTask(ConfirmLeader(leader_node_id, epoch),
                       [this] { is_confirming_ = false; });
  }
  co_await context_.WaitUntil(now + kMaxSyncWait, [&] {
    return !is_accepted || replica.GetSyncedIndex() >= awaited_index ||
           !context_.storage_status.ok();
  });
  proto::LogAppendResponse response = replica.MakeAppendResponse(is_accepted);
  response.set_is_stopping(context_.is_stopping);
  response.set_storage_error(std::string(GetMessage(context_.storage_status)));
  response.set_pending_write_ms(
      static_cast<uint32_t>(context_.GetReportedWriteDuration() / 1ms));
  response.set_available_disk_bytes(context_.disk_space.available_bytes);
  response.set_disk_capacity_bytes(context_.disk_space.capacity_bytes);
  co_return response;
}

Result<proto::LogReplicaStatus> Follower::HandleVote(
    proto::LogVoteRequest request) {
  const Replica& replica = context_.replica;
  SIVF_CO_RETURN_IF_ERROR(context_.replica.HandleVote(request));
  const MonotonicTime start_time = context_.GetTime();
  context_.replica_contact_time = start_time;
  // This replica starts and supports no other election during a slow sync.
  context_.leader_expiry_time = start_time + kMaxVoteTimeout;
  last_vote_epoch_ = request.epoch();
  context_.changed.NotifyAll();
  const auto is_synced = [&] {
    return replica.GetSyncedState().promised_epoch() >= request.epoch();
  };
  co_await context_.WaitUntil(start_time + kMaxVoteTimeout, [&] {
    return is_synced() || !context_.storage_status.ok();
  });
  // A later vote may still be waiting for its own sync.
  if (last_vote_epoch_ == request.epoch()) {
    context_.leader_expiry_time = context_.GetTime() + kFailureTimeout;
  }
  if (!is_synced()) co_return context_.MakeWaitError("the sync of a vote");
  co_return context_.GetReplicaStatus();
}

Task<> Follower::ConfirmLeader(NodeId leader_node_id, Epoch epoch) {
  proto::LogStatusRequest request;
  const absl::StatusOr<proto::LogReplicaStatus> leader =
      co_await context_.Call(leader_node_id, kGetStatus, request);
  if (!leader.ok() || !leader->is_leader() ||
      leader->promised_epoch() != epoch) {
    co_return;
  }
  // Every quorum of voters includes one of the confirming replicas.
  const auto is_confirmed_by = [&](const StatusMap& statuses,
                                   bool needs_recovered_peers) {
    return HasQuorum(leader->configuration(), statuses, [&](const auto& peer) {
      return peer.first != context_.node.node_id && peer.second.is_complete() &&
             (peer.second.is_recovered() || !needs_recovered_peers) &&
             peer.second.promised_epoch() <= epoch;
    });
  };
  const auto is_confirmed_by_disks = [&](const StatusMap& statuses) {
    return is_confirmed_by(statuses, /*needs_recovered_peers=*/false);
  };
  const StatusMap statuses = co_await context_.CollectStatuses(
      GetMembers(leader->configuration()), kGetStatus, request,
      is_confirmed_by_disks);
  if (!is_confirmed_by(statuses, /*needs_recovered_peers=*/true)) {
    // A candidate claims its epoch in the store before it requests votes. So
    // the store also knows of a successor that two rolled-back disks have
    // forgotten.
    const absl::StatusOr<StoredEpoch> stored =
        co_await ReadStoredEpoch(context_);
    if (stored.ok() && stored->record.epoch() > epoch) co_return;
    const bool is_confirmed_by_store =
        stored.ok() && stored->record.epoch() == epoch &&
        stored->record.candidate_node_id() == leader_node_id;
    if (!is_confirmed_by_store && !is_confirmed_by_disks(statuses)) co_return;
  }
  if (context_.replica.NeedsRecoveryTarget()) {
    context_.replica.SetRecoveryTarget(Position::FromProto(leader->last()));
    context_.changed.NotifyAll();
  }
}

}  // namespace sivf::replication
