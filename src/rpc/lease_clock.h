#pragma once

#include <optional>

#include "base/types.h"

namespace sivf {

// The boot time plus all forward steps of the wall clock. A hypervisor may stop
// the boot time of a paused machine, and step only its wall clock afterwards.
// Any other step merely ends a lease early. Not thread-safe.
class LeaseClock {
 public:
  // Takes the present readings of both clocks, and returns this clock's time.
  Duration AdvanceTime(Duration boot_time, Duration wall_time) {
    const Duration offset = wall_time - boot_time;
    const Duration step = offset - wall_offset_.value_or(offset);
    if (step >= kMinStep) total_steps_ += step;
    wall_offset_ = offset;
    return boot_time + total_steps_;
  }

 private:
  // The two readings are not simultaneous, and that error must not accumulate.
  static constexpr Duration kMinStep = 500ms;

  std::optional<Duration> wall_offset_;
  Duration total_steps_{};
};

}  // namespace sivf
