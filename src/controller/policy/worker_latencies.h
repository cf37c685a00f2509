// Finds the workers that coordinators observe as persistently slow. Performs no
// I/O. See journal/slow-workers.md.

#pragma once

#include <cstddef>
#include <map>

#include "base/types.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

// The reports of the responsive workers that are not draining.
using WorkerLoads = std::map<NodeId, proto::ShardLoads>;

class WorkerLatencies {
 public:
  // The median of fewer workers is no measure of a normal latency.
  static constexpr size_t kMinWorkerCount = 20;
  // A worker has an estimate after this many reports with scans.
  static constexpr int kMinReportCount = 5;
  // A machine that was slow within this time is likely to be slow again.
  static constexpr Duration kHistoryDuration = 10min;

  // Ignores `loads` of few workers, or of traffic too light for a measurement.
  void RecordLoads(const WorkerLoads& loads, MonotonicTime now);

  // Returns how far the worker's latency exceeds the median worker's, in
  // multiples of the tolerated excess. So a worker above 1 is slow. Returns 0
  // without an estimate.
  double GetRelativeExcess(const NodeId& node_id) const;

  // Returns whether the worker has been slow within kHistoryDuration.
  bool WasSlow(const NodeId& node_id) const {
    return slow_times_.contains(node_id);
  }

 private:
  struct Estimate {
    double overhead_us = 0;
    int report_count = 0;
    MonotonicTime report_time;
  };

  std::map<NodeId, Estimate> estimates_;
  std::map<NodeId, MonotonicTime> slow_times_;  // The last of each worker.
  double median_overhead_us_ = 0;
};

}  // namespace sivf
