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
  if (may_run_inline_ && !IsLoopBusy(loop.GetTime(), executor) &&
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

bool StepDispatcher::IsLoopBusy(MonotonicTime now, const Executor& executor) {
  if (now - interval_start_ >= kMeasurementInterval) {
    const std::chrono::nanoseconds cpu_time = executor.GetThreadCpuTime();
    is_loop_busy_ =
        cpu_time - std::exchange(interval_start_cpu_time_, cpu_time) >
        kMaxLoopUtilization * (now - std::exchange(interval_start_, now));
  }
  return is_loop_busy_;
}

}  // namespace sivf
