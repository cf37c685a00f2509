#include "controller/policy/worker_latencies.h"

#include <algorithm>
#include <vector>

namespace sivf {
namespace {

// Of the mean worker.
constexpr double kMinScansPerSecond = 20;

// An estimate is a moving average over about this many reports.
constexpr int kMaxReportCount = 16;

// The tolerated excess is this share of the median, and at least the minimum.
constexpr double kToleratedExcessShare = 0.5;
constexpr double kMinToleratedExcessUs = 2000;

}  // namespace

void WorkerLatencies::RecordLoads(const WorkerLoads& loads, MonotonicTime now) {
  std::erase_if(estimates_, [&](const auto& entry) {
    return now - entry.second.report_time >= kHistoryDuration;
  });
  std::erase_if(slow_times_, [&](const auto& entry) {
    return now - entry.second >= kHistoryDuration;
  });
  double scans_per_second = 0;
  for (const auto& [node_id, report] : loads) {
    scans_per_second += report.scans_per_second();
  }
  if (loads.size() < kMinWorkerCount ||
      scans_per_second < kMinScansPerSecond * loads.size()) {
    return;
  }

  std::vector<double> overheads_us;
  for (const auto& [node_id, report] : loads) {
    if (report.scans_per_second() == 0) continue;
    Estimate& estimate = estimates_[node_id];
    estimate.report_count =
        std::min(estimate.report_count + 1, kMaxReportCount);
    estimate.overhead_us += (report.mean_overhead_us() - estimate.overhead_us) /
                            estimate.report_count;
    estimate.report_time = now;
    overheads_us.push_back(estimate.overhead_us);
  }
  const auto median = overheads_us.begin() + (std::ssize(overheads_us) / 2);
  std::ranges::nth_element(overheads_us, median);
  median_overhead_us_ = *median;
  for (const auto& [node_id, report] : loads) {
    if (GetRelativeExcess(node_id) > 1) slow_times_[node_id] = now;
  }
}

double WorkerLatencies::GetRelativeExcess(const NodeId& node_id) const {
  const auto found = estimates_.find(node_id);
  if (found == estimates_.end() ||
      found->second.report_count < kMinReportCount) {
    return 0;
  }
  return (found->second.overhead_us - median_overhead_us_) /
         std::max(kMinToleratedExcessUs,
                  kToleratedExcessShare * median_overhead_us_);
}

}  // namespace sivf
