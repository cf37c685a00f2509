#include "coordinator/admission_controller.h"

#include <algorithm>
#include <utility>

namespace sivf {
namespace {

// The limit grows by these fractions of itself: slowly while it refuses
// requests, since the latency then follows it, and quickly otherwise.
constexpr size_t kOverloadGrowthDivisor = 32;
constexpr size_t kRecoveryGrowthDivisor = 4;

}  // namespace

bool AdmissionController::TryAdmit(size_t hit_count) {
  if (request_count_ >= limit_ || hit_count_ >= kMaxHitCount) {
    has_refused_ = true;
    return false;
  }
  ++request_count_;
  hit_count_ += hit_count;
  return true;
}

void AdmissionController::Release(size_t hit_count, Duration latency,
                                  MonotonicTime now) {
  --request_count_;
  hit_count_ -= hit_count;
  ++completed_count_;
  if (latency > target_latency_) ++late_count_;
  if (now - interval_start_ < kInterval) return;
  UpdateLimit(now - std::exchange(interval_start_, now));
  completed_count_ = 0;
  late_count_ = 0;
  has_refused_ = false;
}

void AdmissionController::UpdateLimit(Duration elapsed) {
  // A stall makes one interval late; only a standing queue makes two.
  const bool is_late = 2 * late_count_ > completed_count_;
  if (std::exchange(was_previous_interval_late_, is_late) && is_late) {
    const size_t target_count = target_latency_ *
                                static_cast<Duration::rep>(completed_count_) /
                                elapsed;
    limit_ = std::min(limit_, target_count);
  } else if (!is_late) {
    limit_ += limit_ /
              (has_refused_ ? kOverloadGrowthDivisor : kRecoveryGrowthDivisor);
  }
  limit_ = std::clamp(limit_, kMinLimit, kMaxLimit);
}

}  // namespace sivf
