// Spreads the tasks of one step over the workers, so that a slow one delays the
// step only a little. See journal/direct-import.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "controller/pacing.h"
#include "controller/term.h"

namespace sivf {

struct ScheduledTask {
  // The task waits in the queue of the first node. At full speed, one of the
  // others takes it once its own queue is empty. The tasks without nodes share
  // one queue.
  NodeIds node_ids;
  uint64_t row_count = 0;
};

struct Schedule {
  std::string_view name;  // For the job's progress.
  std::vector<ScheduledTask> tasks;
  size_t tasks_per_node = 1;
  size_t shared_task_count = 1;  // The concurrency of the shared queue.
  // These nodes take any task once their own queue is empty.
  NodeIds helper_node_ids;
  Pacing pacing = Pacing::kFullSpeed;
  // At full speed, an idle node that could have taken a slow task runs it too,
  // and the first success cancels the other attempt. Requires that two attempts
  // at a task may both succeed. See journal/bug-slow-worker-delays-import.md.
  bool repeats_slow_tasks = false;
};

// Makes one attempt at the task `index` in `scope`. `node_id` has a free slot
// but may be down, and is empty for the shared queue.
using TaskAttempt = std::function<Task<absl::Status>(
    const Scope& scope, size_t index, const NodeId& node_id)>;

// Runs every task with the retries of RetryStep. A call that takes several
// times as long as the finished tasks fails, and its worker is avoided until
// the step ends. Yields the first error, and starts no task after it.
Task<absl::Status> RunSchedule(const Scope& scope, Schedule schedule,
                               TaskAttempt attempt);

}  // namespace sivf
