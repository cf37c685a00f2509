#include "coordinator/search/step_dispatcher.h"

#include <utility>

#include "coordinator/fanout/query_chunks.h"

namespace sivf {
namespace {

// An ordinary batch then waits in the threads' queue once, for its scans,
// instead of once per step. See journal/priority-steps.md.
constexpr size_t kMaxPriorityQueryCount = 256;

}  // namespace

Task<bool> StepDispatcher::RunStep(
    EventLoop& loop, Executor& executor, size_t query_count, Picoseconds work,
    MonotonicTime deadline, absl::FunctionRef<void(size_t, size_t)> body) {
  if (may_run_inline_ &&
      MeasureLoopUtilization(loop.GetTime(), executor) <= kMaxLoopUtilization &&
      work <= kMaxInlineWork && query_count > 0 &&
      query_count <= kChunkQueryCount) {
    if (loop.GetTime() >= deadline) co_return false;
    body(0, query_count);
    co_return true;
  }
  co_return co_await RunQueryChunks(loop,
                                    query_count <= kMaxPriorityQueryCount
                                        ? executor.GetPriorityExecutor()
                                        : executor,
                                    query_count, deadline, body);
}

double StepDispatcher::MeasureLoopUtilization(MonotonicTime now,
                                              const Executor& executor) {
  if (now - interval_start_ >= kMeasurementInterval) {
    const std::chrono::nanoseconds cpu_time = executor.GetThreadCpuTime();
    loop_utilization_ =
        std::chrono::duration<double>(
            cpu_time - std::exchange(interval_start_cpu_time_, cpu_time)) /
        (now - std::exchange(interval_start_, now));
  }
  return loop_utilization_;
}

}  // namespace sivf
