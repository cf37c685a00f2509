#include "coordinator/admission/admission_controller.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "coordinator/admission/search_cost.h"
#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

// A stall and its backlog make a few intervals late; overload makes all.
constexpr int kMinLateIntervalCount = 4;

// A request is overdue at this multiple of the target latency. By default, that
// is about half of its timeout.
constexpr int kOverdueLatencyFactor = 8;
// While a node refuses this share of its requests, one is also overdue above
// both the target and this multiple of the unloaded latency. Fewer refusals may
// stem from stalls, which a lower limit would not cure.
constexpr double kMinOverloadRefusedShare = 0.25;
constexpr double kQueuedLatencyFactor = 1.5;

// A moving average spans about this many intervals.
constexpr int kAveragedIntervalCount = 8;

// After this time without a request, an overload has ended.
constexpr Duration kMaxIdleTime = 1s;

// Factors per interval.
constexpr double kPeakThroughputDecay = 0.98;
constexpr double kMaxGrowth = 1.5;
constexpr double kMaxReduction = 0.9;

}  // namespace

bool AdmissionController::TryAdmit(CollectionId collection_id,
                                   uint64_t byte_count, MonotonicTime now) {
  if (requests_.GetTotal() == 0 && now - interval_start_ > kMaxIdleTime) {
    min_limit_ = kMinLimit;
    limit_ = std::max(limit_, min_limit_);
  }
  const auto limit = static_cast<uint64_t>(std::ceil(limit_));
  if (!requests_.HasRoom(collection_id, 1, limit, 2 * limit) ||
      !bytes_.HasRoom(collection_id, byte_count, kMaxSearchBytes,
                      2 * kMaxSearchBytes)) {
    ++refused_count_;
    return false;
  }
  requests_.AddUsage(collection_id, 1);
  bytes_.AddUsage(collection_id, byte_count);
  return true;
}

void AdmissionController::Release(CollectionId collection_id,
                                  uint64_t byte_count, Duration latency,
                                  MonotonicTime now, size_t worker_count) {
  requests_.RemoveUsage(collection_id, 1);
  bytes_.RemoveUsage(collection_id, byte_count);
  ++completed_count_;
  if (worker_count > kMaxFewWorkerCount && latency > GetOverdueLatency()) {
    ++overdue_count_;
  }
  uncapped_latency_sum_ += latency;
  // A few slow requests must not dominate the mean.
  latency_sum_ += std::min(latency, 2 * target_latency_);
  if (now - interval_start_ < kInterval) return;
  UpdateMinLimit();
  UpdateLimit(now - std::exchange(interval_start_, now));
  const double refused_share =
      static_cast<double>(refused_count_) /
      static_cast<double>(refused_count_ + completed_count_);
  refused_share_ += (refused_share - refused_share_) / kAveragedIntervalCount;
  completed_count_ = 0;
  overdue_count_ = 0;
  latency_sum_ = {};
  uncapped_latency_sum_ = {};
  refused_count_ = 0;
}

Duration AdmissionController::GetOverdueLatency() const {
  const Duration max_latency = kOverdueLatencyFactor * target_latency_;
  if (refused_share_ < kMinOverloadRefusedShare) return max_latency;
  return std::clamp(std::chrono::duration_cast<Duration>(kQueuedLatencyFactor *
                                                         unloaded_latency_),
                    target_latency_, max_latency);
}

void AdmissionController::UpdateMinLimit() {
  const Duration latency =
      uncapped_latency_sum_ / static_cast<Duration::rep>(completed_count_);
  if (latency < unloaded_latency_) {
    unloaded_latency_ -= (unloaded_latency_ - latency) / kAveragedIntervalCount;
  } else if (requests_.GetTotal() < kMinOverloadLimit) {
    unloaded_latency_ = latency;
  }
  // The requests that need an unavailable segment are overdue without overload,
  // so only a majority counts. The additive increase makes the minimums of
  // several coordinators converge.
  min_limit_ = std::clamp<double>(2 * overdue_count_ > completed_count_
                                      ? min_limit_ * kMaxReduction
                                      : min_limit_ + 1,
                                  kMinOverloadLimit, kMinLimit);
}

void AdmissionController::UpdateLimit(Duration elapsed) {
  using Seconds = std::chrono::duration<double>;
  const auto count = static_cast<double>(completed_count_);
  peak_throughput_ = std::max(peak_throughput_ * kPeakThroughputDecay,
                              count / Seconds(elapsed).count());
  // The square root damps the loop, whose latency lags behind its limit.
  const double correction =
      std::sqrt(count * Seconds(target_latency_) / Seconds(latency_sum_));
  late_interval_count_ = correction < 1 ? late_interval_count_ + 1 : 0;
  if (late_interval_count_ >=
      (refused_count_ > 0 ? 1 : kMinLateIntervalCount)) {
    limit_ = std::min(
        limit_ * std::max(correction, kMaxReduction),
        kMaxGrowth * peak_throughput_ * Seconds(target_latency_).count());
  } else if (correction >= 1) {
    limit_ *=
        refused_count_ > 0 ? std::min(correction, kMaxGrowth) : kMaxGrowth;
  }
  limit_ = std::clamp<double>(limit_, min_limit_, kMaxLimit);
}

}  // namespace sivf
