// Recovery of a collection that has lost data, at the operator's risk.

#pragma once

#include <memory>

#include "cluster/cluster_directory.h"
#include "metadata/collection.h"
#include "service/service.h"

namespace sivf {

// Restarts the collection's log if it cannot recover safely, then discards the
// segments of which no reachable node has an intact copy. Discards nothing if a
// node that has a lease or responds to a ping does not report what it holds.
// Changes nothing in a collection that is healthy or can repair itself. See
// ReplicatedLog::ForceRecovery for `are_nodes_stopped`.
Task<CollectionRecovery> RecoverCollection(
    const NodeContext& context, ClusterDirectory& directory,
    std::shared_ptr<Collection> collection, bool are_nodes_stopped);

}  // namespace sivf
