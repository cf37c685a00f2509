#pragma once

#include <boost/json/value.hpp>

#include "base/status.h"
#include "base/task.h"
#include "rpc/endpoint.h"

namespace sivf {

class AsioEventLoop;

// Yields the response to GET /v1/cluster with these fields added:
//   nodes[].ready, nodes[].waiting_reason   From that node's own /readyz.
//   nodes[].warnings, .available_disk_bytes From its own /v1/cluster.
//   collections[].description               The response to GET, or else
//   collections[].unavailable_reason        its error message.
//
// Fails only if none of `endpoints` describes the cluster. An unreachable node
// or unavailable collection delays the result by a few seconds at most.
Task<absl::StatusOr<boost::json::value>> FetchClusterStatus(
    AsioEventLoop& loop, ClusterEndpoints endpoints);

// Yields FailedPrecondition if a node without a lease still serves a collection
// for which any node at `endpoints` is not ready. Ignores unreachable nodes.
Task<absl::Status> CheckLostNodesAreStopped(AsioEventLoop& loop,
                                            ClusterEndpoints endpoints);

}  // namespace sivf
