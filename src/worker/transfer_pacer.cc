#include "worker/transfer_pacer.h"

#include <algorithm>
#include <utility>

namespace sivf {

bool TransferPacer::IsLimiting(MonotonicTime now) {
  if (const Duration interval = now - interval_start_time_; interval >= 1s) {
    const uint64_t total_count = load_counter_.GetScanCount();
    const uint64_t scan_count =
        total_count - std::exchange(interval_start_scan_count_, total_count);
    is_limiting_ = scan_count >= kMinScansPerSecond * (interval / 1.0s);
    interval_start_time_ = now;
  }
  return is_limiting_;
}

MonotonicTime TransferPacer::ReserveBytes(uint64_t byte_count,
                                          MonotonicTime now) {
  if (!IsLimiting(now)) return now;
  const MonotonicTime start_time = std::max(next_start_time_, now);
  next_start_time_ = start_time + Duration(Duration(1s).count() * byte_count /
                                           bytes_per_second_);
  return start_time;
}

}  // namespace sivf
