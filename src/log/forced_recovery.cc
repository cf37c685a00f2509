#include "log/forced_recovery.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/str_join.h"
#include "base/logging.h"
#include "log/epoch_store.h"
#include "log/node_ping.h"
#include "log/validation.h"

namespace sivf::replication {
namespace {

constexpr Duration kApplyTimeout = 30s;
// Also covers the revocation of the leases and serializing the state.
constexpr Duration kForceTimeout =
    kApplyTimeout + (2 * RecoveryLease::kDuration);

// The unreachable replicas may have held elections that neither the reachable
// nodes nor a restored store know of. Positions compare by epoch first, so the
// new history must exceed those epochs too.
constexpr Epoch kForcedEpochGap = Epoch{1} << 20;

// The store's record of a log, and the statuses that nodes reported afterwards.
struct LogSurvey {
  StoredEpoch stored;
  StatusMap statuses;
  NodeId most_recent_node_id;
  NodeId highest_commit_node_id;
  LogIndex last_kept_index = 0;

  const proto::LogReplicaStatus& GetMostRecentStatus() const {
    return statuses.at(most_recent_node_id);
  }
};

// An unreachable node may have applied entries that the recovery discards. The
// new history starts at a far higher index, so such a node restores a
// checkpoint and does not continue from its own state.
LogIndex GetForcedIndex(Epoch epoch, LogIndex last_index) {
  return std::max(epoch * kForcedRecoveryIndexGap,
                  last_index + kForcedRecoveryIndexGap);
}

// Returns the node with the most recent log; of equal ones, the leader, or else
// a replica, preferably the one that has begun a forced recovery.
NodeId FindMostRecent(const StatusMap& statuses,
                      const Configuration& configuration) {
  return std::ranges::max_element(
             statuses, {},
             [&](const auto& status) {
               return std::tuple(
                   Position::FromProto(status.second.last()),
                   status.second.is_leader(),
                   IsMember(configuration, status.first),
                   status.first == configuration.leader_node_id());
             })
      ->first;
}

NodeId FindHighestCommit(const StatusMap& statuses) {
  return std::ranges::max_element(
             statuses, {},
             [](const auto& status) {
               return Position::FromProto(status.second.commit());
             })
      ->first;
}

// Uncommitted entries are kept too, but a later leader may have acknowledged
// other ones at their indexes. An interrupted forced recovery has declared them
// committed, and has left the true commit index in its configuration.
LogIndex GetLastKeptIndex(const proto::LogReplicaStatus& status,
                          const Configuration& committed) {
  return Position::FromProto(status.last()) < GetPosition(committed)
             ? std::min(status.commit().index(), committed.commit_index())
             : status.commit().index();
}

bool CanRecoverSafely(const LogContext& context, const LogSurvey& survey) {
  const Replica& replica = context.replica;
  const StatusMap& statuses = survey.statuses;
  if (survey.GetMostRecentStatus().last().index() < context.GetFenceIndex()) {
    return false;
  }
  const Configuration& configuration =
      survey.GetMostRecentStatus().configuration();
  const bool is_new = survey.stored.revision == 0 &&
                      std::ranges::all_of(statuses, [](const auto& status) {
                        return status.second.promised_epoch() == 0;
                      });
  if (is_new) {
    return HasQuorum(configuration, [&](const NodeId& node_id) {
      return statuses.contains(node_id);
    });
  }
  const bool has_quorum = HasElectionQuorum(configuration, statuses);
  const Position required =
      std::max(GetPosition(replica.GetCommittedConfiguration()),
               Position::FromProto(survey.stored.record.witness()));
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    const auto& [node_id, status] = entry;
    // A restarted replica recovers from a leader without an election.
    return (has_quorum || (status.is_leader() && status.has_live_leader())) &&
           IsMember(configuration, node_id) &&
           Position::FromProto(status.last()) >= required;
  });
}

// Yields Unavailable if one of `node_ids` lacks a status although it runs.
Task<absl::Status> CheckSilentNodesAreDown(
    LogContext& context, const std::set<NodeId>& node_ids,
    const std::vector<NodeId>& live_node_ids, const StatusMap& statuses) {
  std::vector<NodeId> running_node_ids;
  std::vector<NodeId> pinged_node_ids;
  std::vector<Task<bool>> pings;
  for (const NodeId& node_id : node_ids) {
    if (statuses.contains(node_id)) continue;
    if (absl::c_linear_search(live_node_ids, node_id)) {
      running_node_ids.push_back(node_id);
    } else {
      pinged_node_ids.push_back(node_id);
      pings.push_back(PingNode(context.node, node_id));
    }
  }
  const auto responses =
      co_await WaitForAll(context.node.loop, std::move(pings));
  for (size_t i = 0; i < pinged_node_ids.size(); ++i) {
    if (responses[i]) running_node_ids.push_back(pinged_node_ids[i]);
  }
  if (running_node_ids.empty()) co_return absl::OkStatus();
  co_return absl::UnavailableError(absl::StrFormat(
      "the running nodes %s have not reported their entries of log %d, and may "
      "have the most recent ones; repeat the command once they have loaded the "
      "log and are reachable, or stop them to give up their entries",
      absl::StrJoin(running_node_ids, ", "), context.collection_id));
}

// Makes the silent nodes cease to wait for a confirmation of their files, which
// the lost replicas cannot give, and restore their spare checkpoints. They then
// answer a later survey.
void EndConfirmations(LogContext& context, const std::set<NodeId>& node_ids,
                      const StatusMap& statuses) {
  proto::LogStatusRequest request;
  request.set_ends_confirmation(true);
  for (const NodeId& node_id : node_ids) {
    if (statuses.contains(node_id)) continue;
    context.SpawnTask(context.Call(node_id, kGetStatus, request));
  }
}

// Returns the nodes whose earlier process may run beside the former replicas,
// and renew their leases as a voter.
std::set<NodeId> ListReplacedNodes(const LogSurvey& survey) {
  std::set<NodeId> node_ids;
  const Configuration& recent = survey.GetMostRecentStatus().configuration();
  const Configuration& stored = survey.stored.record.committed_configuration();
  for (const auto& [node_id, status] : survey.statuses) {
    // The log itself names the processes of its replicas.
    const Instance* instance = FindInstance(recent, node_id);
    const bool is_named =
        instance != nullptr && instance->instance_id() != 0 &&
        !HasOtherInstance(stored, node_id, status.instance_id());
    if ((status.may_have_predecessor() && !is_named) ||
        HasOtherInstance(recent, node_id, status.instance_id())) {
      node_ids.insert(node_id);
    }
  }
  return node_ids;
}

// Yields nullopt if the log needs no forced recovery.
Result<std::optional<LogSurvey>> SurveyLog(
    LogContext& context, const std::vector<NodeId>& live_node_ids,
    bool are_nodes_stopped) {
  const Replica& replica = context.replica;
  absl::StatusOr<StoredEpoch> stored = co_await ReadStoredEpoch(context);
  SIVF_CO_RETURN_IF_ERROR(AddContext(stored.status(), "cannot read etcd"));
  LogSurvey survey{.stored = *std::move(stored)};
  std::set<NodeId> node_ids(live_node_ids.begin(), live_node_ids.end());
  node_ids.insert(context.node.node_id);
  const auto add_members = [&](const Configuration& configuration) {
    std::ranges::copy(GetMembers(configuration),
                      std::inserter(node_ids, node_ids.end()));
  };
  add_members(replica.GetConfiguration());
  // A status may name replicas that this node has not asked.
  for (size_t asked_count = 0; asked_count < node_ids.size();) {
    asked_count = node_ids.size();
    survey.statuses = co_await context.CollectStatuses(
        std::vector(node_ids.begin(), node_ids.end()), kGetStatus,
        proto::LogStatusRequest(),
        [](const StatusMap& /*statuses*/) { return false; });
    for (const auto& [node_id, status] : survey.statuses) {
      add_members(status.configuration());
    }
  }
  if (survey.statuses.empty()) {
    EndConfirmations(context, node_ids, survey.statuses);
    co_return absl::UnavailableError(
        absl::StrFormat("no node has loaded log %d", context.collection_id));
  }
  survey.most_recent_node_id =
      FindMostRecent(survey.statuses, replica.GetConfiguration());
  if (CanRecoverSafely(context, survey)) co_return std::nullopt;
  // These count as silent until they have restored their spare checkpoints.
  std::vector<NodeId> running_node_ids = live_node_ids;
  std::erase_if(survey.statuses, [&](const auto& status) {
    const bool is_incomplete = status.second.has_later_checkpoint();
    if (is_incomplete) running_node_ids.push_back(status.first);
    return is_incomplete;
  });
  EndConfirmations(context, node_ids, survey.statuses);
  SIVF_CO_RETURN_IF_ERROR(co_await CheckSilentNodesAreDown(
      context, node_ids, running_node_ids, survey.statuses));
  if (!are_nodes_stopped) {
    SIVF_CO_RETURN_IF_ERROR(
        co_await context.lease.CheckRevocable(ListReplacedNodes(survey)));
  }
  survey.highest_commit_node_id = FindHighestCommit(survey.statuses);
  survey.last_kept_index =
      GetLastKeptIndex(survey.statuses.at(survey.highest_commit_node_id),
                       replica.GetCommittedConfiguration());
  co_return survey;
}

// Returns the leader and the reachable replicas, then as many reachable spares
// as are missing.
std::vector<NodeId> SelectReachableReplicas(const LogSurvey& survey,
                                            std::vector<NodeId> spare_node_ids,
                                            const ZoneMap& zones) {
  std::vector<NodeId> selected = {survey.most_recent_node_id};
  const auto is_ineligible = [&](const NodeId& node_id) {
    return !survey.statuses.contains(node_id) ||
           absl::c_linear_search(selected, node_id);
  };
  for (std::vector<NodeId> candidates :
       {GetMembers(survey.GetMostRecentStatus().configuration()),
        std::move(spare_node_ids)}) {
    while (selected.size() < kLogReplicaCount) {
      std::erase_if(candidates, is_ineligible);
      if (candidates.empty()) break;
      selected.push_back(
          std::ranges::min(candidates, {}, [&](const NodeId& node_id) {
            return zones.CountNodesInZone(node_id, selected);
          }));
    }
  }
  return selected;
}

// Sets the fields of `request` that follow from the nodes' statuses.
void AssignStatusFields(const StatusMap& statuses,
                        proto::LogForceRequest& request) {
  request.clear_instances();
  for (const auto& [node_id, status] : statuses) {
    request.set_highest_promised_epoch(
        std::max(request.highest_promised_epoch(), status.promised_epoch()));
    if (absl::c_linear_search(request.replica_node_ids(), node_id)) {
      Instance& instance = *request.add_instances();
      instance.set_node_id(node_id);
      instance.set_instance_id(status.instance_id());
    }
  }
}

// Yields OK if this node holds all that the nodes of `survey` have committed,
// and has the most recent log. A later epoch's uncommitted entries may conflict
// with committed ones, which this call then fetches for the next attempt.
Task<absl::Status> CheckOwnLog(LogContext& context, FeedClient& feed_client,
                               const LogSurvey& survey) {
  const Replica& replica = context.replica;
  const Position commit = Position::FromProto(
      survey.statuses.at(survey.highest_commit_node_id).commit());
  NodeId other_node_id = survey.most_recent_node_id;
  if (replica.GetCommitIndex() < commit.index &&
      !replica.GetLog().Contains(commit)) {
    other_node_id = survey.highest_commit_node_id;
    SIVF_CO_RETURN_IF_ERROR(
        co_await feed_client.Fetch(other_node_id, /*is_parent=*/false));
  } else if (replica.GetLog().GetLast() >=
             Position::FromProto(survey.GetMostRecentStatus().last())) {
    co_return absl::OkStatus();
  }
  co_return absl::AbortedError(
      absl::StrFormat("%s has entries of log %d that %s lacks", other_node_id,
                      context.collection_id, context.node.node_id));
}

}  // namespace

Result<std::optional<RecoveryPlan>> PlanForcedRecovery(
    LogContext& context, std::vector<NodeId> live_node_ids,
    std::vector<NodeId> spare_node_ids, const ZoneMap& zones,
    bool are_nodes_stopped) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::optional<LogSurvey> survey,
      co_await SurveyLog(context, live_node_ids, are_nodes_stopped));
  if (!survey) co_return std::nullopt;
  std::vector<NodeId> replica_node_ids =
      SelectReachableReplicas(*survey, std::move(spare_node_ids), zones);
  if (replica_node_ids.size() == 1) {
    co_return absl::FailedPreconditionError(absl::StrFormat(
        "only %s can be a replica of log %d, but a write needs two; start "
        "another node",
        survey->most_recent_node_id, context.collection_id));
  }
  const proto::LogReplicaStatus& status = survey->GetMostRecentStatus();
  for (const NodeId& node_id : GetMembers(status.configuration())) {
    if (replica_node_ids.size() < kLogReplicaCount &&
        !absl::c_linear_search(replica_node_ids, node_id)) {
      replica_node_ids.push_back(node_id);
    }
  }
  RecoveryPlan plan{.leader_node_id = survey->most_recent_node_id,
                    .last_kept_index = survey->last_kept_index,
                    .max_unforced_index =
                        status.last().index() + (kForcedRecoveryIndexGap / 2)};
  plan.request.mutable_replica_node_ids()->Assign(replica_node_ids.begin(),
                                                  replica_node_ids.end());
  plan.request.set_are_nodes_stopped(are_nodes_stopped);
  AssignStatusFields(survey->statuses, plan.request);
  co_return plan;
}

Task<absl::Status> RequestForcedRecovery(LogContext& context,
                                         RecoveryPlan plan) {
  co_return (co_await context.Call(plan.leader_node_id, kForceLeadership,
                                   plan.request, kForceTimeout))
      .status();
}

Task<absl::Status> ForceLeadership(LogContext& context, Applier& applier,
                                   FeedClient& feed_client,
                                   std::vector<NodeId> live_node_ids,
                                   proto::LogForceRequest request) {
  Replica& replica = context.replica;
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::optional<LogSurvey> survey,
      co_await SurveyLog(context, live_node_ids, request.are_nodes_stopped()));
  if (!survey) {
    co_return absl::AbortedError(absl::StrFormat(
        "log %d has regained its quorum", context.collection_id));
  }
  SIVF_CO_RETURN_IF_ERROR(co_await CheckOwnLog(context, feed_client, *survey));
  AssignStatusFields(survey->statuses, request);
  const Epoch epoch =
      kForcedEpochGap +
      std::max({survey->stored.record.epoch(), replica.GetPromisedEpoch(),
                request.highest_promised_epoch(),
                GetHistoryNumber(context.GetFenceIndex())});
  Configuration configuration;
  *configuration.mutable_position() =
      Position{epoch, GetForcedIndex(epoch, replica.GetLog().GetLastIndex())}
          .ToProto();
  configuration.set_leader_node_id(context.node.node_id);
  configuration.set_commit_index(survey->last_kept_index);
  ExtendLineage(configuration, GetPosition(configuration), /*previous_epoch=*/0,
                context.incarnation_id);
  auto& last_kept_indexes = *configuration.mutable_last_kept_indexes();
  last_kept_indexes = replica.GetConfiguration().last_kept_indexes();
  last_kept_indexes.Add(survey->last_kept_index);
  if (last_kept_indexes.size() > kMaxRecordedRecoveryCount) {
    last_kept_indexes.erase(last_kept_indexes.begin());
  }
  *configuration.mutable_replica_node_ids() = request.replica_node_ids();
  *configuration.mutable_instances() = request.instances();
  SIVF_CO_RETURN_IF_ERROR(ValidateMessage(configuration));
  // The commit point. It fails if a candidate has claimed an epoch since the
  // survey began, and every later candidate learns that its log is obsolete.
  SIVF_CO_RETURN_IF_ERROR(AddContext(
      (co_await WriteStoredEpoch(context, survey->stored, epoch, configuration))
          .status(),
      "cannot claim an epoch in etcd"));
  replica.LearnCommittedConfiguration(configuration);
  SIVF_CO_RETURN_IF_ERROR(
      AddContext(co_await context.lease.RevokeLeases(
                     context.collection_id,
                     GetHistoryNumber(configuration.position().index()),
                     ListReplacedNodes(*survey), request.are_nodes_stopped()),
                 "cannot fence the former replicas"));
  const LogIndex last_index = replica.GetLog().GetLastIndex();
  replica.AdvanceStableIndex(last_index);
  context.changed.NotifyAll();
  SIVF_CO_RETURN_IF_ERROR(co_await applier.WaitUntilApplied(
      last_index, context.GetTime() + kApplyTimeout));

  SIVF_CO_ASSIGN_OR_RETURN(Checkpoint checkpoint,
                           co_await applier.CaptureCheckpoint());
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
  LogWarning(
      "log %d: after a forced recovery, entries above index %d may be lost",
      context.collection_id, survey->last_kept_index);
  replica.BecomeLeader(std::move(configuration));
  co_return absl::OkStatus();
}

}  // namespace sivf::replication
