#include "log/replica.h"

#include <algorithm>
#include <utility>

namespace sivf::replication {

Replica::Replica(NodeId node_id, uint64_t instance_id,
                 Configuration initial_configuration)
    : node_id_(std::move(node_id)),
      instance_id_(instance_id),
      log_({}, initial_configuration),
      committed_configuration_(std::move(initial_configuration)) {}

void Replica::Restore(EntryLog log, const proto::LogReplicaState& state,
                      LogIndex stable_index) {
  log_ = std::move(log);
  synced_index_ = log_.GetLastIndex();
  synced_state_ = state;
  is_complete_ = state.is_complete();
  is_storing_ = synced_index_ > 0;
  ObserveEpoch(std::max(state.promised_epoch(), log_.GetLast().epoch));
  RaiseStableIndex(stable_index);
  LearnCommittedConfiguration(state.committed_configuration());
  // Peers or the store may have supplied a configuration during the load.
  DetectRollback();
}

LogIndex Replica::GetMatchedIndex() const {
  return std::max(matched_index_, commit_index_);
}

const Configuration& Replica::GetConfiguration() const {
  const Configuration& last = log_.GetConfigurationAt(log_.GetLastIndex());
  return GetPosition(last) > GetPosition(committed_configuration_)
             ? last
             : committed_configuration_;
}

bool Replica::HasDivergedFrom(const History& committed) const {
  return HaveDiverged(
      {committed_configuration_, log_.GetPositionAt(commit_index_)}, committed);
}

proto::LogReplicaStatus Replica::GetStatus() const {
  proto::LogReplicaStatus status;
  status.set_promised_epoch(promised_epoch_);
  *status.mutable_last() = log_.GetLast().ToProto();
  *status.mutable_commit() = log_.GetPositionAt(commit_index_).ToProto();
  *status.mutable_configuration() = GetConfiguration();
  *status.mutable_committed_configuration() = committed_configuration_;
  status.set_is_complete(IsComplete());
  status.set_is_recovered(IsRecovered());
  status.set_is_readable(IsReadable());
  status.set_is_leader(is_leader_);
  status.set_instance_id(instance_id_);
  status.set_has_counted(has_counted_);
  return status;
}

void Replica::ObserveEpoch(Epoch epoch) {
  if (epoch <= promised_epoch_) return;
  promised_epoch_ = epoch;
  is_leader_ = false;
  matched_index_ = 0;
}

absl::Status Replica::HandleVote(const proto::LogVoteRequest& request) {
  if (request.epoch() <= promised_epoch_ ||
      !IsRecentEnough(Position::FromProto(request.last()), GetStatus())) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s has promised epoch %d and holds index %d; the candidate has epoch "
        "%d and index %d",
        node_id_, promised_epoch_, log_.GetLastIndex(), request.epoch(),
        request.last().index()));
  }
  ObserveEpoch(request.epoch());
  is_storing_ = true;
  // This process must form no quorum with a replaced one while it lacks the
  // candidate's first entry.
  if (request.resets_recovery()) ResetRecovery();
  return absl::OkStatus();
}

void Replica::BecomeLeader(Configuration configuration) {
  is_leader_ = true;
  AppendConfiguration(std::move(configuration));
  if (!has_reached_target_) SetRecoveryTarget(log_.GetLast());
}

void Replica::AppendProposal(proto::LogEntry entry) {
  SIVF_CHECK(is_leader_);
  entry.set_epoch(promised_epoch_);
  log_.Append(std::move(entry));
}

void Replica::AppendConfiguration(Configuration configuration) {
  *configuration.mutable_position() =
      Position{promised_epoch_, log_.GetLastIndex() + 1}.ToProto();
  configuration.set_leader_node_id(node_id_);
  configuration.set_commit_index(commit_index_);
  proto::LogEntry entry;
  *entry.mutable_configuration() = std::move(configuration);
  AppendProposal(std::move(entry));
}

void Replica::AdvanceCommitIndex(LogIndex quorum_synced_index) {
  // A later leader may overwrite an entry of an earlier epoch although a quorum
  // holds it, so such an entry commits only with one of this epoch.
  if (log_.Contains({promised_epoch_, quorum_synced_index})) {
    RaiseCommitIndex(quorum_synced_index);
  }
}

void Replica::AdvanceStableIndex(LogIndex quorum_commit_index) {
  RaiseStableIndex(quorum_commit_index);
}

bool Replica::HandleAppend(proto::LogAppendRequest request) {
  if (request.epoch() < promised_epoch_) return false;
  ObserveEpoch(request.epoch());
  is_storing_ = true;
  LearnCommittedConfiguration(request.committed_configuration());
  const LogIndex end_index = GetEndPosition(request.batch()).index;
  const bool is_accepted = MergeBatch(std::move(*request.mutable_batch()));
  if (is_accepted) matched_index_ = std::max(matched_index_, end_index);
  LearnCommitFrom(request.leader_node_id(), request.leader_instance_id(),
                  std::min(request.commit_index(), GetMatchedIndex()));
  RaiseStableIndex(std::min(request.stable_index(), GetMatchedIndex()));
  return is_accepted;
}

proto::LogAppendResponse Replica::MakeAppendResponse(bool is_accepted) const {
  proto::LogAppendResponse response;
  response.set_promised_epoch(promised_epoch_);
  response.set_is_accepted(is_accepted);
  response.set_matched_index(GetMatchedIndex());
  response.set_synced_index(std::min(synced_index_, GetMatchedIndex()));
  response.set_commit_index(commit_index_);
  response.set_stable_index(stable_index_);
  response.set_is_recovered(IsRecovered());
  response.set_instance_id(instance_id_);
  response.set_has_counted(has_counted_);
  return response;
}

void Replica::LearnStableEntries(proto::LogBatch batch) {
  const Position end = GetEndPosition(batch);
  ObserveEpoch(end.epoch);
  if (MergeBatch(std::move(batch))) RaiseStableIndex(end.index);
}

void Replica::LearnCommit(const proto::LogCommitWitness& witness) {
  const Position position = Position::FromProto(witness.position());
  if (log_.Contains(position)) {
    LearnCommitFrom(witness.node_id(), witness.instance_id(), position.index);
  }
}

void Replica::LearnCommittedConfiguration(const Configuration& configuration) {
  if (GetPosition(configuration) > GetPosition(committed_configuration_) &&
      !HasDivergedFrom({configuration})) {
    committed_configuration_ = configuration;
    ObserveEpoch(configuration.position().epoch());
    DetectRollback();
  }
  UpdateRole();
}

// An exclusion commits only with both other replicas, so a disk that lacks it
// was rolled back. The copy of a peer must not stand in for it.
void Replica::DetectRollback() {
  if (!has_reached_target_ &&
      !GetExcludedNodeId(committed_configuration_).empty() &&
      !IsSuspended(committed_configuration_, node_id_) &&
      log_.GetLast() < GetPosition(committed_configuration_)) {
    is_complete_ = false;
  }
}

bool Replica::LearnStablePosition(Position position) {
  if (position.index > commit_index_ && !log_.Contains(position)) return true;
  RaiseStableIndex(position.index);
  return false;
}

void Replica::ResetToCheckpoint(const proto::LogCheckpointHeader& header) {
  const Position position = Position::FromProto(header.position());
  ObserveEpoch(position.epoch);
  log_ = EntryLog(position, header.configuration());
  synced_index_ = std::min(synced_index_, commit_index_);
  matched_index_ = 0;
  RaiseStableIndex(position.index);
}

bool Replica::IsRecovered() const {
  return has_reached_target_ && IsComplete();
}

bool Replica::IsReadable() const {
  return has_reached_target_ &&
         log_.GetPositionAt(commit_index_) >= recovery_target_;
}

bool Replica::NeedsRecoveryTarget() const {
  return is_storing_ && !has_reached_target_ &&
         (!recovery_target_ || recovery_target_->epoch != promised_epoch_);
}

void Replica::SetRecoveryTarget(Position target) {
  if (has_reached_target_) return;
  // A vote during the confirmation of `target` may have reset the recovery,
  // which must then wait for the first entry of that later epoch.
  if (target.epoch != 0 && target.epoch < promised_epoch_) return;
  recovery_target_ = target;
  UpdateRole();
}

bool Replica::IsAdmitted() const {
  return IsCounted(committed_configuration_, node_id_, instance_id_) &&
         IsCounted(GetConfiguration(), node_id_, instance_id_);
}

bool Replica::NamesOtherInstance(const NodeId& node_id,
                                 uint64_t instance_id) const {
  // Either alone may be one that is overwritten or outdated.
  return HasOtherInstance(committed_configuration_, node_id, instance_id) &&
         HasOtherInstance(GetConfiguration(), node_id, instance_id);
}

proto::LogReplicaState Replica::GetState() const {
  proto::LogReplicaState state;
  state.set_promised_epoch(promised_epoch_);
  state.set_is_complete(is_complete_);
  *state.mutable_committed_configuration() = committed_configuration_;
  return state;
}

bool Replica::HasUnsyncedState() const {
  return synced_state_.promised_epoch() != promised_epoch_ ||
         synced_state_.is_complete() != is_complete_ ||
         GetPosition(synced_state_.committed_configuration()) !=
             GetPosition(committed_configuration_);
}

void Replica::MarkStateSynced(const proto::LogReplicaState& state) {
  synced_state_ = state;
}

void Replica::MarkEntriesSynced(Position position) {
  if (log_.Contains(position)) MarkCheckpointSynced(position.index);
}

void Replica::DiscardUnsyncedEntries() {
  SIVF_CHECK(!is_leader_);
  log_.TruncateAfter(std::max(synced_index_, commit_index_));
  matched_index_ = std::min(matched_index_, log_.GetLastIndex());
}

void Replica::MarkCheckpointSynced(LogIndex index) {
  synced_index_ = std::max(synced_index_, index);
  UpdateRole();
}

bool Replica::IsReplaced() const {
  return is_storing_ && !IsMember(GetConfiguration(), node_id_) &&
         !IsMember(committed_configuration_, node_id_);
}

void Replica::StopStoring() {
  is_storing_ = false;
  is_complete_ = false;
  ResetRecovery();
  synced_index_ = 0;
}

void Replica::ResetRecovery() {
  has_reached_target_ = false;
  recovery_target_.reset();
}

bool Replica::IsComplete() const {
  // If the flag counted before it is durable, a restart of all replicas could
  // leave no election quorum although no disk has lost anything.
  return is_complete_ && synced_state_.is_complete();
}

bool Replica::MergeBatch(proto::LogBatch batch) {
  const std::optional<LogIndex> kept_index =
      log_.Merge(std::move(batch), commit_index_);
  if (!kept_index) return false;
  synced_index_ = std::min(synced_index_, *kept_index);
  matched_index_ = std::min(matched_index_, *kept_index);
  // A reader that follows the new configuration must not miss the entries that
  // were committed under the previous one.
  RaiseCommitIndex(log_.GetConfigurationAt(log_.GetLastIndex()).commit_index());
  return true;
}

void Replica::RaiseCommitIndex(LogIndex index) {
  commit_index_ = std::max(commit_index_, index);
  LearnCommittedConfiguration(log_.GetConfigurationAt(commit_index_));
}

void Replica::RaiseStableIndex(LogIndex index) {
  SIVF_CHECK(index <= log_.GetLastIndex());
  stable_index_ = std::max(stable_index_, index);
  RaiseCommitIndex(index);
}

void Replica::LearnCommitFrom(const NodeId& witness_node_id,
                              uint64_t witness_instance_id, LogIndex index) {
  RaiseCommitIndex(index);
  const Configuration& configuration = GetConfiguration();
  if (HasQuorum(configuration, [&](const NodeId& node_id) {
        return (node_id == node_id_ &&
                IsCounted(configuration, node_id, instance_id_)) ||
               (node_id == witness_node_id &&
                IsCounted(configuration, node_id, witness_instance_id));
      })) {
    RaiseStableIndex(index);
  }
}

void Replica::UpdateRole() {
  if (IsMember(GetConfiguration(), node_id_)) is_storing_ = true;
  if (!has_reached_target_ && recovery_target_ &&
      synced_index_ >= recovery_target_->index &&
      (log_.Contains(*recovery_target_) ||
       commit_index_ >= recovery_target_->index)) {
    has_reached_target_ = true;
    is_complete_ = true;
  }
  // A configuration without instances does not tell two processes apart.
  has_counted_ =
      has_counted_ || (has_reached_target_ && IsAdmitted() &&
                       !committed_configuration_.instances().empty());
}

bool IsRecentEnough(Position last, const proto::LogReplicaStatus& status) {
  return last >= Position::FromProto(status.last()) &&
         last >= GetPosition(status.committed_configuration());
}

}  // namespace sivf::replication
