#pragma once

#include <chrono>
#include <cstddef>

#include "absl/functional/function_ref.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "base/task.h"
#include "coordinator/fanout/scan_cost.h"

namespace sivf {

// The rough CPU time to read a byte of centroids or tail rows, with cold
// caches.
inline constexpr Picoseconds kStepByteTime{120};

// Chooses the thread for the steps of a search before and after its scans. Use
// it on the event loop.
class StepDispatcher {
 public:
  static constexpr Duration kMaxInlineWork = 1ms;
  static constexpr Duration kMeasurementInterval = 50ms;
  static constexpr double kMaxLoopUtilization = 0.4;

  // With `may_run_inline`, a short step runs on the loop while that has time to
  // spare, which saves two thread wake-ups. See journal/inline-steps.md.
  explicit StepDispatcher(bool may_run_inline = false)
      : may_run_inline_(may_run_inline) {}

  // Like RunQueryChunks. `work` is the estimated CPU time of all queries.
  Task<bool> RunStep(EventLoop& loop, Executor& executor, size_t query_count,
                     Picoseconds work, MonotonicTime deadline,
                     absl::FunctionRef<void(size_t, size_t)> body);

  // Returns the share of the last interval for which the loop has run.
  double MeasureLoopUtilization(MonotonicTime now, const Executor& executor);

 private:
  bool may_run_inline_;
  double loop_utilization_ = 0;
  MonotonicTime interval_start_;
  std::chrono::nanoseconds interval_start_cpu_time_{};
};

}  // namespace sivf
