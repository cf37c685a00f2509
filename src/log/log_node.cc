#include "log/log_node.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_join.h"
#include "cluster/registration_claim.h"
#include "log/epoch_store.h"
#include "log/forced_recovery.h"
#include "sivf/quarantine.pb.h"

namespace sivf::replication {
namespace {

// A reachable replica of a new log recovers within a few syncs.
constexpr Duration kRecoveryPollInterval = 10ms;

// How long all nodes may need, on slow disks, to join a log that has a leader.
constexpr Duration kStartDuration = 10s;

// How long a replica may join a new log after the other two, unless it awaits
// only syncs. With the interval at which it reads the store, this is less than
// a creation waits for it.
constexpr Duration kJoinTimeout = 1s;
constexpr Duration kStartPollInterval = 250ms;

constexpr Duration kForcedRecoveryRetryDelay = 500ms;
constexpr Duration kForcedCatchUpTimeout = 30s;

constexpr Duration kLeaseCheckInterval = 1s;
constexpr Duration kLeaseRetryDelay = 200ms;

// A log that is written more often needs no sync for its stable index.
constexpr Duration kStableIndexSyncDelay = 1500ms;

// A replica that is paused or cut off cannot learn of its exclusion, so a read
// index shows that it counts for less time than an exclusion takes.
constexpr Duration kAdmissionLifetime = kExclusionDelay - 500ms;
constexpr Duration kAdmissionCheckInterval = 1s;

Configuration MakeInitialConfiguration(const std::vector<NodeId>& node_ids) {
  SIVF_CHECK(node_ids.size() == kLogReplicaCount);
  Configuration configuration;
  configuration.mutable_replica_node_ids()->Assign(node_ids.begin(),
                                                   node_ids.end());
  return configuration;
}

// A predecessor on another machine also outlasts a restart of its successor.
bool MayHavePredecessor(const LogContext& context) {
  const ClusterDirectory* directory = context.options.directory;
  if (directory == nullptr) return false;
  const auto view = directory->GetView();
  const auto member = view->members.find(context.node.node_id);
  return directory->IsReplacement() ||
         (member != view->members.end() &&
          FollowsTakeover(member->second.registration));
}

}  // namespace

LogNode::LogNode(const NodeContext& node, CollectionId collection_id,
                 const std::vector<NodeId>& initial_replica_node_ids,
                 StateMachine& state_machine,
                 LogService::GetLiveNodeIds get_live_node_ids,
                 LogOptions options, RelayRouter& router, RecoveryLease& lease,
                 Semaphore transfer_slots,
                 std::shared_ptr<EntryRetention::ByteCounts> node_entry_bytes)
    : get_live_node_ids_(std::move(get_live_node_ids)),
      context_(node, collection_id, options,
               MakeInitialConfiguration(initial_replica_node_ids), router,
               lease, std::move(transfer_slots), std::move(node_entry_bytes)),
      applier_(context_, state_machine,
               {.on_entry =
                    std::bind_front(&Proposer::HandleAppliedEntry, &proposer_),
                .on_checkpoint =
                    std::bind_front(&Proposer::HandleCheckpoint, &proposer_)}),
      file_review_(context_),
      storage_(context_, applier_, file_review_),
      spare_checkpoint_(context_, applier_),
      follower_(context_),
      candidate_(context_),
      read_index_(context_, health_),
      feed_server_(context_, applier_),
      feed_client_(context_, applier_, health_, read_index_,
                   get_live_node_ids_),
      proposer_(context_, applier_, feed_client_),
      catch_up_status_(absl::UnavailableError("obtaining a read index")) {}

void LogNode::Start() {
  context_.owner = weak_from_this();
  context_.SpawnTask(Run());
}

Result<LogIndex> LogNode::AppendWithPriority(std::string payload,
                                             DiskPriority priority,
                                             MonotonicTime deadline) {
  const auto retained = shared_from_this();
  co_return co_await proposer_.Append(std::move(payload), priority, deadline);
}

Result<LogIndex> LogNode::GetReadIndex(MonotonicTime deadline) {
  const auto retained = shared_from_this();
  co_return co_await read_index_.GetReadIndex(deadline);
}

Task<absl::Status> LogNode::WaitUntilApplied(LogIndex index,
                                             MonotonicTime deadline) {
  const auto retained = shared_from_this();
  feed_client_.RequestIndex(index);
  co_return co_await applier_.WaitUntilApplied(index, deadline);
}

Task<absl::Status> LogNode::WaitUntilReplicasRecover(MonotonicTime deadline) {
  const auto retained = shared_from_this();
  while (!context_.is_dropped && context_.GetTime() < deadline) {
    const std::vector<NodeId> node_ids =
        GetMembers(context_.replica.GetConfiguration());
    const auto are_all_recovered = [&](const StatusMap& statuses) {
      return statuses.size() == node_ids.size() &&
             std::ranges::all_of(statuses, [](const auto& status) {
               return status.second.is_recovered() &&
                      status.second.has_counted();
             });
    };
    const StatusMap statuses = co_await context_.CollectStatuses(
        node_ids, kGetStatus, proto::LogStatusRequest(), are_all_recovered,
        deadline - context_.GetTime());
    if (are_all_recovered(statuses)) co_return absl::OkStatus();
    co_await SleepFor(context_.node.loop, kRecoveryPollInterval);
  }
  co_return context_.MakeWaitError("all replicas to recover");
}

Task<absl::Status> LogNode::WaitUntilSuspensionsEnd(MonotonicTime deadline) {
  const auto retained = shared_from_this();
  const auto have_ended = [this] {
    const Configuration& committed =
        context_.replica.GetCommittedConfiguration();
    return std::ranges::none_of(
        committed.replica_node_ids(), [&](const NodeId& node_id) {
          return IsSuspended(committed, node_id) &&
                 node_id != GetExcludedNodeId(committed);
        });
  };
  if (co_await context_.WaitUntil(deadline, have_ended)) {
    co_return absl::OkStatus();
  }
  co_return context_.MakeWaitError("the admission or exclusion of a replica");
}

Task<absl::Status> LogNode::ReplaceReplica(NodeId old_node_id,
                                           NodeId new_node_id,
                                           MonotonicTime deadline,
                                           ReplacementCheck check) {
  const auto retained = shared_from_this();
  proto::LogReplaceRequest request;
  request.set_old_node_id(old_node_id);
  request.set_new_node_id(new_node_id);
  while (!context_.is_dropped && context_.GetTime() < deadline) {
    SIVF_CO_RETURN_IF_ERROR(co_await ApplyReadIndex(deadline));
    const Configuration current = context_.replica.GetCommittedConfiguration();
    const bool has_old = IsMember(current, old_node_id);
    const bool has_new = IsMember(current, new_node_id);
    if (!IsJoint(current) && !has_old && has_new) co_return absl::OkStatus();
    if (!IsJoint(current) && has_old == has_new) {
      co_return absl::FailedPreconditionError(absl::StrFormat(
          "cannot replace %s by %s: the replicas of log %d are %s", old_node_id,
          new_node_id, context_.collection_id,
          absl::StrJoin(GetMembers(current), ", ")));
    }
    if (!has_new) {
      request.set_approval_index(applier_.GetAppliedIndex());
      if (check) SIVF_CO_RETURN_IF_ERROR(co_await check());
      // The next iteration observes the outcome.
      (co_await context_.Call(current.leader_node_id(), kReplaceReplica,
                              request))
          .IgnoreError();
    }
    co_await SleepFor(context_.node.loop, kHeartbeatInterval);
  }
  co_return context_.MakeWaitError(
      absl::StrFormat("%s to replace %s", new_node_id, old_node_id));
}

Result<std::optional<LogIndex>> LogNode::ForceRecovery(
    std::vector<NodeId> spare_node_ids, ZoneMap zones, bool are_nodes_stopped,
    MonotonicTime deadline) {
  const auto retained = shared_from_this();
  absl::Status status = context_.MakeWaitError("a recovery");
  // Of the requests, each of which may take effect although its call has
  // failed.
  std::optional<RecoveryPlan> requested;
  if (are_nodes_stopped) {
    // The survey reports a failure of the store.
    (co_await context_.lease.ForceRestoration()).IgnoreError();
  }
  while (!context_.is_dropped && context_.GetTime() < deadline) {
    const auto plan =
        co_await PlanForcedRecovery(context_, get_live_node_ids_(),
                                    spare_node_ids, zones, are_nodes_stopped);
    status = plan.status();
    if (absl::IsFailedPrecondition(status)) break;
    if (plan.ok() && plan->has_value()) {
      if (!requested || (*plan)->last_kept_index < requested->last_kept_index) {
        requested = **plan;
      }
      status = co_await RequestForcedRecovery(context_, **plan);
      if (status.ok()) {
        // The operator needs the result even if this node is slow to catch up.
        (co_await ApplyReadIndex(context_.GetTime() + kForcedCatchUpTimeout))
            .IgnoreError();
        co_return requested->last_kept_index;
      }
    } else if (plan.ok()) {
      status = co_await ApplyReadIndex(context_.GetTime() + kCallTimeout);
      if (status.ok()) {
        const bool was_forced = requested && applier_.GetAppliedIndex() >
                                                 requested->max_unforced_index;
        co_return was_forced ? std::optional(requested->last_kept_index)
                             : std::nullopt;
      }
    }
    co_await SleepFor(context_.node.loop, kForcedRecoveryRetryDelay);
  }
  if (!requested) co_return status;
  co_return AddContext(
      status, absl::StrFormat("the log may have restarted, without the writes "
                              "that have a snapshot_version above %d",
                              requested->last_kept_index));
}

Task<bool> LogNode::PreserveEntries(LogIndex index) {
  const auto retained = shared_from_this();
  co_return co_await spare_checkpoint_.PreserveEntries(index);
}

LogStatus LogNode::GetStatus() const {
  const Replica& replica = context_.replica;
  const Configuration& configuration = replica.GetConfiguration();
  LogStatus status;
  status.replica_node_ids.assign(configuration.replica_node_ids().begin(),
                                 configuration.replica_node_ids().end());
  status.next_replica_node_ids.assign(
      configuration.next_replica_node_ids().begin(),
      configuration.next_replica_node_ids().end());
  std::ranges::partition(status.replica_node_ids, [&](const NodeId& node_id) {
    return node_id == configuration.leader_node_id();
  });
  status.is_stable = configuration.position().index() > 0 &&
                     !IsJoint(configuration) &&
                     GetPosition(configuration) ==
                         GetPosition(replica.GetCommittedConfiguration());
  status.excluded_node_id =
      GetExcludedNodeId(replica.GetCommittedConfiguration());
  status.last_kept_indexes.assign(configuration.last_kept_indexes().begin(),
                                  configuration.last_kept_indexes().end());
  status.is_started = IsStarted();
  status.is_starting = is_starting_;
  status.has_applied_read_index = catch_up_status_.ok();
  status.is_caught_up = IsCaughtUp();
  status.has_been_caught_up = has_been_caught_up_;
  status.is_instance_stored = is_instance_stored_ || !IsMemberNode();
  status.can_write = context_.storage_status.ok();
  status.has_load_failed = !context_.is_loaded && !status.can_write;
  status.is_disk_full = IsMemberNode() && IsDiskFull(context_.disk_space);
  if (IsMemberNode() && IsAdmissionRecent() &&
      context_.GetTime() < context_.leader_expiry_time) {
    status.is_quorum_writable = context_.is_quorum_writable;
  }
  status.waiting_reason = GetWaitingReason();
  return status;
}

proto::LogPrefix LogNode::GetAppliedPrefix() const {
  const EntryLog& log = context_.replica.GetLog();
  const LogIndex index = applier_.GetAppliedIndex();
  proto::LogPrefix prefix;
  *prefix.mutable_end() = log.GetPositionAt(index).ToProto();
  *prefix.mutable_configuration() = log.GetConfigurationAt(index);
  return prefix;
}

void LogNode::Drop() {
  context_.is_dropped = true;
  proposer_.FailAll(context_.MakeWaitError("an append"));
  context_.changed.NotifyAll();
}

Task<absl::Status> LogNode::HandOver(MonotonicTime deadline) {
  const auto retained = shared_from_this();
  context_.is_stopping = true;
  context_.changed.NotifyAll();
  // At most one replica can be excluded.
  const auto is_finished = [this] {
    return !IsServing() || !IsMemberNode() ||
           !GetExcludedNodeId(context_.replica.GetCommittedConfiguration())
                .empty();
  };
  co_await context_.WaitUntil(deadline, is_finished);
  co_return is_finished() ? absl::OkStatus()
                          : context_.MakeWaitError("this replica's exclusion");
}

void LogNode::ProbeStorage() {
  context_.needs_storage_probe = context_.replica.IsStoring();
  context_.changed.NotifyAll();
}

Result<proto::LogReplicaStatus> LogNode::Handle(
    proto::LogStatusRequest request) {
  if (request.ends_confirmation())
    context_.SpawnTask(spare_checkpoint_.Restore());
  context_.status_request_time = context_.GetTime();
  proto::LogReplicaStatus status = context_.GetReplicaStatus();
  status.set_may_have_predecessor(!catch_up_status_.ok() &&
                                  MayHavePredecessor(context_));
  status.set_has_later_checkpoint(spare_checkpoint_.IsAhead());
  co_return status;
}

Result<proto::LogReplicaStatus> LogNode::Handle(proto::LogVoteRequest request) {
  return follower_.HandleVote(std::move(request));
}

Result<proto::LogAppendResponse> LogNode::Handle(
    proto::LogAppendRequest request) {
  return follower_.HandleAppend(std::move(request));
}

Result<proto::LogProposeResponse> LogNode::Handle(
    proto::LogProposeRequest request) {
  SIVF_CO_ASSIGN_OR_RETURN(Leader* const leader, GetLeader());
  co_return leader->HandlePropose(std::move(request),
                                  applier_.GetStateMachine());
}

Result<proto::LogFetchResponse> LogNode::Handle(
    proto::LogFetchRequest request) {
  return feed_server_.HandleFetch(std::move(request));
}

Result<proto::LogCheckpointResponse> LogNode::Handle(
    proto::LogCheckpointRequest request) {
  return feed_server_.HandleReadCheckpoint(std::move(request));
}

Result<proto::LogReplaceResponse> LogNode::Handle(
    proto::LogReplaceRequest request) {
  SIVF_CO_ASSIGN_OR_RETURN(Leader* const leader, GetLeader());
  SIVF_CO_RETURN_IF_ERROR(leader->HandleReplace(request));
  co_return proto::LogReplaceResponse();
}

Result<proto::LogForceResponse> LogNode::Handle(
    proto::LogForceRequest request) {
  // Two recoveries would supersede each other while they wait for the leases.
  if (std::exchange(is_forcing_leadership_, true)) {
    co_return absl::UnavailableError(
        absl::StrFormat("%s is still restarting log %d for an earlier request",
                        context_.node.node_id, context_.collection_id));
  }
  const absl::Status status =
      co_await ForceLeadership(context_, applier_, feed_client_,
                               get_live_node_ids_(), std::move(request));
  is_forcing_leadership_ = false;
  SIVF_CO_RETURN_IF_ERROR(status);
  candidate_.StartLeader();
  co_return proto::LogForceResponse();
}

Task<> LogNode::Run() {
  context_.SpawnTask(applier_.Run());
  co_await spare_checkpoint_.Load();
  co_await storage_.Load();
  context_.SpawnTask(spare_checkpoint_.Run());
  context_.SpawnTask(MaintainLease());
  context_.SpawnTask(candidate_.Run());
  context_.SpawnTask(feed_client_.Run());
  context_.SpawnTask(CatchUp());
  context_.SpawnTask(RecordFirstCatchUp());
  context_.SpawnTask(SyncLastStableIndex());
  context_.SpawnTask(RecordEndOfStart());
  context_.SpawnTask(ConfirmInstanceIsStored());
  context_.SpawnTask(StopWhenReplaced());
  co_await storage_.Run();
}

Task<> LogNode::MaintainLease() {
  // A future replica stores entries before it is a member.
  const auto is_replica = [this] {
    return IsMemberNode() || context_.replica.IsStoring();
  };
  while (co_await context_.WaitUntil(MonotonicTime::max(), is_replica)) {
    const bool had_lease = context_.HasLease();
    // Restores a fence that was lost, or that an earlier release never wrote.
    context_.lease.GetFences().RaiseFence(
        context_.collection_id,
        GetHistoryNumber(context_.replica.GetCommitIndex()));
    co_await context_.lease.RenewIfDue();
    if (context_.IsFenced()) {
      context_.replica.Resign();
      // The record names the replicas of the new history.
      (co_await ReadStoredEpoch(context_, ReadMode::kReadIndex)).IgnoreError();
    }
    if (!had_lease) context_.changed.NotifyAll();
    co_await SleepFor(context_.node.loop, context_.lease.IsValid()
                                              ? kLeaseCheckInterval
                                              : kLeaseRetryDelay);
  }
}

Task<> LogNode::CatchUp() {
  while (!context_.is_dropped && !catch_up_status_.ok()) {
    read_start_time_ = context_.GetTime();
    catch_up_status_ = co_await ApplyReadIndex(read_start_time_ + kCallTimeout);
  }
  context_.changed.NotifyAll();
  const Replica& replica = context_.replica;
  while (co_await context_.WaitUntil(MonotonicTime::max(),
                                     [this] { return IsMemberNode(); })) {
    const MonotonicTime start_time = context_.GetTime();
    const bool was_admitted = replica.IsAdmitted();
    const absl::StatusOr<LogIndex> index =
        co_await GetReadIndex(start_time + kCallTimeout);
    if (!index.ok()) continue;
    // The index is fixed, so that continuous writes do not postpone readiness.
    if (!was_admitted || !replica.IsAdmitted()) {
      catch_up_index_.reset();
    } else if (!catch_up_index_ || !IsAdmissionRecent()) {
      catch_up_index_ = *index;
      feed_client_.RequestIndex(*index);
      context_.changed.NotifyAll();
    }
    read_start_time_ = start_time;
    co_await context_.WaitUntil(start_time + kAdmissionCheckInterval, [&] {
      return replica.IsAdmitted() != was_admitted;
    });
    if (!replica.IsAdmitted()) catch_up_index_.reset();
  }
}

Task<> LogNode::RecordFirstCatchUp() {
  has_been_caught_up_ = co_await context_.WaitUntil(
      MonotonicTime::max(), [this] { return IsCaughtUp(); });
}

// Each record of the files has the stable index before its own entries. After a
// restart, the last entries would thus not contradict those of a clone.
Task<> LogNode::SyncLastStableIndex() {
  const Replica& replica = context_.replica;
  LogIndex index = replica.GetStableIndex();
  while (co_await context_.WaitUntil(MonotonicTime::max(), [&] {
    return replica.IsStoring() && replica.GetStableIndex() > index;
  })) {
    const LogIndex stable_index = replica.GetStableIndex();
    co_await SleepFor(context_.node.loop, kStableIndexSyncDelay);
    if (replica.GetStableIndex() > stable_index) continue;
    index = stable_index;
    ProbeStorage();
  }
}

Task<> LogNode::RecordEndOfStart() {
  co_await WaitUntilStarted();
  const Replica& replica = context_.replica;
  const MonotonicTime start_time = context_.GetTime();
  const auto has_joined = [&] {
    return !IsMemberNode() || (replica.IsRecovered() && replica.IsAdmitted());
  };
  const auto is_excluded = [&] {
    return GetExcludedNodeId(replica.GetCommittedConfiguration()) ==
           context_.node.node_id;
  };
  const MonotonicTime end_time = start_time + kStartDuration;
  bool is_joined =
      co_await context_.WaitUntil(start_time + kJoinTimeout, has_joined);
  while (!is_joined && IsJoining() && !is_excluded() &&
         context_.GetTime() < end_time) {
    is_joined = co_await context_.WaitUntil(
        context_.GetTime() + kHeartbeatInterval, has_joined);
  }
  if (is_joined) co_await context_.WaitUntil(end_time, is_excluded);
  is_starting_ = false;
}

bool LogNode::IsJoining() const {
  const Replica& replica = context_.replica;
  const MonotonicTime now = context_.GetTime();
  return !context_.is_dropped && context_.storage_status.ok() &&
         !replica.NeedsRecoveryTarget() && now < context_.leader_expiry_time &&
         (replica.IsLeader() || now < context_.replication_expiry_time);
}

Task<> LogNode::WaitUntilStarted() {
  while (!co_await context_.WaitUntil(context_.GetTime() + kStartPollInterval,
                                      [this] { return IsStarted(); })) {
    if (context_.is_dropped) break;
    if (!IsMemberNode()) continue;
    // Only the store can inform a replica that is cut off from the others.
    const absl::StatusOr<StoredEpoch> stored =
        co_await ReadEpochRecord(context_, ReadMode::kReadIndex);
    if (stored.ok() &&
        stored->record.committed_configuration().position().index() > 0) {
      break;
    }
  }
}

bool LogNode::IsStarted() const {
  return context_.replica.GetCommittedConfiguration().position().index() > 0;
}

// Until then, the earlier instance could win an election together with a
// replica whose disk is rolled back.
Task<> LogNode::ConfirmInstanceIsStored() {
  const NodeContext& node = context_.node;
  const auto is_admitted = [this] {
    return IsMemberNode() && context_.replica.IsRecovered() &&
           context_.replica.IsAdmitted();
  };
  for (Duration delay = kRecoveryPollInterval;
       co_await context_.WaitUntil(MonotonicTime::max(), is_admitted);
       delay = std::min(2 * delay, kAdmissionCheckInterval)) {
    const absl::StatusOr<StoredEpoch> stored =
        co_await ReadStoredEpoch(context_);
    is_instance_stored_ =
        stored.ok() &&
        stored->record.committed_configuration().position().index() > 0 &&
        !HasOtherInstance(stored->record.committed_configuration(),
                          node.node_id, node.instance_id);
    if (is_instance_stored_) break;
    co_await SleepFor(node.loop, delay);
  }
}

bool LogNode::IsMemberNode() const {
  return IsMember(context_.replica.GetConfiguration(), context_.node.node_id);
}

bool LogNode::IsAdmissionRecent() const {
  return context_.GetTime() < read_start_time_ + kAdmissionLifetime;
}

bool LogNode::HasReachedCatchUpIndex() const {
  return catch_up_index_ &&
         std::min(applier_.GetAppliedIndex(),
                  context_.replica.GetSyncedIndex()) >= *catch_up_index_;
}

bool LogNode::HasDivergedFromQuorum() const {
  return HasQuorum(context_.replica.GetConfiguration(),
                   [this](const NodeId& node_id) {
                     return context_.diverged_node_ids.contains(node_id);
                   });
}

bool LogNode::IsCaughtUp() const {
  const Replica& replica = context_.replica;
  return catch_up_status_.ok() && context_.lost_files_status.ok() &&
         !HasDivergedFromQuorum() &&
         (!IsMemberNode() || (replica.IsRecovered() && replica.IsReadable() &&
                              replica.IsAdmitted() && IsAdmissionRecent() &&
                              HasReachedCatchUpIndex()));
}

Task<> LogNode::StopWhenReplaced() {
  const Replica& replica = context_.replica;
  const NodeContext& node = context_.node;
  const auto is_replaced = [&] { return replica.IsFormerProcess(); };
  if (!co_await context_.WaitUntil(MonotonicTime::max(), is_replaced))
    co_return;
  node.stop_process(absl::AbortedError(absl::StrFormat(
      "another process has replaced this one as node %s in log %d, at index "
      "%d",
      node.node_id, context_.collection_id,
      replica.GetCommittedConfiguration().position().index())));
}

Task<absl::Status> LogNode::ApplyReadIndex(MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(const LogIndex index,
                           co_await GetReadIndex(deadline));
  co_return co_await WaitUntilApplied(index, deadline);
}

std::string LogNode::GetWaitingReason() const {
  const Replica& replica = context_.replica;
  if (!file_review_.GetWaitStatus().ok()) {
    return std::string(GetMessage(file_review_.GetWaitStatus()));
  }
  if (!context_.storage_status.ok()) {
    return absl::StrFormat("the log's files are inaccessible: %s",
                           GetMessage(context_.storage_status));
  }
  if (!context_.lost_files_status.ok()) {
    return absl::StrFormat("rewriting the log from memory: %s",
                           GetMessage(context_.lost_files_status));
  }
  if (!context_.batch_status.ok() && !IsCaughtUp()) {
    return std::string(GetMessage(context_.batch_status));
  }
  if (!context_.diverged_node_ids.empty() && !IsCaughtUp()) {
    return absl::StrFormat(
        "this node's log has diverged from that of %s; restart the nodes that "
        "belong to a clone or hold abandoned entries",
        absl::StrJoin(context_.diverged_node_ids, ", "));
  }
  if (context_.IsFenced()) {
    return "a forced recovery has replaced this node's log, which awaits the "
           "new replicas; if they are lost, or the recovery was interrupted, "
           "run `sivf node recover --accept-data-loss`";
  }
  if (const absl::Status status = candidate_.GetElectionStatus();
      !status.ok()) {
    return absl::StrFormat("the log has no leader: %s", GetMessage(status));
  }
  if (IsMemberNode()) {
    if (IsDiskFull(context_.disk_space)) {
      return absl::StrFormat(
          "the log's disk is full: %d bytes are free, expected at least %d",
          context_.disk_space.available_bytes,
          GetReservedBytes(context_.disk_space, DiskPriority::kDeletion));
    }
    if (const Duration duration = context_.GetPendingWriteDuration();
        duration >= kExclusionDelay && !replica.IsAdmitted()) {
      return absl::StrFormat(
          "the disk is stalled: a write to the log's files has lasted for %d s",
          duration / 1s);
    }
    if (!replica.IsRecovered()) {
      return "this log replica is recovering from a leader that the third "
             "replica or etcd confirms";
    }
    if (!replica.IsAdmitted()) {
      return "this log replica counts once both other replicas have stored "
             "that it has returned";
    }
    if (!context_.HasLease()) {
      return "this log replica cannot confirm with etcd or a majority of the "
             "voters that no forced recovery has replaced it";
    }
    if (catch_up_status_.ok() && !IsAdmissionRecent()) {
      return "this log replica reaches no quorum, and may have been excluded";
    }
    if (catch_up_status_.ok() && !HasReachedCatchUpIndex()) {
      return "this log replica is storing the entries that it has missed";
    }
  }
  return std::string(GetMessage(catch_up_status_));
}

absl::StatusOr<Leader*> LogNode::GetLeader() const {
  if (Leader* leader = candidate_.GetLeader()) return leader;
  return absl::FailedPreconditionError(
      absl::StrFormat("%s is not the leader of log %d", context_.node.node_id,
                      context_.collection_id));
}

}  // namespace sivf::replication
