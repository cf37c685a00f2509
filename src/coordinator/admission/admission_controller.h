#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.h"
#include "coordinator/admission/fair_quota.h"

namespace sivf {

// Limits the small searches in progress on one node, so that overload is
// refused at once instead of making every answer late. By Little's law, the
// throughput times the target latency is the limit at which the latency meets
// the target. At the limit, a collection below its equal share is still
// admitted. Performs no I/O and reads no clock. Not thread-safe.
class AdmissionController {
 public:
  // So many concurrent requests are admitted, however slow they are. Many nodes
  // together can overload the workers with that, so among many workers it falls
  // to the second value while most requests are overdue.
  static constexpr size_t kMinLimit = 64;
  static constexpr size_t kMinOverloadLimit = 4;
  // The limit while latency is below the target. It absorbs bursts.
  static constexpr size_t kMaxLimit = 4096;
  // The limit changes once per interval.
  static constexpr Duration kInterval = 100ms;

  explicit AdmissionController(Duration target_latency)
      : target_latency_(target_latency) {}

  // Returns whether a request that holds `byte_count` > 0 bytes may start.
  bool TryAdmit(CollectionId collection_id, uint64_t byte_count,
                MonotonicTime now);

  // Ends an admitted request for a collection on `worker_count` workers.
  void Release(CollectionId collection_id, uint64_t byte_count,
               Duration latency, MonotonicTime now, size_t worker_count);

 private:
  // Returns the latency above which a request indicates a queue at the workers.
  Duration GetOverdueLatency() const;
  void UpdateMinLimit();
  void UpdateLimit(Duration elapsed);

  const Duration target_latency_;
  double limit_ = kMaxLimit;
  double min_limit_ = kMinLimit;
  FairQuota requests_;
  FairQuota bytes_;

  // Requests per second. It decays slowly, so that a stall, during which few
  // requests complete, is not taken for a loss of capacity.
  double peak_throughput_ = 0;
  int late_interval_count_ = 0;  // Consecutive ones.
  // An estimate of the mean latency that a lower limit would not reduce.
  Duration unloaded_latency_{};
  double refused_share_ = 0;  // A moving average over intervals.

  // The current interval.
  MonotonicTime interval_start_;
  size_t completed_count_ = 0;
  size_t overdue_count_ = 0;  // Of those, and only among many workers.
  Duration latency_sum_{};
  Duration uncapped_latency_sum_{};
  size_t refused_count_ = 0;
};

}  // namespace sivf
