// A job's transfers take the links, the event loops and the kernel's time of
// all workers at once, and no thread priority limits those. See
// journal/bug-retraining-overloads-searches.md.

#pragma once

#include <cstddef>
#include <cstdint>

#include "base/event_loop.h"
#include "worker/read/load_counter.h"

namespace sivf {

// Limits the bytes that all tasks of a worker fetch for one collection, while
// that is being searched. Use it on the event loop.
class TransferPacer {
 public:
  static constexpr uint64_t kBytesPerSecondAndThread = 12'000'000;
  static constexpr uint64_t kMinScansPerSecond = 20;

  // Retains `load_counter`.
  TransferPacer(const LoadCounter& load_counter, size_t query_thread_count,
                MonotonicTime now)
      : load_counter_(load_counter),
        bytes_per_second_(kBytesPerSecondAndThread * query_thread_count),
        interval_start_time_(now) {}

  // Returns whether the last measured interval, of at least a second, had
  // kMinScansPerSecond.
  bool IsLimiting(MonotonicTime now);

  // Returns when a transfer of `byte_count` bytes may start.
  MonotonicTime ReserveBytes(uint64_t byte_count, MonotonicTime now);

 private:
  const LoadCounter& load_counter_;
  const uint64_t bytes_per_second_;
  MonotonicTime interval_start_time_;
  uint64_t interval_start_scan_count_ = 0;
  bool is_limiting_ = false;
  MonotonicTime next_start_time_ = MonotonicTime::min();
};

}  // namespace sivf
