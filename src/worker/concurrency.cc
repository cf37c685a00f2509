#include "worker/concurrency.h"

#include <algorithm>

#include "base/async.h"
#include "worker/transfer_pacer.h"

namespace sivf {

Throttle::Throttle(EventLoop& loop, uint64_t bytes_per_second,
                   std::function<absl::Status()> check_cancellation,
                   DiskPriority disk_priority)
    : loop_(loop),
      bytes_per_second_(bytes_per_second),
      check_cancellation_(std::move(check_cancellation)),
      disk_priority_(disk_priority),
      next_admission_time_(loop.GetTime()) {}

bool Throttle::IsPaced() const {
  return pacer_ != nullptr && loop_.GetTime() < pacing_end_time_ &&
         pacer_->IsLimiting(loop_.GetTime());
}

Task<absl::Status> Throttle::AdmitBytes(uint64_t byte_count) {
  admitted_byte_count_ += byte_count;
  if (IsPaced()) {
    const MonotonicTime now = loop_.GetTime();
    co_await SleepFor(loop_, pacer_->ReserveBytes(byte_count, now) - now);
  }
  if (bytes_per_second_ == 0) co_return CheckCancellation();
  constexpr Duration kCancellationPollInterval = 1s;
  const MonotonicTime admission_time =
      std::max(next_admission_time_, loop_.GetTime());
  next_admission_time_ =
      admission_time +
      Duration(Duration(1s).count() * byte_count / bytes_per_second_);
  while (loop_.GetTime() < admission_time && CheckCancellation().ok()) {
    co_await SleepFor(loop_, std::min(kCancellationPollInterval,
                                      admission_time - loop_.GetTime()));
  }
  co_return CheckCancellation();
}

uint64_t Throttle::LimitBurst(uint64_t max_byte_count) const {
  // Occupies a gigabit link for 2 ms.
  constexpr uint64_t kMaxBurstBytes = uint64_t{256} << 10;
  return bytes_per_second_ == 0 && !IsPaced()
             ? max_byte_count
             : std::min(max_byte_count, kMaxBurstBytes);
}

}  // namespace sivf
