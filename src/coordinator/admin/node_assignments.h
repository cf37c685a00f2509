// Determines what a draining node still holds.

#pragma once

#include <memory>
#include <vector>

#include "cluster/cluster_directory.h"
#include "metadata/collection_registry.h"
#include "service/service.h"

namespace sivf {

using CollectionList = std::vector<std::shared_ptr<Collection>>;

CollectionList CopyCollections(const CollectionRegistry& registry);

// Yields OK once the latest state of each collection includes every command
// that was acknowledged before this call.
Task<absl::Status> RefreshSnapshots(EventLoop& loop, CollectionList collections,
                                    MonotonicTime deadline);

// Makes each log reject the commands that were prepared with earlier node
// states. The latest snapshots then include all that it has accepted.
Task<absl::Status> FenceCollections(EventLoop& loop, CollectionList collections,
                                    MonotonicTime deadline);

// Counts what the latest applied states of `collections` assign to the node.
NodeAssignments CountAssignments(const CollectionList& collections,
                                 const proto::NodeIntent& intent);

// Counts all that the node holds, also for work that is not committed yet. If
// both counts are 0, the node receives no file or log replica until it is
// active again. Requires that the store has a state other than ACTIVE for the
// node.
Task<absl::StatusOr<NodeAssignments>> CountRemainingAssignments(
    const NodeContext& context, ClusterDirectory& directory,
    CollectionList collections, proto::NodeIntent intent,
    MonotonicTime deadline);

}  // namespace sivf
