#pragma once

#include <string>

#include "log/log_context.h"

namespace sivf::replication {

// The passive side of a replica: answers leaders and candidates, and recovers
// from a leader after a restart.
class Follower {
 public:
  explicit Follower(LogContext& context) : context_(context) {}

  // Responds once the entries are synced, or when that fails or takes long.
  Result<proto::LogAppendResponse> HandleAppend(
      proto::LogAppendRequest request);

  // Responds once the promise is synced.
  Result<proto::LogReplicaStatus> HandleVote(proto::LogVoteRequest request);

 private:
  // Sets the recovery target if no later epoch than `epoch` can have been
  // elected with a vote that this replica has forgotten.
  Task<> ConfirmLeader(NodeId leader_node_id, Epoch epoch);

  LogContext& context_;
  bool is_confirming_ = false;
  Epoch last_vote_epoch_ = 0;
};

}  // namespace sivf::replication
