#pragma once

#include <memory>
#include <string>
#include <vector>

#include "log/applier.h"
#include "log/candidate.h"
#include "log/feed_client.h"
#include "log/feed_server.h"
#include "log/file_review.h"
#include "log/follower.h"
#include "log/log_context.h"
#include "log/log_storage.h"
#include "log/peer_health.h"
#include "log/proposer.h"
#include "log/read_index.h"
#include "log/replicated_log.h"
#include "log/spare_checkpoint.h"

namespace sivf::replication {

// One log on one node: owns its components and directs each call to one.
class LogNode final : public ReplicatedLog,
                      public std::enable_shared_from_this<LogNode> {
 public:
  LogNode(const NodeContext& node, CollectionId collection_id,
          const std::vector<NodeId>& initial_replica_node_ids,
          StateMachine& state_machine,
          LogService::GetLiveNodeIds get_live_node_ids, LogOptions options,
          RelayRouter& router, RecoveryLease& lease, Semaphore transfer_slots,
          std::shared_ptr<EntryRetention::ByteCounts> node_entry_bytes);

  // Requires that a shared_ptr owns this object.
  void Start();

  Result<LogIndex> AppendWithPriority(std::string payload,
                                      DiskPriority priority,
                                      MonotonicTime deadline) override;
  Result<LogIndex> GetReadIndex(MonotonicTime deadline) override;
  Task<absl::Status> WaitUntilApplied(LogIndex index,
                                      MonotonicTime deadline) override;
  Task<absl::Status> WaitUntilReplicasRecover(MonotonicTime deadline) override;
  Task<absl::Status> WaitUntilSuspensionsEnd(MonotonicTime deadline) override;
  Task<absl::Status> ReplaceReplica(NodeId old_node_id, NodeId new_node_id,
                                    MonotonicTime deadline,
                                    ReplacementCheck check) override;
  Result<std::optional<LogIndex>> ForceRecovery(
      std::vector<NodeId> spare_node_ids, ZoneMap zones, bool are_nodes_stopped,
      MonotonicTime deadline) override;
  Task<bool> PreserveEntries(LogIndex index) override;
  void SetKeepsSpareCheckpoint(bool keeps_checkpoint) override {
    spare_checkpoint_.SetPermanent(keeps_checkpoint);
  }
  LogStatus GetStatus() const override;
  proto::LogPrefix GetAppliedPrefix() const override;
  void Drop() override;

  // See LogService::ProbeStorage.
  void ProbeStorage();

  // See LogService::HandOverLogs.
  Task<absl::Status> HandOver(MonotonicTime deadline);

  FileReview& GetFileReview() { return file_review_; }

  // Whether the RPC handlers may be called.
  bool IsServing() const { return context_.is_loaded && !context_.is_dropped; }

  Result<proto::LogReplicaStatus> Handle(proto::LogStatusRequest request);
  Result<proto::LogReplicaStatus> Handle(proto::LogVoteRequest request);
  Result<proto::LogAppendResponse> Handle(proto::LogAppendRequest request);
  Result<proto::LogProposeResponse> Handle(proto::LogProposeRequest request);
  Result<proto::LogFetchResponse> Handle(proto::LogFetchRequest request);
  Result<proto::LogCheckpointResponse> Handle(
      proto::LogCheckpointRequest request);
  Result<proto::LogReplaceResponse> Handle(proto::LogReplaceRequest request);
  Result<proto::LogForceResponse> Handle(proto::LogForceRequest request);

 private:
  Task<> Run();
  // Applies one read index. A replica then obtains one periodically.
  Task<> CatchUp();
  Task<> RecordFirstCatchUp();
  Task<> SyncLastStableIndex();
  Task<> MaintainLease();
  Task<> RecordEndOfStart();
  Task<> WaitUntilStarted();
  bool IsStarted() const;
  // Whether this replica follows a confirmed leader that reaches a quorum, so
  // that it needs only syncs to be recovered and admitted.
  bool IsJoining() const;
  // Polls the store on a replica until it names no earlier instance.
  Task<> ConfirmInstanceIsStored();
  bool IsMemberNode() const;
  bool IsAdmissionRecent() const;
  bool HasReachedCatchUpIndex() const;
  bool HasDivergedFromQuorum() const;
  bool IsCaughtUp() const;
  Task<> StopWhenReplaced();
  Task<absl::Status> ApplyReadIndex(MonotonicTime deadline);
  std::string GetWaitingReason() const;
  absl::StatusOr<Leader*> GetLeader() const;

  const LogService::GetLiveNodeIds get_live_node_ids_;
  LogContext context_;
  PeerHealth health_;
  Applier applier_;
  FileReview file_review_;
  LogStorage storage_;
  SpareCheckpoint spare_checkpoint_;
  Follower follower_;
  Candidate candidate_;
  ReadIndexClient read_index_;
  FeedServer feed_server_;
  FeedClient feed_client_;
  Proposer proposer_;
  // OK once a read index obtained by this process is applied.
  absl::Status catch_up_status_;
  MonotonicTime
      read_start_time_;  // Of the last read index that CatchUp obtained.
  // A replica's first read index since it last may not have counted.
  std::optional<LogIndex> catch_up_index_;
  bool is_starting_ = true;
  bool has_been_caught_up_ = false;
  bool is_instance_stored_ = false;
  bool is_forcing_leadership_ = false;
};

}  // namespace sivf::replication
