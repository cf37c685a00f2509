#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "base/types.h"

namespace sivf {

// Returns the part of `max_delay` for which a query that asks few of the
// `worker_count` workers waits for others. Such queries share few messages
// until about one per worker is running. A wait also lengthens the running
// queries, so it grows with their square, unless the loop needs the larger
// batches. See journal/inline-steps.md.
constexpr Duration ScaleBatchDelay(Duration max_delay,
                                   size_t running_query_count,
                                   size_t worker_count,
                                   double loop_utilization) {
  constexpr double kMinBusyUtilization = 0.6;
  const bool is_loop_busy = loop_utilization > kMinBusyUtilization;
  // A shorter delay is not worth the wake-up by its timer.
  constexpr Duration kMinDelay = 250us;
  const double share = std::min(1.0, static_cast<double>(running_query_count) /
                                         static_cast<double>(worker_count));
  const auto delay = std::chrono::duration_cast<Duration>(
      max_delay * share * (is_loop_busy ? 1 : share));
  return delay < kMinDelay ? Duration::zero() : delay;
}

}  // namespace sivf
