#pragma once

#include <algorithm>

#include "base/status.h"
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

}  // namespace sivf::replication
