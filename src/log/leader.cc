#include "log/leader.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "absl/algorithm/container.h"
#include "absl/strings/ascii.h"
#include "base/logging.h"
#include "log/node_ping.h"

namespace sivf::replication {
namespace {

// Per peer, for batches and for heartbeats. Entries accumulate behind a full
// pipeline, so batches grow with the load.
constexpr size_t kMaxPendingCallCount = 4;

// A batch costs every node messages and wake-ups, and each replica a sync, so
// concurrent writes share one per interval. A sequential writer never waits.
// See journal/one-machine-throughput.md.
constexpr Duration kGroupCommitInterval = 4ms;

// A new leader receives all writes of the outage at once. Every read waits
// until a commit has reached its node, so this backlog is committed in small
// steps.
constexpr Duration kBacklogDuration = 1s;
constexpr size_t kBacklogBytesPerInterval = size_t{24} << 10;

// How often the leader checks that the store has neither regressed nor recorded
// a later candidate.
constexpr Duration kPublishInterval = 2s;
constexpr Duration kWitnessRetryDelay = 250ms;

constexpr Duration kReplacementTimeout = 3s;

// No change of the configuration relies on a replica whose write has this
// delay.
constexpr Duration kSlowWriteDelay = 1s;

// How long a leader receives no status request before it has its peers ping it.
constexpr Duration kReachabilityCheckInterval = 2s;

// Bounds the outages that resignations cause while no other replica can win.
constexpr Duration kMinResignationInterval = 30s;

// Keeps `failure_time` at the start of the present run of failures.
void UpdateFailureTime(bool has_failed, MonotonicTime now,
                       MonotonicTime& failure_time) {
  failure_time =
      has_failed ? std::min(failure_time, now) : MonotonicTime::max();
}

}  // namespace

std::shared_ptr<Leader> Leader::Start(LogContext& context) {
  auto leader = std::make_shared<Leader>(context);
  context.SpawnTask(leader->Run(), [leader] {});
  context.SpawnTask(leader->PublishEpoch(), [leader] {});
  context.SpawnTask(leader->ResignWhenUnreachable(), [leader] {});
  return leader;
}

Leader::Leader(LogContext& context)
    : context_(context),
      replica_(context.replica),
      epoch_(replica_.GetPromisedEpoch()),
      start_time_(context.GetTime()),
      released_index_(replica_.GetLog().GetLastIndex()),
      fence_index_(replica_.GetLog().GetLastIndex()) {}

bool Leader::IsActive() const {
  return !context_.is_dropped && replica_.IsLeader() &&
         replica_.GetPromisedEpoch() == epoch_;
}

absl::StatusOr<proto::LogProposeResponse> Leader::HandlePropose(
    proto::LogProposeRequest request, const StateMachine& state_machine) {
  ProposerState& proposer = proposers_[request.proposer_id()];
  // A successor needs a log that no longer grows, and the store for its
  // election.
  const bool is_handing_over = NeedsSuccessor() && is_store_available_;
  if (request.epoch() != epoch_ || is_handing_over ||
      request.request_number() < proposer.request_number) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s no longer accepts request %d of epoch %d", context_.node.node_id,
        request.request_number(), request.epoch()));
  }
  if (request.request_number() == proposer.request_number) {
    return proposer.response;
  }
  proposer.request_number = request.request_number();
  proposer.response.Clear();
  proposer.response.set_refusal(FindRefusal(request));
  if (proposer.response.refusal().empty()) {
    RemoveRefusedProposals(
        replica_.GetConfiguration(),
        std::bind_front(&Leader::ObserveDisk, this),
        replica_.GetLog().GetByteCountAfter(replica_.GetCommitIndex()), request,
        proposer.response);
    for (proto::LogEntry& entry : *request.mutable_entries()) {
      const bool is_fence = state_machine.IsReplacementFence(entry.payload());
      replica_.AppendProposal(std::move(entry));
      if (is_fence) {
        fence_index_ = replica_.GetLog().GetLastIndex();
        replacement_.reset();
      }
    }
    context_.changed.NotifyAll();
  }
  proposer.response.set_last_index(replica_.GetLog().GetLastIndex());
  return proposer.response;
}

absl::Status Leader::HandleReplace(const proto::LogReplaceRequest& request) {
  if (request.approval_index() < fence_index_) {
    return absl::AbortedError(
        absl::StrFormat("approval_index is %d, expected at least %d",
                        request.approval_index(), fence_index_));
  }
  if (replacement_ &&
      replacement_->request.new_node_id() != request.new_node_id()) {
    return absl::UnavailableError(
        absl::StrFormat("the replacement of %s by %s is in progress",
                        replacement_->request.old_node_id(),
                        replacement_->request.new_node_id()));
  }
  replacement_ = {request, context_.GetTime() + kReplacementTimeout};
  context_.changed.NotifyAll();
  return absl::OkStatus();
}

Task<> Leader::Run() {
  LogInfo("log %d: %s leads epoch %d", context_.collection_id,
          context_.node.node_id, epoch_);
  while (IsActive()) {
    UpdateFailureTime(!context_.storage_status.ok(), context_.GetTime(),
                      storage_failure_time_);
    UpdatePeers();
    context_.is_quorum_writable =
        IsQuorumWritable(replica_.GetConfiguration(),
                         std::bind_front(&Leader::ObserveDisk, this));
    AdvanceIndexes();
    AdvanceInstances();
    AdvanceReplacement();
    UpdatePeers();
    if (DoEntriesExceedQuorumSpace()) {
      LogWarning(
          "log %d: resigning, because too few replicas have space for "
          "the uncommitted entries",
          context_.collection_id);
      Abstain();
      break;
    }
    if (HasResponsiveQuorum()) {
      context_.leader_expiry_time = context_.GetTime() + 2 * kHeartbeatInterval;
    } else if (CanAllReplicasVote()) {
      // Only an election replaces instances without a quorum of the old ones.
      replica_.Resign();
      context_.changed.NotifyAll();
      break;
    } else {
      // This node may be the one that is cut off. The first peer to respond
      // must not then suspend the other, whose response is in transit.
      for (const auto& [node_id, peer] : peers_) {
        peer->failure_time =
            std::max(peer->failure_time,
                     context_.GetTime() - kExclusionDelay + kFailureTimeout);
      }
    }
    MonotonicTime wake_time =
        std::min({context_.GetTime() + kHeartbeatInterval, ReleaseEntries(),
                  witness_.GetWakeTime(context_.GetTime())});
    for (const auto& [node_id, peer] : peers_) {
      SendEntries(node_id, *peer);
      SendHeartbeat(node_id, *peer);
      wake_time = std::min(wake_time, peer->heartbeat_time);
    }
    co_await context_.changed.WaitUntil(wake_time);
  }
}

Task<> Leader::PublishEpoch() {
  absl::StatusOr<StoredEpoch> stored;
  while (IsActive()) {
    // A commit waits for a witness, whose write detects an outdated `stored`.
    if (!stored.ok() || !witness_.IsWriteDue()) {
      stored = co_await ReadStoredEpoch(context_, ReadMode::kReadIndex);
      if (!IsActive()) break;
      is_store_available_ = stored.ok();
    }
    const Position position = GetPosition(replica_.GetCommittedConfiguration());
    if (stored.ok() && stored->record.epoch() > epoch_) {
      // The store would not confirm this epoch to a restarted replica.
      replica_.Resign();
      context_.changed.NotifyAll();
    } else if (stored.ok()) {
      stored = co_await UpdateRecord(*std::move(stored));
    }
    if (!stored.ok() && witness_.IsWriteDue()) {
      co_await SleepFor(context_.node.loop, kWitnessRetryDelay);
    }
    co_await context_.WaitUntil(context_.GetTime() + kPublishInterval, [&] {
      return witness_.IsWriteDue() ||
             GetPosition(replica_.GetCommittedConfiguration()) != position;
    });
  }
}

Result<StoredEpoch> Leader::UpdateRecord(StoredEpoch stored) {
  proto::LogEpochRecord& record = stored.record;
  const Configuration committed = replica_.GetCommittedConfiguration();
  const Position witness{epoch_, witness_.GetRequestedIndex()};
  const bool lacks_witness =
      witness.index > 0 && Position::FromProto(record.witness()) < witness;
  if (lacks_witness) *record.mutable_witness() = witness.ToProto();
  if (lacks_witness || record.epoch() < epoch_ ||
      GetPosition(record.committed_configuration()) < GetPosition(committed)) {
    SIVF_CO_ASSIGN_OR_RETURN(
        stored, co_await WriteStoredEpoch(context_, stored, epoch_, committed));
  }
  witness_.MarkStored(witness.index, context_.GetTime());
  context_.changed.NotifyAll();
  co_return stored;
}

// Behind a firewall, a leader receives no proposals, but its own calls still
// keep the other replicas from starting an election.
Task<> Leader::ResignWhenUnreachable() {
  while (IsActive()) {
    const MonotonicTime start_time = context_.GetTime();
    const auto should_resign = [&] {
      return IsActive() && context_.status_request_time < start_time &&
             start_time >=
                 context_.unreachable_time + kMinResignationInterval &&
             CanPeersElect();
    };
    co_await context_.WaitUntil(start_time + kReachabilityCheckInterval,
                                [this] { return !IsActive(); });
    if (!should_resign()) continue;
    std::vector<Task<absl::Status>> probes;
    probes.reserve(peers_.size());
    for (const auto& [node_id, peer] : peers_) {
      probes.push_back(CheckReachabilityFrom(context_.node, node_id));
    }
    const auto statuses =
        co_await WaitForAll(context_.node.loop, std::move(probes));
    if (std::ranges::any_of(statuses, &absl::Status::ok) || !should_resign()) {
      continue;
    }
    LogWarning("log %d: resigning, because no other replica can call %s",
               context_.collection_id, context_.node.node_id);
    Abstain();
  }
}

void Leader::Abstain() {
  context_.unreachable_time = context_.GetTime();
  replica_.Resign();
  context_.changed.NotifyAll();
}

void Leader::AdvanceIndexes() {
  const Configuration& configuration = replica_.GetConfiguration();
  const auto get_index = [&](const NodeId& node_id, LogIndex own_index,
                             LogIndex Peer::* field) -> LogIndex {
    if (!IsCounted(node_id)) return 0;
    return node_id == context_.node.node_id ? own_index
                                            : *peers_.at(node_id).*field;
  };
  const auto get_synced_index = [&](const NodeId& node_id) {
    return get_index(node_id,
                     replica_.IsRecovered() ? replica_.GetSyncedIndex() : 0,
                     &Peer::synced_index);
  };
  const auto get_commit_index = [&](const NodeId& node_id) {
    return get_index(node_id, replica_.GetCommitIndex(), &Peer::commit_index);
  };
  const LogIndex old_commit_index = replica_.GetCommitIndex();
  const LogIndex old_stable_index = replica_.GetStableIndex();
  const LogIndex old_requested_index = witness_.GetRequestedIndex();
  const LogIndex quorum_index = GetQuorumIndex(configuration, get_synced_index);
  // An entry of an earlier epoch may still be overwritten.
  if (replica_.GetLog().Contains({epoch_, quorum_index}) &&
      context_.HasLease()) {
    replica_.AdvanceCommitIndex(witness_.Update(
        quorum_index, GetLowestIndex(configuration, get_synced_index),
        context_.GetTime()));
  }
  replica_.AdvanceStableIndex(
      GetQuorumIndex(replica_.GetConfiguration(), get_commit_index));
  if (replica_.GetCommitIndex() != old_commit_index ||
      replica_.GetStableIndex() != old_stable_index ||
      witness_.GetRequestedIndex() != old_requested_index) {
    context_.changed.NotifyAll();
  }
}

void Leader::AdvanceInstances() {
  const Configuration& configuration = replica_.GetConfiguration();
  if (configuration.position().index() > replica_.GetCommitIndex()) return;
  const auto observe = std::bind_front(&Leader::ObserveReplica, this);
  std::optional<Configuration> next =
      FindInitialInstances(configuration, observe);
  if (!next) {
    const auto change = FindInstanceChange(configuration, observe);
    if (!change) return;
    LogInfo("log %d: replica %s is %s", context_.collection_id,
            change->node_id(),
            absl::AsciiStrToLower(Instance::State_Name(change->state())));
    FindOrAddInstance(next.emplace(configuration), change->node_id()) = *change;
  }
  replica_.AppendConfiguration(*std::move(next));
  context_.changed.NotifyAll();
}

void Leader::AdvanceReplacement() {
  Configuration configuration = replica_.GetConfiguration();
  if (replacement_ &&
      (context_.GetTime() >= replacement_->expiry_time ||
       !IsMember(configuration, replacement_->request.old_node_id()) ||
       IsMember(configuration, replacement_->request.new_node_id()))) {
    replacement_.reset();
  }
  if (configuration.position().index() > replica_.GetCommitIndex()) return;
  if (IsJoint(configuration)) {
    if (IsLeaving()) return;
    configuration.mutable_replica_node_ids()->Swap(
        configuration.mutable_next_replica_node_ids());
    configuration.clear_next_replica_node_ids();
    auto& instances = *configuration.mutable_instances();
    instances.erase(std::ranges::remove_if(
                        instances,
                        [&](const Instance& instance) {
                          return !IsMember(configuration, instance.node_id());
                        })
                        .begin(),
                    instances.end());
  } else {
    if (!replacement_) return;
    const proto::LogReplaceRequest& request = replacement_->request;
    if (!IsResponsive(request.new_node_id()) ||
        peers_.at(request.new_node_id())->synced_index <
            configuration.position().index()) {
      return;
    }
    for (const NodeId& node_id : configuration.replica_node_ids()) {
      configuration.add_next_replica_node_ids(
          node_id == request.old_node_id() ? request.new_node_id() : node_id);
    }
    if (!configuration.instances().empty()) {
      AdmitInstance(
          configuration, request.new_node_id(),
          peers_.at(request.new_node_id())->last_response.instance_id());
    }
    // The new replica counts, so the remaining pair may cease to hold all.
    if (const NodeId node_id = GetExcludedNodeId(configuration);
        !node_id.empty()) {
      FindOrAddInstance(configuration, node_id).set_state(Instance::SUSPENDED);
    }
  }
  replica_.AppendConfiguration(std::move(configuration));
  context_.changed.NotifyAll();
}

void Leader::UpdatePeers() {
  std::vector<NodeId> node_ids = GetMembers(replica_.GetConfiguration());
  if (replacement_) node_ids.push_back(replacement_->request.new_node_id());
  std::erase(node_ids, context_.node.node_id);
  std::erase_if(peers_, [&](const auto& peer) {
    return !absl::c_linear_search(node_ids, peer.first);
  });
  for (const NodeId& node_id : node_ids) {
    if (peers_.contains(node_id)) continue;
    peers_[node_id] =
        std::make_shared<Peer>(Peer{.response_time = context_.GetTime()});
  }
}

// A replica that cannot write can neither commit nor vote. Unless it is
// excluded, the other two cannot recover from a restart of one of them.
ReplicaObservation Leader::ObserveReplica(const NodeId& node_id) const {
  if (node_id == context_.node.node_id) {
    // It cannot exclude itself while it leads, nor outlast another's exclusion.
    if (context_.is_stopping) return {};
  } else if (peers_.at(node_id)->last_response.is_stopping()) {
    return {.is_lost = true};
  }
  const MonotonicTime failure_time =
      node_id == context_.node.node_id
          ? storage_failure_time_
          : peers_.at(node_id)->storage_failure_time;
  // An exclusion would make the log depend on a disk that is full itself.
  if ((context_.GetTime() - kExclusionDelay >= failure_time ||
       GetWriteDelay(node_id) >= kHungWriteDelay) &&
      context_.is_quorum_writable.value_or(true)) {
    return {.is_lost = true};
  }
  if (failure_time != MonotonicTime::max() &&
      IsSuspended(replica_.GetConfiguration(), node_id)) {
    return {};
  }
  ReplicaObservation observed = ObserveProcess(node_id);
  observed.can_commit &= GetWriteDelay(node_id) < kSlowWriteDelay;
  return observed;
}

Duration Leader::GetWriteDelay(const NodeId& node_id) const {
  const Duration duration =
      node_id == context_.node.node_id
          ? context_.GetReportedWriteDuration()
          : 1ms * peers_.at(node_id)->last_response.pending_write_ms();
  return duration - (2 * context_.last_write_duration);
}

ReplicaObservation Leader::ObserveProcess(const NodeId& node_id) const {
  if (node_id == context_.node.node_id) {
    return {
        .instance_id = context_.node.instance_id,
        .can_commit = replica_.IsRecovered() && context_.storage_status.ok()};
  }
  const Peer& peer = *peers_.at(node_id);
  if (!IsResponsive(node_id)) {
    return {.is_lost =
                context_.GetTime() - kExclusionDelay >= peer.failure_time};
  }
  return {.instance_id = peer.instance_id,
          .can_commit = peer.last_response.is_recovered() &&
                        peer.last_response.storage_error().empty()};
}

ReplicaDisk Leader::ObserveDisk(const NodeId& node_id) const {
  if (node_id == context_.node.node_id) {
    return {true, !context_.storage_status.ok(), context_.disk_space};
  }
  if (!IsResponsive(node_id)) return {};
  const proto::LogAppendResponse& response = peers_.at(node_id)->last_response;
  return {true,
          !response.storage_error().empty(),
          {response.available_disk_bytes(), response.disk_capacity_bytes()}};
}

bool Leader::IsCounted(const NodeId& node_id) const {
  const std::optional<uint64_t> instance_id =
      node_id == context_.node.node_id ? context_.node.instance_id
                                       : peers_.at(node_id)->instance_id;
  // A peer that has not responded has no index that could count.
  return !instance_id || replication::IsCounted(replica_.GetConfiguration(),
                                                node_id, *instance_id);
}

bool Leader::IsResponsive(const NodeId& node_id) const {
  const auto peer = peers_.find(node_id);
  if (peer == peers_.end()) return node_id == context_.node.node_id;
  return context_.GetTime() < peer->second->response_time + kFailureTimeout;
}

bool Leader::HasResponsiveQuorum() const {
  return HasQuorum(replica_.GetConfiguration(), [this](const NodeId& node_id) {
    return IsResponsive(node_id) && IsCounted(node_id);
  });
}

bool Leader::DoEntriesExceedQuorumSpace() const {
  // Smaller entries fit into `disk_reserve` whenever an election would.
  constexpr size_t kSmallEntriesPerBatch = 16;
  const size_t byte_count =
      replica_.GetLog().GetByteCountAfter(replica_.GetCommitIndex());
  return byte_count > context_.options.batch_bytes / kSmallEntriesPerBatch &&
         is_store_available_ &&
         HasQuorum(replica_.GetConfiguration(), [&](const NodeId& node_id) {
           const ReplicaDisk disk = ObserveDisk(node_id);
           return IsCounted(node_id) && disk.has_storage_error &&
                  disk.space.available_bytes < byte_count;
         });
}

bool Leader::CanAllReplicasVote() const {
  const Configuration& configuration = replica_.GetConfiguration();
  const NodeId excluded_node_id = GetExcludedNodeId(configuration);
  return std::ranges::all_of(
      GetMembers(configuration), [&](const NodeId& node_id) {
        const ReplicaObservation observed = ObserveReplica(node_id);
        if (excluded_node_id.empty()) return observed.instance_id.has_value();
        return observed.can_commit || node_id == excluded_node_id;
      });
}

bool Leader::CanPeersElect() const {
  const Configuration& configuration = replica_.GetConfiguration();
  return is_store_available_ &&
         HasQuorum(configuration, [this](const NodeId& node_id) {
           return peers_.contains(node_id) && IsCounted(node_id) &&
                  ObserveReplica(node_id).can_commit;
         });
}

bool Leader::IsLeaving() const {
  const Configuration& configuration = replica_.GetConfiguration();
  return IsJoint(configuration) &&
         !absl::c_linear_search(configuration.next_replica_node_ids(),
                                context_.node.node_id);
}

bool Leader::NeedsSuccessor() const {
  return IsLeaving() || (context_.is_stopping && CanPeersElect());
}

std::string Leader::FindRefusal(const proto::LogProposeRequest& request) const {
  std::string storage_error(GetMessage(context_.storage_status));
  const bool can_sync =
      HasQuorum(replica_.GetConfiguration(), [&](const NodeId& node_id) {
        if (node_id == context_.node.node_id) {
          return context_.storage_status.ok();
        }
        const auto& error = peers_.at(node_id)->last_response.storage_error();
        if (!error.empty()) storage_error = error;
        return error.empty() && IsResponsive(node_id);
      });
  if (!can_sync && !storage_error.empty()) {
    return "too few log replicas can write to their disks: " + storage_error;
  }
  size_t byte_count =
      replica_.GetLog().GetByteCountAfter(replica_.GetCommitIndex());
  for (const proto::LogEntry& entry : request.entries()) {
    byte_count += GetEntryByteCount(entry.payload());
  }
  if (byte_count <= context_.options.max_pending_bytes) return "";
  return absl::StrFormat(
      "the log would have %d uncommitted bytes, above the limit of %d",
      byte_count, context_.options.max_pending_bytes);
}

MonotonicTime Leader::ReleaseEntries() {
  const LogIndex last_index = replica_.GetLog().GetLastIndex();
  if (released_index_ == last_index) return MonotonicTime::max();
  if (context_.GetTime() < next_release_time_) return next_release_time_;
  if (context_.GetTime() < start_time_ + kBacklogDuration) {
    released_index_ = std::max(released_index_, replica_.GetCommitIndex());
    released_index_ +=
        replica_.GetLog()
            .GetRange(released_index_, last_index, kBacklogBytesPerInterval)
            .entries.size();
  } else {
    released_index_ = last_index;
  }
  if (last_index > replica_.GetCommitIndex() + 1) {
    next_release_time_ = context_.GetTime() + kGroupCommitInterval;
  }
  return released_index_ < last_index ? next_release_time_
                                      : MonotonicTime::max();
}

void Leader::SendEntries(const NodeId& node_id, Peer& peer) {
  const EntryLog& log = replica_.GetLog();
  if (peer.sent_index < log.GetBase().index) peer.is_probing = true;
  while (!peer.is_probing && peer.pending_batch_count < kMaxPendingCallCount &&
         peer.sent_index < released_index_) {
    const EntryRange range = log.GetRange(peer.sent_index, released_index_,
                                          context_.options.batch_bytes);
    peer.sent_index += range.entries.size();
    SendAppend(node_id, peer, range);
  }
}

void Leader::SendHeartbeat(const NodeId& node_id, Peer& peer) {
  // Outside a joint configuration, a replica infers the stable index itself.
  const bool has_news =
      peer.sent_commit_index < replica_.GetCommitIndex() ||
      (peer.sent_stable_index < replica_.GetStableIndex() &&
       peer.last_response.stable_index() < peer.last_response.commit_index());
  if (context_.GetTime() < peer.heartbeat_time &&
      (!has_news || peer.is_probing ||
       peer.pending_heartbeat_count >= kMaxPendingCallCount)) {
    return;
  }
  // Every log contains position zero, so the heartbeat may overtake a batch.
  EntryRange range;
  if (peer.is_probing) {
    range.previous = replica_.GetLog().GetLast();
  } else if (peer.pending_batch_count == 0) {
    range.previous = replica_.GetLog().GetPositionAt(peer.sent_index);
  }
  peer.heartbeat_time = context_.GetTime() + kHeartbeatInterval;
  SendAppend(node_id, peer, range);
}

void Leader::SendAppend(const NodeId& node_id, Peer& peer,
                        const EntryRange& range) {
  const EntryLog& log = replica_.GetLog();
  proto::LogAppendRequest request;
  request.set_epoch(epoch_);
  request.set_leader_node_id(context_.node.node_id);
  request.set_leader_instance_id(context_.node.instance_id);
  *request.mutable_batch() = range.ToProto();
  SetPreviousLeaderNonce(log, *request.mutable_batch());
  request.set_commit_index(replica_.GetCommitIndex());
  request.set_stable_index(replica_.GetStableIndex());
  request.set_base_index(log.GetBase().index);
  if (peer.is_probing) {
    *request.mutable_committed_configuration() =
        replica_.GetCommittedConfiguration();
  }
  request.set_has_quorum(HasResponsiveQuorum() && context_.HasLease());
  request.set_is_quorum_writable(context_.is_quorum_writable.value_or(true));
  request.set_should_campaign(NeedsSuccessor() &&
                              peer.commit_index == log.GetLastIndex());
  peer.sent_commit_index = request.commit_index();
  peer.sent_stable_index = request.stable_index();
  size_t* pending_count = range.entries.empty() ? &peer.pending_heartbeat_count
                                                : &peer.pending_batch_count;
  ++*pending_count;
  context_.SpawnTask(
      context_.Call(node_id, kAppend, request,
                    GetTransferTimeout(range.byte_count)),
      [leader = shared_from_this(), node_id, peer = peers_.at(node_id),
       pending_count, generation = peer.generation](
          const absl::StatusOr<proto::LogAppendResponse>& response) {
        --*pending_count;

        leader->HandleAppendResponse(node_id, *peer, generation, response);
      });
}

void Leader::HandleAppendResponse(
    const NodeId& node_id, Peer& peer, uint64_t generation,
    const absl::StatusOr<proto::LogAppendResponse>& response) {
  if (response.ok()) replica_.ObserveEpoch(response->promised_epoch());
  context_.changed.NotifyAll();
  if (!IsActive()) return;
  const bool is_current = generation == peer.generation;
  if (!response.ok() || replica_.IsFormerProcess(node_id, *response)) {
    if (is_current) peer.is_probing = true;
    peer.failure_time = std::min(peer.failure_time, context_.GetTime());
    return;
  }
  // Only a forged request gives a replica entries that its leader lacks. Such a
  // replica counts as unresponsive.
  if (response->matched_index() > replica_.GetLog().GetLastIndex()) return;
  if (peer.instance_id != response->instance_id()) {
    // The response may be a delayed one of an earlier instance.
    if (!is_current) return;
    peer.instance_id = response->instance_id();
    peer.synced_index = peer.commit_index = 0;
    peer.is_probing = true;
  }
  peer.response_time = context_.GetTime();
  peer.failure_time = MonotonicTime::max();
  UpdateFailureTime(!response->storage_error().empty(), context_.GetTime(),
                    peer.storage_failure_time);
  peer.last_response = *response;
  context_.PinEntriesAfter(response->matched_index(), kLagPinDuration);
  // These stay valid if the instance restarts: it then recovers as much.
  peer.commit_index = std::max(peer.commit_index, response->commit_index());
  if (response->is_recovered()) {
    peer.synced_index = std::max(peer.synced_index, response->synced_index());
  }
  if (is_current && (peer.is_probing || !response->is_accepted())) {
    ++peer.generation;
    peer.is_probing = false;
    peer.sent_index = response->matched_index();
  }
}

}  // namespace sivf::replication
