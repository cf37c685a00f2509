#include "coordinator/fanout/worker_tracker.h"

#include <algorithm>
#include <chrono>

#include "coordinator/fanout/scan_cost.h"

namespace sivf {
namespace {

// The hedge delay is TCP's retransmission timeout (RFC 6298), with a longer
// memory.
constexpr int kOverallSampleCount = 128;
constexpr int kDeviationFactor = 5;

constexpr int kWorkerSampleCount = 16;

// Keeps the replies of a resumed worker from delaying later hedges.
constexpr Duration kMaxSample = 2 * WorkerTracker::kMaxHedgeDelay;

// All coordinators see the same queue at a worker and react to it together, so
// each weighs it less than its own work. Otherwise the load would oscillate.
constexpr int kOverheadDivisor = 16;

// A worker whose overhead exceeds the mean by more than this fraction of it
// delays every round that includes it, so the rest of its excess counts fully.
constexpr int kToleratedExcessDivisor = 2;

// After this time without requests, one finds out whether a worker is still
// slow. Its sample weighs as much as all earlier ones.
constexpr Duration kExcessLifetime = 2s;

// Among few busy workers, hedging or avoiding one turns a short slowdown
// into an overload of the others. So the excess expires sooner, and a hedge
// waits for a further multiple of its work. See
// journal/one-machine-throughput.md.
constexpr Duration kFewWorkersExcessLifetime = 200ms;
constexpr int kExtraHedgeAgeFactor = 16;
constexpr Duration kMaxExtraHedgeAge = 40ms;

}  // namespace

Duration WorkerTracker::WorkerState::GetOverdueTime(MonotonicTime now) const {
  if (outstanding_work == Duration::zero()) return Duration::zero();
  return std::max(Duration::zero(),
                  now - last_activity_time - outstanding_work);
}

WorkerTracker::Cost WorkerTracker::GetCost(const NodeId& node_id,
                                           MonotonicTime now) const {
  const auto found = workers_.find(node_id);
  if (found == workers_.end()) return {};
  const WorkerState& worker = found->second;
  const bool is_unresponsive = now < worker.penalty_end_time ||
                               worker.GetOverdueTime(now) > GetHedgeDelay();
  const Duration excess =
      HasRecentSamples(worker, now) ? worker.excess_overhead : Duration::zero();
  const Duration intolerable_excess = std::max(
      Duration::zero(), excess - (mean_overhead_ / kToleratedExcessDivisor));
  return {is_unresponsive,
          worker.outstanding_work + (excess / kOverheadDivisor) +
              intolerable_excess + PredictStallTime(worker, now)};
}

Duration WorkerTracker::PredictQueueTime(const NodeId& node_id,
                                         MonotonicTime now) const {
  const auto found = workers_.find(node_id);
  if (found == workers_.end()) return mean_overhead_;
  const WorkerState& worker = found->second;
  Duration queue_time =
      HasRecentSamples(worker, now) ? worker.mean_queue_time : Duration::zero();
  // The mean is clamped, and lags behind a growing queue.
  if (worker.outstanding_work > Duration::zero()) {
    queue_time = std::max(queue_time, worker.last_queue_time);
  }
  return mean_overhead_ + queue_time + PredictStallTime(worker, now);
}

bool WorkerTracker::IsBacklogged(const NodeId& node_id,
                                 Duration min_overhead) const {
  const auto found = workers_.find(node_id);
  return found != workers_.end() &&
         found->second.outstanding_work > Duration::zero() &&
         found->second.last_overhead >= min_overhead;
}

void WorkerTracker::RecordRequest(const NodeId& node_id, Duration work,
                                  MonotonicTime now) {
  RemoveIdleWorkers(now);
  WorkerState& worker = workers_[node_id];
  if (worker.outstanding_work == Duration::zero()) {
    worker.last_activity_time = now;
  }
  worker.outstanding_work += work;
}

void WorkerTracker::RecordResponse(const NodeId& node_id, Duration work,
                                   Duration latency, MonotonicTime now) {
  const Duration error =
      std::clamp(latency - work, Duration::zero(), kMaxSample) - mean_overhead_;
  mean_overhead_ += error / kOverallSampleCount;
  mean_deviation_ +=
      (std::chrono::abs(error) - mean_deviation_) / kOverallSampleCount;

  WorkerState& worker = workers_[node_id];
  worker.outstanding_work -= work;
  worker.excess_overhead +=
      (error - worker.excess_overhead) /
      (now - std::exchange(worker.last_response_time, now) < GetExcessLifetime()
           ? kWorkerSampleCount
           : 2);
  worker.last_overhead = latency - work;
  worker.last_activity_time = now;
  worker.penalty_end_time = MonotonicTime::min();
}

void WorkerTracker::RecordFailure(const NodeId& node_id, Duration work,
                                  MonotonicTime now) {
  WorkerState& worker = workers_[node_id];
  worker.outstanding_work -= work;
  worker.penalty_end_time = now + kPenaltyDuration;
}

void WorkerTracker::RecordWorkerTime(const NodeId& node_id, Duration work,
                                     Duration worker_time) {
  WorkerState& worker = workers_[node_id];
  worker.last_queue_time = std::max(Duration::zero(), worker_time - work);
  worker.mean_queue_time +=
      (std::min(worker.last_queue_time, kMaxSample) - worker.mean_queue_time) /
      kWorkerSampleCount;
}

Duration WorkerTracker::GetHedgeDelay() const {
  return std::clamp(mean_overhead_ + (kDeviationFactor * mean_deviation_),
                    kMinHedgeDelay, kMaxHedgeDelay);
}

Duration WorkerTracker::GetHedgeAge(Duration work) const {
  const Duration extra_age =
      HasFewWorkers() ? std::min(kExtraHedgeAgeFactor * work, kMaxExtraHedgeAge)
                      : Duration::zero();
  return work + GetHedgeDelay() + extra_age;
}

bool WorkerTracker::HasFewWorkers() const {
  return workers_.size() <= kMaxFewWorkerCount;
}

Duration WorkerTracker::GetExcessLifetime() const {
  return HasFewWorkers() ? kFewWorkersExcessLifetime : kExcessLifetime;
}

bool WorkerTracker::HasRecentSamples(const WorkerState& worker,
                                     MonotonicTime now) const {
  return now - worker.last_activity_time < GetExcessLifetime();
}

// A stall tends to last about as long again as it already has.
Duration WorkerTracker::PredictStallTime(const WorkerState& worker,
                                         MonotonicTime now) const {
  return std::max(Duration::zero(),
                  worker.GetOverdueTime(now) - mean_overhead_);
}

void WorkerTracker::RemoveIdleWorkers(MonotonicTime now) {
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kMaxIdleTime;
  absl::erase_if(workers_, [&](const auto& entry) {
    const WorkerState& worker = entry.second;
    return worker.outstanding_work == Duration::zero() &&
           now >= worker.penalty_end_time &&
           now - worker.last_activity_time >= kMaxIdleTime;
  });
}

void WorkerTracker::AddHedgeCredit() {
  hedge_credit_ =
      std::min(hedge_credit_ + 1, kMaxHedgeBurst * kRequestsPerHedge);
}

bool WorkerTracker::TryChargeHedge() {
  if (hedge_credit_ < kRequestsPerHedge) return false;
  hedge_credit_ -= kRequestsPerHedge;
  return true;
}

}  // namespace sivf
