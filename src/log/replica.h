#pragma once

#include <optional>

#include "base/status.h"
#include "log/configuration.h"
#include "log/entry_log.h"
#include "log/history.h"

namespace sivf::replication {

// The consensus state of one node, and every rule that changes it. A node that
// is no member of the configuration holds the same state, in memory only.
// Performs no I/O and reads no clock. Not thread-safe.
//
// An entry is committed once a quorum has synced it, and stable once a quorum
// knows that it is committed. Only stable entries are applied or distributed.
class Replica {
 public:
  Replica(NodeId node_id, uint64_t instance_id,
          Configuration initial_configuration);

  // Adopts the contents of the disk, before any entry is added.
  void Restore(EntryLog log, const proto::LogReplicaState& state,
               LogIndex stable_index);

  const EntryLog& GetLog() const { return log_; }
  Epoch GetPromisedEpoch() const { return promised_epoch_; }
  LogIndex GetCommitIndex() const { return commit_index_; }
  LogIndex GetStableIndex() const { return stable_index_; }
  LogIndex GetSyncedIndex() const { return synced_index_; }
  // The log equals that of the promised epoch's leader up to this index.
  LogIndex GetMatchedIndex() const;
  bool IsLeader() const { return is_leader_; }

  // Returns the newest known configuration, committed or not.
  const Configuration& GetConfiguration() const;
  const Configuration& GetCommittedConfiguration() const {
    return committed_configuration_;
  }

  // Whether `committed` contradicts this replica's committed entries.
  bool HasDivergedFrom(const History& committed) const;

  // Leaves `incarnation_id` and `has_live_leader` unset.
  proto::LogReplicaStatus GetStatus() const;

  // Elections

  // Raises the promised epoch to at least `epoch`, which deposes a leader.
  void ObserveEpoch(Epoch epoch);

  // Promises the request's epoch, or returns FailedPrecondition. The vote
  // counts once GetSyncedState has that epoch.
  absl::Status HandleVote(const proto::LogVoteRequest& request);

  // Requires a won election for the promised epoch. Appends `configuration` as
  // the epoch's first entry.
  void BecomeLeader(Configuration configuration);
  void Resign() { is_leader_ = false; }

  // The leader's operations

  void AppendProposal(proto::LogEntry entry);
  void AppendConfiguration(Configuration configuration);

  // Takes the highest indexes that a quorum has synced, and knows as committed.
  void AdvanceCommitIndex(LogIndex quorum_synced_index);
  void AdvanceStableIndex(LogIndex quorum_commit_index);

  // Learning from other nodes

  // Returns whether the log now contains the request's batch.
  bool HandleAppend(proto::LogAppendRequest request);
  proto::LogAppendResponse MakeAppendResponse(bool is_accepted) const;

  void LearnStableEntries(proto::LogBatch batch);
  void LearnCommit(const proto::LogCommitWitness& witness);
  // Ignores a configuration of a diverged history.
  void LearnCommittedConfiguration(const Configuration& configuration);

  // Makes the checkpoint's position stable. Returns false if the log contains
  // it, so that the state machine needs only entries.
  bool LearnStablePosition(Position position);

  // Replaces the log by a checkpoint that it does not contain.
  void ResetToCheckpoint(const proto::LogCheckpointHeader& header);

  void TrimLog(LogIndex max_index, size_t max_byte_count) {
    log_.Trim(max_index, max_byte_count);
  }

  // Recovery

  // Whether the replica holds all that its instance has acknowledged. Its votes
  // and acknowledgments then count, unless the configuration says otherwise.
  bool IsRecovered() const;

  // Whether its commit index counts toward a read index.
  bool IsReadable() const;

  // Whether it has no usable recovery target.
  bool NeedsRecoveryTarget() const;

  // `target` is the last position of a leader whose epoch was confirmed after
  // this process started, or zero if no epoch had been claimed by then. The
  // replica is recovered once it has synced `target`.
  void SetRecoveryTarget(Position target);

  // Whether a committed and the newest configuration count this instance.
  bool IsAdmitted() const;

  // Whether the process that sent `report`, a status or an append response, has
  // counted for `node_id`, and a committed configuration has replaced it.
  template <typename Report>
  bool IsFormerProcess(const NodeId& node_id, const Report& report) const {
    return report.has_counted() &&
           NamesOtherInstance(node_id, report.instance_id());
  }

  // Whether that holds for this process.
  bool IsFormerProcess() const {
    return has_counted_ && NamesOtherInstance(node_id_, instance_id_);
  }

  // Storage

  // Whether the entries belong on disk.
  bool IsStoring() const { return is_storing_; }

  proto::LogReplicaState GetState() const;
  const proto::LogReplicaState& GetSyncedState() const { return synced_state_; }
  bool HasUnsyncedState() const;
  void MarkStateSynced(const proto::LogReplicaState& state);

  // Records that the disk holds the log that ends at `position`.
  void MarkEntriesSynced(Position position);

  // Forgets the entries that are neither synced nor known to be committed, as a
  // restart would. Requires that this replica does not lead.
  void DiscardUnsyncedEntries();

  // Records that the disk holds a checkpoint of the stable `index`.
  void MarkCheckpointSynced(LogIndex index);

  // Whether a committed configuration makes this node's files unnecessary.
  bool IsReplaced() const;

  // Withdraws from all quorums, so that the entries on disk can be deleted.
  void StopStoring();

 private:
  bool IsComplete() const;
  bool NamesOtherInstance(const NodeId& node_id, uint64_t instance_id) const;
  bool MergeBatch(proto::LogBatch batch);
  void RaiseCommitIndex(LogIndex index);
  void RaiseStableIndex(LogIndex index);
  void LearnCommitFrom(const NodeId& witness_node_id,
                       uint64_t witness_instance_id, LogIndex index);
  void DetectRollback();
  void ResetRecovery();
  void UpdateRole();

  const NodeId node_id_;
  const uint64_t instance_id_;
  EntryLog log_;
  Configuration committed_configuration_;
  Epoch promised_epoch_ = 0;
  bool is_leader_ = false;
  LogIndex matched_index_ = 0;
  LogIndex commit_index_ = 0;
  LogIndex stable_index_ = 0;

  std::optional<Position> recovery_target_;
  bool has_reached_target_ = false;
  bool is_complete_ = false;
  bool has_counted_ = false;

  bool is_storing_ = false;
  LogIndex synced_index_ = 0;
  proto::LogReplicaState synced_state_;
};

// Returns whether a voter with `status` accepts a candidate whose log ends at
// `last`: that log must contain every entry that the voter may have committed.
bool IsRecentEnough(Position last, const proto::LogReplicaStatus& status);

}  // namespace sivf::replication
