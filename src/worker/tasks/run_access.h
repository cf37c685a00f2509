// Reading the runs of this worker.

#pragma once

#include <memory>
#include <vector>

#include "sivf/worker_peer.pb.h"
#include "worker/tasks/row_selection.h"
#include "worker/tasks/task_context.h"

namespace sivf {

// Returns the runs in order, or Aborted if this process lacks one.
absl::StatusOr<std::vector<std::shared_ptr<RowRun>>> FindRuns(
    const TaskContext& task, const proto::RunSet& run_set);

// Reads the rows that `request.runs()` have in `request.lists()`. Forgets a run
// whose file is unreadable, so that the controller creates it again.
Task<absl::StatusOr<RowChunk>> ReadRunRows(
    const TaskContext& task, const proto::ReadRowsRequest& request);

}  // namespace sivf
