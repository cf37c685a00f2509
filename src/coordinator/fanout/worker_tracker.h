#pragma once

#include <cstddef>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/types.h"

namespace sivf {

// What one coordinator has observed of the workers: the basis of replica choice
// and hedging. "Work" is the expected scan time of a request, and "overhead"
// the latency beyond it. Performs no I/O and reads no clock. Not thread-safe.
class WorkerTracker {
 public:
  // Lower is better: whether the worker appears unresponsive, then its load. A
  // paused worker sends no latency samples, but both components notice it.
  using Cost = std::pair<bool, Duration>;

  static constexpr Duration kMinHedgeDelay = 4ms;
  static constexpr Duration kMaxHedgeDelay = 25ms;
  // How long a failure counts against a worker.
  static constexpr Duration kPenaltyDuration = 1s;
  // A worker without a request for this long is forgotten, since it may have
  // left the cluster.
  static constexpr Duration kMaxIdleTime = 10s;
  // Hedges are limited to one per this many requests, after an initial burst.
  static constexpr size_t kRequestsPerHedge = 20;
  static constexpr size_t kMaxHedgeBurst = 200;

  explicit WorkerTracker(NodeId local_node_id = {})
      : local_node_id_(std::move(local_node_id)) {}

  bool IsLocal(const NodeId& node_id) const {
    return node_id == local_node_id_;
  }

  Cost GetCost(const NodeId& node_id, MonotonicTime now) const;

  // Returns how long a request would now wait in queues that it also lengthens:
  // the worker's own, and those of this node and the network, which the mean
  // overhead of all workers stands for.
  Duration PredictQueueTime(const NodeId& node_id, MonotonicTime now) const;

  // Returns whether a request to the worker is outstanding, and its last
  // response had at least `min_overhead`.
  bool IsBacklogged(const NodeId& node_id, Duration min_overhead) const;

  // Each RecordRequest is followed by one RecordResponse or RecordFailure with
  // the same positive `work`.
  void RecordRequest(const NodeId& node_id, Duration work, MonotonicTime now);
  void RecordResponse(const NodeId& node_id, Duration work, Duration latency,
                      MonotonicTime now);
  void RecordFailure(const NodeId& node_id, Duration work, MonotonicTime now);

  // Records the part of a response's latency that the worker has measured.
  void RecordWorkerTime(const NodeId& node_id, Duration work,
                        Duration worker_time);

  // Returns an overhead that few recent responses exceeded.
  Duration GetHedgeDelay() const;

  // Returns the age at which a request of `work` is hedged.
  Duration GetHedgeAge(Duration work) const;

  // Adds one request's share to the hedge budget.
  void AddHedgeCredit();

  // Returns whether the budget allows a hedge, and charges it if so.
  bool TryChargeHedge();

 private:
  struct WorkerState {
    // Returns how much longer it has been silent than its outstanding work
    // takes.
    Duration GetOverdueTime(MonotonicTime now) const;

    Duration outstanding_work{};
    // How much its overhead exceeds that of all workers; may be negative.
    Duration excess_overhead{};
    Duration last_overhead{};
    // The part of the overhead that was spent on the worker.
    Duration mean_queue_time{};
    Duration last_queue_time{};
    // The last response, or the request that ended an idle period.
    MonotonicTime last_activity_time;
    MonotonicTime last_response_time;
    MonotonicTime penalty_end_time = MonotonicTime::min();
  };

  // Returns whether one worker's share of the work could overload the others.
  bool HasFewWorkers() const;

  Duration GetExcessLifetime() const;
  bool HasRecentSamples(const WorkerState& worker, MonotonicTime now) const;

  // Returns how long the worker's present stall, if any, is expected to last.
  Duration PredictStallTime(const WorkerState& worker, MonotonicTime now) const;
  void RemoveIdleWorkers(MonotonicTime now);

  const NodeId local_node_id_;
  absl::flat_hash_map<NodeId, WorkerState> workers_;
  MonotonicTime next_removal_time_ = MonotonicTime::min();
  Duration mean_overhead_{};
  Duration mean_deviation_{};
  size_t hedge_credit_ = kMaxHedgeBurst * kRequestsPerHedge;
};

}  // namespace sivf
