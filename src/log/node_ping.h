#pragma once

#include "base/task.h"
#include "cluster/node_context.h"

namespace sivf::replication {

// Yields whether a process of `node_id` responds within 2 s. It does so without
// a lease, and while it loads its logs.
Task<bool> PingNode(const NodeContext& context, NodeId node_id);

// Makes `node_id` ping this node at its registered address. Yields Unavailable
// if that fails.
Task<absl::Status> CheckReachabilityFrom(const NodeContext& context,
                                         NodeId node_id);

}  // namespace sivf::replication
