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

Duration WorkerTracker::WorkerState::GetBacklog() const {
  return outstanding_work > Duration::zero() ? last_overhead : Duration::zero();
}

WorkerTracker::Cost WorkerTracker::GetCost(const NodeId& node_id,
                                           MonotonicTime now) const {
  const auto found = workers_.find(node_id);
  if (found == workers_.end()) return {};
  const WorkerState& worker = found->second;
  const Duration overdue_time = worker.GetOverdueTime(now);
  const bool is_unresponsive =
      now < worker.penalty_end_time || overdue_time > GetHedgeDelay();
  const Duration excess = GetRecentExcess(worker, now);
  const Duration intolerable_excess = std::max(
      Duration::zero(), excess - (mean_overhead_ / kToleratedExcessDivisor));
  // A stall tends to last about as long again as it already has.
  const Duration stall_time =
      std::max(Duration::zero(), overdue_time - mean_overhead_);
  return {is_unresponsive, worker.outstanding_work +
                               (excess / kOverheadDivisor) +
                               intolerable_excess + stall_time};
}

Duration WorkerTracker::PredictOverhead(const NodeId& node_id,
                                        MonotonicTime now) const {
  const auto found = workers_.find(node_id);
  if (found == workers_.end()) return mean_overhead_;
  const WorkerState& worker = found->second;
  // The mean is clamped, and lags behind a growing queue.
  return std::max(mean_overhead_ + GetRecentExcess(worker, now),
                  worker.GetBacklog()) +
         worker.GetOverdueTime(now);
}

std::optional<Duration> WorkerTracker::FindMeanOverhead(
    const NodeId& node_id) const {
  const auto found = workers_.find(node_id);
  if (found == workers_.end()) return std::nullopt;
  return std::max(Duration::zero(),
                  mean_overhead_ + found->second.excess_overhead);
}

bool WorkerTracker::IsBacklogged(const NodeId& node_id,
                                 Duration min_overhead) const {
  const auto found = workers_.find(node_id);
  return found != workers_.end() && found->second.GetBacklog() >= min_overhead;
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
  // Clamping keeps the replies of a resumed worker from delaying later hedges.
  const Duration error =
      std::clamp(latency - work, Duration::zero(), 2 * kMaxHedgeDelay) -
      mean_overhead_;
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

Duration WorkerTracker::GetRecentExcess(const WorkerState& worker,
                                        MonotonicTime now) const {
  return now - worker.last_activity_time < GetExcessLifetime()
             ? worker.excess_overhead
             : Duration::zero();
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
