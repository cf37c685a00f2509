// Recovery of a log that has lost its quorum, at the operator's risk.

#pragma once

#include <optional>
#include <vector>

#include "log/applier.h"
#include "log/log_context.h"

namespace sivf::replication {

// Unless the reachable replicas can elect a leader, makes the node of
// `live_node_ids` with the most recent log the leader of a new configuration.
// Unreachable replicas are replaced by `spare_node_ids` as far as possible.
// Yields the last index of that node, or nullopt if nothing was forced.
Result<std::optional<LogIndex>> RequestForcedRecovery(
    LogContext& context, std::vector<NodeId> live_node_ids,
    std::vector<NodeId> spare_node_ids);

// Declares this node's entries committed, and makes its replica the leader.
Task<absl::Status> ForceLeadership(LogContext& context, Applier& applier,
                                   proto::LogForceRequest request);

}  // namespace sivf::replication
