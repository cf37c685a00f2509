#include "coordinator/worker_tracker.h"

#include <algorithm>
#include <chrono>

namespace sivf {
namespace {

// The estimator is TCP's retransmission timeout (RFC 6298) with a longer
// memory.
constexpr int kSmoothingSampleCount = 32;
constexpr int kDeviationFactor = 4;

}  // namespace

WorkerTracker::Cost WorkerTracker::GetCost(const NodeId& node_id,
                                           MonotonicTime now) const {
  const auto found = workers_.find(node_id);
  if (found == workers_.end()) return {false, 0};
  const WorkerState& worker = found->second;
  const bool is_silent = worker.outstanding_segment_count > 0 &&
                         now - worker.last_activity_time > GetHedgeDelay();
  return {is_silent || now < worker.penalty_end_time,
          worker.outstanding_segment_count};
}

void WorkerTracker::RecordRequest(const NodeId& node_id, size_t segment_count,
                                  MonotonicTime now) {
  WorkerState& worker = workers_[node_id];
  if (worker.outstanding_segment_count == 0) worker.last_activity_time = now;
  worker.outstanding_segment_count += segment_count;
}

void WorkerTracker::RecordResponse(const NodeId& node_id, size_t segment_count,
                                   Duration overhead, MonotonicTime now) {
  WorkerState& worker = workers_[node_id];
  worker.outstanding_segment_count -= segment_count;
  worker.last_activity_time = now;
  worker.penalty_end_time = MonotonicTime::min();

  // Clamping keeps the replies of a resumed worker from delaying later hedges.
  const Duration error =
      std::clamp(overhead, Duration::zero(), kMaxHedgeDelay) - mean_overhead_;
  mean_overhead_ += error / kSmoothingSampleCount;
  mean_deviation_ +=
      (std::chrono::abs(error) - mean_deviation_) / kSmoothingSampleCount;
  hedge_credit_ =
      std::min(hedge_credit_ + 1, kMaxHedgeBurst * kRequestsPerHedge);
}

void WorkerTracker::RecordFailure(const NodeId& node_id, size_t segment_count,
                                  MonotonicTime now) {
  WorkerState& worker = workers_[node_id];
  worker.outstanding_segment_count -= segment_count;
  worker.penalty_end_time = now + kFailurePenalty;
}

Duration WorkerTracker::GetHedgeDelay() const {
  return std::clamp(mean_overhead_ + (kDeviationFactor * mean_deviation_),
                    kMinHedgeDelay, kMaxHedgeDelay);
}

bool WorkerTracker::TryChargeHedge() {
  if (hedge_credit_ < kRequestsPerHedge) return false;
  hedge_credit_ -= kRequestsPerHedge;
  return true;
}

}  // namespace sivf
