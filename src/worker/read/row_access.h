// Reading rows of a segment, import part or run, wherever it is stored.

#pragma once

#include <set>
#include <vector>

#include "sivf/worker_peer.pb.h"
#include "worker/tasks/row_selection.h"
#include "worker/tasks/task_context.h"

namespace sivf {

// Reads from the local copy, or else from one of `holder_ids`. Tries the
// `failed_node_ids` last, and adds to them.
Task<absl::StatusOr<RowChunk>> ReadRows(const TaskContext& task,
                                        const proto::ReadRowsRequest& request,
                                        std::vector<NodeId> holder_ids,
                                        std::set<NodeId>& failed_node_ids);

// Serves a peer's ReadRows from the local copy.
Task<absl::StatusOr<proto::ReadRowsResponse>> ServeRows(
    const TaskContext& task, const proto::ReadRowsRequest& request);

}  // namespace sivf
