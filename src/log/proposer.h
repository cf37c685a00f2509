#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "log/applier.h"
#include "log/feed_client.h"
#include "log/log_context.h"

namespace sivf::replication {

// Forwards this node's appends to the leader, one request at a time.
//
// A request is bound to one epoch, whose leader appends it at most once. Epochs
// never decrease along the log, so a proposal that is not applied before an
// entry of a later epoch never will be, and only then is it sent again.
class Proposer {
 public:
  Proposer(LogContext& context, const Applier& applier, FeedClient& feed);

  // Has the contract of ReplicatedLog::AppendWithPriority.
  Result<LogIndex> Append(std::string payload, DiskPriority priority,
                          MonotonicTime deadline);

  void HandleAppliedEntry(LogIndex index, const proto::LogEntry& entry,
                          absl::Status outcome);

  // Fails the proposals that the restored checkpoint may include.
  void HandleCheckpoint();

  void FailAll(const absl::Status& status);

 private:
  struct Proposal {
    std::string payload;
    DiskPriority priority;
    Promise<absl::StatusOr<LogIndex>> result;
  };

  void StartEpoch();
  void StartSending();
  proto::LogProposeRequest TakeRequest();
  Task<> SendRequests(Epoch epoch, NodeId leader_node_id);
  bool HasWaitingProposal(const proto::LogProposeRequest& request) const;
  void ResolveProposal(uint64_t number, absl::StatusOr<LogIndex> result);

  LogContext& context_;
  const Applier& applier_;
  FeedClient& feed_;
  uint64_t history_number_ = 0;  // Of the applied entries.
  Epoch epoch_ = 0;              // Of the last applied entry.
  NodeId leader_node_id_;
  bool is_sending_ = false;                 // In `epoch_`.
  std::map<uint64_t, Proposal> proposals_;  // By proposal number.
  uint64_t proposal_count_ = 0;
  uint64_t last_sent_number_ = 0;  // In `epoch_`.
  uint64_t request_count_ = 0;
  size_t pending_byte_count_ = 0;
};

}  // namespace sivf::replication
