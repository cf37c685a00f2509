#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "log/commit_witness.h"
#include "log/disk_admission.h"
#include "log/epoch_store.h"
#include "log/instance_changes.h"
#include "log/log_context.h"

namespace sivf::replication {

// This node's leadership of one epoch: admits proposals, replicates and commits
// entries, and replaces replicas and their instances. It ends when the replica
// is deposed.
class Leader : public std::enable_shared_from_this<Leader> {
 public:
  // Requires that the replica has just become the leader.
  static std::shared_ptr<Leader> Start(LogContext& context);

  explicit Leader(LogContext& context);

  bool IsActive() const;

  // Appends the entries without waiting for their commit. A repeated request
  // gets the same response and appends nothing.
  absl::StatusOr<proto::LogProposeResponse> HandlePropose(
      proto::LogProposeRequest request, const StateMachine& state_machine);

  // Starts or continues a replacement. It is abandoned unless the request is
  // repeated until the new replica has caught up.
  absl::Status HandleReplace(const proto::LogReplaceRequest& request);

 private:
  // What the leader knows about another replica.
  struct Peer {
    // While probing, `sent_index` is unknown and only heartbeats are sent.
    bool is_probing = true;
    // Increases when `sent_index` is reset, which obsoletes pending calls.
    uint64_t generation = 0;
    LogIndex sent_index = 0;
    LogIndex sent_commit_index = 0;
    LogIndex sent_stable_index = 0;
    size_t pending_batch_count = 0;
    size_t pending_heartbeat_count = 0;

    MonotonicTime heartbeat_time;  // When the next heartbeat is due.
    MonotonicTime response_time;
    // When the first call since the last response failed.
    MonotonicTime failure_time = MonotonicTime::max();
    // Since when all responses have had a storage error.
    MonotonicTime storage_failure_time = MonotonicTime::max();
    // Of the last response. The indexes below are those of this instance.
    std::optional<uint64_t> instance_id;
    LogIndex synced_index = 0;  // Reported while recovered.
    LogIndex commit_index = 0;
    proto::LogAppendResponse last_response;
  };

  struct ProposerState {
    uint64_t request_number = 0;
    proto::LogProposeResponse response;
  };

  struct Replacement {
    proto::LogReplaceRequest request;
    MonotonicTime expiry_time;
  };

  Task<> Run();
  Task<> PublishEpoch();
  // Writes what `stored` lacks. Yields the record that the store then has.
  Result<StoredEpoch> UpdateRecord(StoredEpoch stored);
  Task<> ResignWhenUnreachable();
  // Resigns, and leaves the next election to the others.
  void Abstain();

  void AdvanceIndexes();
  void AdvanceInstances();
  void AdvanceReplacement();
  void UpdatePeers();
  ReplicaObservation ObserveReplica(const NodeId& node_id) const;
  ReplicaObservation ObserveProcess(const NodeId& node_id) const;
  // Returns by how much the replica's pending write has exceeded twice the
  // leader's last one, so that equally slow disks cause no exclusion.
  Duration GetWriteDelay(const NodeId& node_id) const;
  ReplicaDisk ObserveDisk(const NodeId& node_id) const;
  // Whether the process that last responded for `node_id` may count.
  bool IsCounted(const NodeId& node_id) const;
  bool IsResponsive(const NodeId& node_id) const;
  bool HasResponsiveQuorum() const;
  // Whether the uncommitted entries are large, and a quorum has failed to store
  // them and lacks the space. Only another leader can drop them.
  bool DoEntriesExceedQuorumSpace() const;
  // Whether every replica responds. While one is excluded, the other two must
  // instead have recovered, so that both disks hold the exclusion.
  bool CanAllReplicasVote() const;
  // Whether the other replicas and the store are fit to elect a successor.
  bool CanPeersElect() const;
  bool IsLeaving() const;
  bool NeedsSuccessor() const;
  std::string FindRefusal(const proto::LogProposeRequest& request) const;

  // Advances `released_index_` if a batch is due. Returns when to call it again
  // for the entries that it withheld.
  MonotonicTime ReleaseEntries();
  void SendEntries(const NodeId& node_id, Peer& peer);
  void SendHeartbeat(const NodeId& node_id, Peer& peer);
  void SendAppend(const NodeId& node_id, Peer& peer, const EntryRange& range);
  void HandleAppendResponse(
      const NodeId& node_id, Peer& peer, uint64_t generation,
      const absl::StatusOr<proto::LogAppendResponse>& response);

  LogContext& context_;
  Replica& replica_;
  const Epoch epoch_;
  const MonotonicTime start_time_;
  LogIndex released_index_;  // The last entry that may be sent to peers.
  MonotonicTime next_release_time_ = MonotonicTime::min();
  bool is_store_available_ = true;  // At the last read of the log's record.
  CommitWitness witness_;
  // As in Peer, for this replica.
  MonotonicTime storage_failure_time_ = MonotonicTime::max();
  // Shared with pending calls, which may outlive a peer's membership.
  std::map<NodeId, std::shared_ptr<Peer>> peers_;
  std::map<uint64_t, ProposerState> proposers_;
  std::optional<Replacement> replacement_;
  // No later entry satisfies StateMachine::IsReplacementFence.
  LogIndex fence_index_;
};

}  // namespace sivf::replication
