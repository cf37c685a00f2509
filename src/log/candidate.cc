#include "log/candidate.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>
#include <vector>

#include "absl/strings/str_join.h"
#include "cluster/catalog.h"

namespace sivf::replication {
namespace {

// The first retries are quick because the replicas of a new log open it within
// milliseconds of each other.
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;

// Separates the first attempts of the replicas by more than one election takes.
constexpr Duration kDelayPerRank = 100ms;

// Bounds what a paused replica adds to a lost poll.
constexpr Duration kPollTimeout = 300ms;

// How long a leader that accepts no calls leaves the election to the others.
constexpr Duration kAbstentionDuration = 3s;

StatusMap SelectStatuses(
    StatusMap statuses,
    absl::FunctionRef<bool(const StatusMap::value_type&)> is_selected) {
  std::erase_if(statuses, std::not_fn(is_selected));
  return statuses;
}

// Returns whether `votes`, among them that of `candidate_node_id`, can elect a
// leader.
bool CanElect(const Configuration& configuration,
              const NodeId& candidate_node_id, const StatusMap& votes) {
  return votes.contains(candidate_node_id) &&
         HasElectionQuorum(configuration, votes);
}

// Gives the initial configuration the instances of `record`, extended by the
// nodes of `statuses` that it lacks. Two elections then cannot count different
// processes of one node.
void AssignInitialInstances(const StatusMap& statuses,
                            proto::LogEpochRecord& record,
                            Configuration& configuration) {
  *configuration.mutable_instances() = record.initial_instances();
  for (const auto& [node_id, status] : statuses) {
    if (FindInstance(configuration, node_id) == nullptr) {
      AdmitInstance(configuration, node_id, status.instance_id());
    }
  }
  *record.mutable_initial_instances() = configuration.instances();
}

// Returns whether the election needs all replicas, and replaces an instance.
bool NeedsRecoveryReset(Configuration configuration,
                        const StatusMap& supporters) {
  return !HasRecoveredQuorum(configuration, supporters) &&
         !HasRemainingPair(configuration, supporters) &&
         ReplaceInstances(configuration, supporters);
}

bool IsUnused(const StatusMap& statuses) {
  return std::ranges::all_of(statuses, [](const auto& status) {
    return status.second.promised_epoch() == 0;
  });
}

std::string_view DescribeReplica(const Configuration& configuration,
                                 const StatusMap& statuses,
                                 const NodeId& node_id) {
  const auto status = statuses.find(node_id);
  if (status == statuses.end()) return "unreachable";
  if (IsSuspended(configuration, node_id)) return "excluded";
  if (status->second.is_recovered() &&
      IsCounted(configuration, node_id, status->second.instance_id())) {
    return "recovered";
  }
  return status->second.is_complete() ? "restarted"
                                      : "restarted with missing data";
}

absl::Status MakeQuorumError(const Configuration& configuration,
                             const StatusMap& statuses) {
  std::vector<std::string> descriptions;
  for (const NodeId& node_id : GetMembers(configuration)) {
    descriptions.push_back(
        absl::StrFormat("%s is %s", node_id,
                        DescribeReplica(configuration, statuses, node_id)));
  }
  return absl::UnavailableError(absl::StrFormat(
      "%s; an election needs two recovered replicas, or the two that have "
      "excluded the third, or all three with at most "
      "one missing data. If that cannot happen, run `sivf node recover "
      "--accept-data-loss`",
      absl::StrJoin(descriptions, ", ")));
}

absl::Status CheckWitness(Position last, const proto::LogEpochRecord& record) {
  if (last >= Position::FromProto(record.witness())) return absl::OkStatus();
  return absl::UnavailableError(absl::StrFormat(
      "etcd has recorded index %d, but the most recent replica ends at index "
      "%d, so disks were rolled back. Start the replicas with their latest "
      "disks, or run `sivf node recover --accept-data-loss`",
      record.witness().index(), last.index));
}

}  // namespace

Task<> Candidate::Run() {
  EventLoop& loop = context_.node.loop;
  Duration retry_delay = kMinRetryDelay;
  while (!context_.is_dropped) {
    if (!NeedsLeader()) {
      election_status_ = absl::OkStatus();
      co_await SleepExcludingStalls(kHeartbeatInterval);
      if (NeedsLeader()) co_await SleepExcludingStalls(GetRankDelay());
      continue;
    }
    election_status_ = co_await Campaign();
    const auto jitter = static_cast<Duration::rep>(loop.GenerateRandomBits() %
                                                   retry_delay.count());
    co_await SleepExcludingStalls(retry_delay / 2 + Duration(jitter) +
                                  GetRankDelay());
    retry_delay = std::min(retry_delay * 3 / 2, kMaxRetryDelay);
  }
}

void Candidate::StartLeader() {
  leader_ = Leader::Start(context_);
  context_.changed.NotifyAll();
}

Leader* Candidate::GetLeader() const {
  return leader_ && leader_->IsActive() ? leader_.get() : nullptr;
}

absl::Status Candidate::GetElectionStatus() const {
  return NeedsLeader() ? election_status_ : absl::OkStatus();
}

bool Candidate::NeedsLeader() const {
  // A candidate that cannot sync its own vote would only delay the others.
  return !context_.is_dropped && !context_.is_stopping &&
         !context_.IsFenced() && !context_.replica.IsLeader() &&
         context_.storage_status.ok() &&
         context_.GetTime() >=
             context_.unreachable_time + kAbstentionDuration &&
         context_.GetTime() >= context_.leader_expiry_time &&
         IsMember(context_.replica.GetConfiguration(), context_.node.node_id);
}

Task<> Candidate::SleepExcludingStalls(Duration duration) {
  const MonotonicTime wake_time = context_.GetTime() + duration;
  co_await SleepFor(context_.node.loop, duration);
  // The time for which this loop was stalled is no evidence against the leader:
  // its heartbeats may be unread, or the same large entry may stall it too.
  const MonotonicTime now = context_.GetTime();
  MonotonicTime& expiry_time = context_.leader_expiry_time;
  expiry_time = std::max(expiry_time, std::min(expiry_time + (now - wake_time),
                                               now + kFailureTimeout));
}

Duration Candidate::GetRankDelay() const {
  const Configuration& configuration = context_.replica.GetConfiguration();
  std::vector<NodeId> node_ids = GetMembers(configuration);
  // The previous leader has probably failed, or is being replaced.
  std::erase(node_ids, configuration.leader_node_id());
  return kDelayPerRank * (std::ranges::find(node_ids, context_.node.node_id) -
                          node_ids.begin());
}

Task<absl::Status> Candidate::Campaign() {
  Replica& replica = context_.replica;
  Configuration configuration = replica.GetConfiguration();
  const Position last = replica.GetLog().GetLast();
  const NodeId& node_id = context_.node.node_id;

  // This poll changes no replica, so a node that cannot win disturbs no leader.
  const auto select_supporters = [&](const StatusMap& statuses) {
    return SelectStatuses(statuses, [&](const auto& status) {
      // A joint configuration permits a handover from a live leader.
      return (!status.second.has_live_leader() || IsJoint(configuration)) &&
             IsRecentEnough(last, status.second);
    });
  };
  const auto would_win = [&](const StatusMap& statuses) {
    return CanElect(configuration, node_id, select_supporters(statuses));
  };
  const auto can_bootstrap = [&](const StatusMap& statuses) {
    return !has_seen_stored_epoch_ && replica.NeedsRecoveryTarget() &&
           replica.GetPromisedEpoch() == 0 && IsUnused(statuses) &&
           HasQuorum(configuration, [&](const NodeId& member) {
             return statuses.contains(member);
           });
  };
  const auto is_decided = [&](const StatusMap& statuses) {
    return would_win(statuses) || can_bootstrap(statuses);
  };
  const StatusMap statuses = co_await context_.CollectStatuses(
      GetMembers(configuration), kGetStatus, proto::LogStatusRequest(),
      is_decided, kPollTimeout);
  if (can_bootstrap(statuses)) co_await TryBootstrap();
  if (!would_win(statuses)) co_return MakeQuorumError(configuration, statuses);

  absl::StatusOr<StoredEpoch> stored =
      co_await ReadStoredEpoch(context_, ReadMode::kReadIndex);
  SIVF_CO_RETURN_IF_ERROR(AddContext(stored.status(), "cannot read etcd"));
  SIVF_CO_RETURN_IF_ERROR(CheckWitness(last, stored->record));
  const int instance_count = stored->record.initial_instances_size();
  if (configuration.position().index() == 0) {
    AssignInitialInstances(statuses, stored->record, configuration);
    if (!would_win(statuses))
      co_return MakeQuorumError(configuration, statuses);
  }
  const bool is_modified =
      stored->record.initial_instances_size() != instance_count;
  SIVF_CO_ASSIGN_OR_RETURN(
      const Epoch epoch,
      co_await ClaimEpoch(*std::move(stored), is_modified, statuses));
  proto::LogVoteRequest request;
  request.set_epoch(epoch);
  *request.mutable_last() = last.ToProto();
  request.set_resets_recovery(
      NeedsRecoveryReset(configuration, select_supporters(statuses)));
  SIVF_CO_ASSIGN_OR_RETURN(const StatusMap votes,
                           co_await CollectVotes(configuration, request));
  if (context_.is_dropped || replica.GetPromisedEpoch() != epoch ||
      replica.GetLog().GetLast() != last ||
      !IsRecentEnough(last, replica.GetStatus())) {
    co_return absl::AbortedError(
        absl::StrFormat("epoch %d was superseded", epoch));
  }
  // In both cases, no voter can form a quorum with a replaced instance once the
  // first entry is committed.
  if (request.resets_recovery() || HasRemainingPair(configuration, votes)) {
    ReplaceInstances(configuration, votes);
  }
  ExtendLineage(configuration, {epoch, last.index + 1}, last.epoch,
                context_.incarnation_id);
  if (std::ranges::all_of(GetMembers(configuration), [&](const NodeId& member) {
        return votes.contains(member);
      })) {
    MarkLastEpochUnanimous(configuration);
  }
  replica.BecomeLeader(configuration);
  StartLeader();
  co_return absl::OkStatus();
}

Task<> Candidate::TryBootstrap() {
  const absl::StatusOr<StoredEpoch> stored = co_await ReadStoredEpoch(context_);
  if (!stored.ok()) co_return;
  has_seen_stored_epoch_ = stored->revision != 0;
  if (!has_seen_stored_epoch_ && context_.options.directory != nullptr) {
    // The record is also absent after etcd has lost it.
    const absl::Status status =
        co_await context_.options.directory->GetCatalog().ConfirmLogIsNew(
            context_.collection_id);
    has_seen_stored_epoch_ = absl::IsAlreadyExists(status);
    if (!status.ok() || !context_.replica.NeedsRecoveryTarget()) co_return;
  }
  if (!has_seen_stored_epoch_) {
    context_.replica.SetRecoveryTarget({});
    context_.changed.NotifyAll();
  }
}

Result<Epoch> Candidate::ClaimEpoch(StoredEpoch stored, bool is_modified,
                                    const StatusMap& statuses) {
  const Replica& replica = context_.replica;
  if (!NeedsLeader() ||
      !IsRecentEnough(replica.GetLog().GetLast(), replica.GetStatus())) {
    co_return absl::AbortedError("another replica has led a later epoch");
  }
  Epoch promised_epoch = replica.GetPromisedEpoch();
  for (const auto& [node_id, status] : statuses) {
    promised_epoch = std::max(promised_epoch, status.promised_epoch());
  }
  proto::LogEpochRecord& record = stored.record;
  const auto failed_claim = std::exchange(failed_claim_, std::nullopt);
  if (failed_claim && record.epoch() > promised_epoch) {
    if (record.epoch() != failed_claim->epoch ||
        record.candidate_node_id() != context_.node.node_id ||
        record.claim_id() != (context_.incarnation_id ^ record.epoch())) {
      // The other candidate needs as long to learn that it has the epoch. A
      // later claim would depose it.
      co_await context_.WaitUntil(
          context_.GetTime() + 2 * failed_claim->duration,
          [this] { return !NeedsLeader(); });
      co_return absl::AbortedError(absl::StrFormat("%s has claimed epoch %d",
                                                   record.candidate_node_id(),
                                                   record.epoch()));
    }
    if (!is_modified) co_return record.epoch();
  }
  const Epoch epoch = std::max(record.epoch(), promised_epoch) + 1;
  record.set_claim_id(context_.incarnation_id ^ epoch);
  const MonotonicTime start_time = context_.GetTime();
  const absl::Status status =
      (co_await WriteStoredEpoch(context_, stored, epoch,
                                 replica.GetCommittedConfiguration()))
          .status();
  if (status.ok()) co_return epoch;
  failed_claim_ = {epoch,
                   std::min(context_.GetTime() - start_time, kMaxStoreTimeout)};
  co_return AddContext(status, "cannot claim an epoch in etcd");
}

Result<StatusMap> Candidate::CollectVotes(
    const Configuration& configuration, const proto::LogVoteRequest& request) {
  const auto has_won = [&](const StatusMap& votes) {
    return CanElect(configuration, context_.node.node_id, votes);
  };
  // A retry needs a new epoch, whose syncs would queue behind these.
  const Replica& replica = context_.replica;
  const MonotonicTime start_time = context_.GetTime();
  Duration sync_duration{};
  const auto has_timed_out = [&] {
    return context_.GetTime() >=
           start_time + 2 * sync_duration + vote_timeout_.GetTimeout();
  };
  const auto is_decided = [&](const StatusMap& votes) {
    if (replica.GetPromisedEpoch() == request.epoch() &&
        replica.GetSyncedState().promised_epoch() < request.epoch() &&
        context_.storage_status.ok()) {
      sync_duration = context_.GetTime() - start_time;
    }
    return has_won(votes) || has_timed_out() || context_.is_dropped ||
           replica.GetPromisedEpoch() > request.epoch();
  };
  const StatusMap votes = co_await context_.CollectStatuses(
      GetMembers(configuration), kVote, request, is_decided, kMaxVoteTimeout);
  if (has_won(votes) || has_timed_out()) {
    vote_timeout_.RecordCall(absl::OkStatus(),
                             context_.GetTime() - start_time - sync_duration);
  }
  if (!has_won(votes)) co_return MakeQuorumError(configuration, votes);

  // A voter that restarts recovers its promise from the other voters, so all
  // promises must have existed at one instant: check that no voter restarted.
  const auto select_confirmed_votes = [&](const StatusMap& statuses) {
    return SelectStatuses(votes, [&](const auto& vote) {
      const auto status = statuses.find(vote.first);
      return status != statuses.end() &&
             status->second.incarnation_id() == vote.second.incarnation_id();
    });
  };
  const auto is_confirmed = [&](const StatusMap& statuses) {
    return has_won(select_confirmed_votes(statuses));
  };
  const StatusMap statuses = co_await context_.CollectStatuses(
      GetMembers(configuration), kGetStatus, proto::LogStatusRequest(),
      is_confirmed);
  if (!is_confirmed(statuses))
    co_return MakeQuorumError(configuration, statuses);
  co_return select_confirmed_votes(statuses);
}

}  // namespace sivf::replication
