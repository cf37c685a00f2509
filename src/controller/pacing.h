// Spreads routine maintenance over time. A batch of searches waits for most
// workers, so a burst on any one node delays the searches of the whole cluster.
// See journal/maintenance-spikes.md.

#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/async.h"

namespace sivf {

enum class Pacing : uint8_t {
  kFullSpeed,  // For jobs, and for background work that has fallen behind.
  kPaced,
};

// Spaces the starts of the tasks of one step. Use it on the event loop.
class TaskPacer {
 public:
  TaskPacer(EventLoop& loop, Pacing pacing, size_t task_count)
      : loop_(loop),
        interval_(pacing == Pacing::kFullSpeed || task_count == 0
                      ? Duration::zero()
                      : std::min<Duration>(kMaxInterval,
                                           kMaxStepDuration / task_count)) {}

  // Yields when the next task may start.
  Task<> WaitForStart() {
    const MonotonicTime now = loop_.GetTime();
    const MonotonicTime start_time = std::max(now, next_start_time_);
    next_start_time_ = start_time + interval_;
    if (start_time > now) co_await SleepFor(loop_, start_time - now);
  }

 private:
  // The calls of one task cost the controller's event loop up to 0.5 ms.
  static constexpr Duration kMaxInterval = 20ms;
  static constexpr Duration kMaxStepDuration = 4s;

  EventLoop& loop_;
  const Duration interval_;
  MonotonicTime next_start_time_ = MonotonicTime::min();
};

// A policy reads every segment. Up to this many, it runs on the event loop at
// each change of the manifest. See journal/incremental-manifest.md.
inline constexpr int kMaxInlinePlanningSegmentCount = 1024;

// Returns the minimum time between two runs of a policy, which keeps its share
// of a core constant as the manifest grows.
inline Duration GetPlanningInterval(int segment_count) {
  constexpr Duration kIntervalPerSegment = 25us;
  return kIntervalPerSegment *
         std::max(0, segment_count - kMaxInlinePlanningSegmentCount);
}

}  // namespace sivf
