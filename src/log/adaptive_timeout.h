#pragma once

#include <algorithm>
#include <type_traits>

#include "base/event_loop.h"
#include "base/status.h"
#include "base/task.h"
#include "base/types.h"

namespace sivf::replication {

// The timeout of a repeated call. With a fixed one, a call that always takes
// longer would never succeed. Reads no clock.
class AdaptiveTimeout {
 public:
  AdaptiveTimeout(Duration min_timeout, Duration max_timeout)
      : min_timeout_(min_timeout),
        max_timeout_(max_timeout),
        timeout_(min_timeout) {}

  Duration GetTimeout() const { return timeout_; }

  // A call that succeeded or timed out after `duration` permits the next one
  // twice as long. Quick successes shrink the timeout gradually.
  void RecordCall(const absl::Status& status, Duration duration) {
    if (!status.ok() && !absl::IsDeadlineExceeded(status)) return;
    timeout_ = std::clamp(std::max(2 * duration, timeout_ * 3 / 4),
                          min_timeout_, max_timeout_);
  }

 private:
  const Duration min_timeout_;
  const Duration max_timeout_;
  Duration timeout_;
};

// Awaits `call(deadline)`, and adapts `timeout` for later calls to the store.
template <typename Function>
std::invoke_result_t<Function, MonotonicTime> CallStore(
    EventLoop& loop, AdaptiveTimeout& timeout, Function call) {
  const MonotonicTime start_time = loop.GetTime();
  auto result = co_await call(start_time + timeout.GetTimeout());
  timeout.RecordCall(result.status(), loop.GetTime() - start_time);
  co_return result;
}

}  // namespace sivf::replication
