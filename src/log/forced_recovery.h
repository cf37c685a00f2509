// Recovery of a log that has lost its quorum, at the operator's risk.

#pragma once

#include <optional>
#include <vector>

#include "cluster/zone_map.h"
#include "log/applier.h"
#include "log/feed_client.h"
#include "log/log_context.h"

namespace sivf::replication {

// The request that restarts a log, and its recipient.
struct RecoveryPlan {
  NodeId leader_node_id;
  proto::LogForceRequest request;
  // Every entry that was acknowledged with at most this index is kept.
  LogIndex last_kept_index = 0;
  // A greater committed index shows that a forced recovery has taken effect.
  LogIndex max_unforced_index = 0;
};

// Selects the node with the most recent log as the leader, and replaces the
// unreachable replicas by `spare_node_ids`, preferably of other `zones`.
// Changes no node. Yields nullopt if the log has a quorum or will regain one.
// Otherwise, yields Unavailable while a node of `live_node_ids`, or a replica
// whose process responds, reports no status: it may hold the most recent
// entries. Yields FailedPrecondition if the former replicas cannot be fenced,
// unless `are_nodes_stopped`.
Result<std::optional<RecoveryPlan>> PlanForcedRecovery(
    LogContext& context, std::vector<NodeId> live_node_ids,
    std::vector<NodeId> spare_node_ids, const ZoneMap& zones,
    bool are_nodes_stopped);

// Sends the plan's request. After an error, it may still take effect.
Task<absl::Status> RequestForcedRecovery(LogContext& context,
                                         RecoveryPlan plan);

// Fences the former replicas, declares this node's entries committed, and makes
// its replica the leader.
// Repeats the checks of PlanForcedRecovery first, and fails without a change if
// they, or an election that begins after them, contradict the request.
Task<absl::Status> ForceLeadership(LogContext& context, Applier& applier,
                                   FeedClient& feed_client,
                                   std::vector<NodeId> live_node_ids,
                                   proto::LogForceRequest request);

}  // namespace sivf::replication
