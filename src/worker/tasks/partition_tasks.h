// The handlers that partition rows by list and join their IDs. The .proto files
// state their contracts. Each retains its arguments until it finishes.

#pragma once

#include "sivf/worker_peer.pb.h"
#include "sivf/worker_task.pb.h"
#include "worker/tasks/task_context.h"

namespace sivf {

// In partition_task.cc.
Task<absl::StatusOr<proto::PartitionRowsResponse>> PartitionRows(
    const TaskContext& task, const proto::PartitionRowsRequest& request);
Task<absl::StatusOr<proto::RunSet>> ListRuns(
    const TaskContext& task, const proto::ListRunsRequest& request);

// In id_tasks.cc.
Task<absl::StatusOr<proto::JoinRunIdsResponse>> JoinRunIds(
    const TaskContext& task, const proto::JoinRunIdsRequest& request);
Task<absl::StatusOr<proto::RankedIds>> ReadRunIds(
    const TaskContext& task, const proto::ReadRunIdsRequest& request);
Task<absl::StatusOr<proto::DropRunRowsResponse>> DropRunRows(
    const TaskContext& task, const proto::DropRunRowsRequest& request);
Task<absl::StatusOr<proto::FindSegmentsWithIdsResponse>> FindSegmentsWithIds(
    const TaskContext& task, const proto::FindSegmentsWithIdsRequest& request);

}  // namespace sivf
