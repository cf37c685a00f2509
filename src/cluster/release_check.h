// Keeps a node out of a cluster in which another release runs.

#pragma once

#include "base/status.h"
#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "cluster/key_value_store.h"

namespace sivf {

// Returns FailedPrecondition if a member of `stored` runs another release. Once
// `node_id` has registered with this release, only a later one counts: a node
// that was started with the previous binary must not prevent restarts.
absl::Status CheckReleases(const ClusterView& stored, const NodeId& node_id);

// Yields the result of CheckReleases for `store`, once the leases of stopped
// nodes have expired. Retries a failed read if `requires_store`, and otherwise
// yields OK. Writes nothing.
Task<absl::Status> CheckStoredReleases(EventLoop& loop, KeyValueStore& store,
                                       NodeId node_id, bool requires_store);

}  // namespace sivf
