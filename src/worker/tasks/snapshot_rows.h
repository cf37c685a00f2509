#pragma once

#include "kernels/matrix.h"
#include "metadata/snapshot.h"
#include "worker/index_range.h"
#include "worker/tasks/task_context.h"

namespace sivf {

// Yields the live rows among the `positions` of `snapshot`; see
// metadata/snapshot_row_source.h. Only this node needs to have the snapshot:
// holders return what its delete bitmaps leave, and this node applies its
// change history.
Task<absl::StatusOr<RowBatch>> ReadRowsAtPositions(const TaskContext& task,
                                                   const Snapshot& snapshot,
                                                   IndexRange positions);

}  // namespace sivf
