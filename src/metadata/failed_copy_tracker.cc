#include "metadata/failed_copy_tracker.h"

namespace sivf {
namespace {

// Spans the switch to a relay after a link is cut.
constexpr Duration kReportExpiry = 5 * kFailedCopyReportInterval;

}  // namespace

FailedCopyTracker::FailedCopyTracker(const NodeContext& node)
    : loop_(node.loop) {
  node.GetRpc().Serve(
      kReportFailedCopies,
      [this](proto::ReportFailedCopiesRequest request, MonotonicTime) {
        return RecordReport(std::move(request));
      });
}

std::map<SegmentId, std::vector<NodeId>> FailedCopyTracker::GetFailedHolders(
    CollectionId collection_id, Duration min_duration) {
  RemoveExpiredReports();
  std::map<SegmentId, std::vector<NodeId>> holders;
  for (const auto& [key, report] : reports_) {
    if (key.first != collection_id) continue;
    for (const auto& [segment_id, time] : report.first_report_times) {
      if (report.arrival_time - time >= min_duration) {
        holders[segment_id].push_back(key.second);
      }
    }
  }
  return holders;
}

Task<absl::StatusOr<proto::ReportFailedCopiesResponse>>
FailedCopyTracker::RecordReport(proto::ReportFailedCopiesRequest request) {
  RemoveExpiredReports();
  Report& report = reports_[{request.collection_id(), request.node_id()}];
  report.arrival_time = loop_.GetTime();
  const auto previous_times = std::exchange(report.first_report_times, {});
  for (const SegmentId segment_id : request.segment_ids()) {
    const auto previous = previous_times.find(segment_id);
    report.first_report_times[segment_id] = previous == previous_times.end()
                                                ? report.arrival_time
                                                : previous->second;
  }
  co_return proto::ReportFailedCopiesResponse();
}

void FailedCopyTracker::RemoveExpiredReports() {
  std::erase_if(reports_, [now = loop_.GetTime()](const auto& entry) {
    return now - entry.second.arrival_time > kReportExpiry;
  });
}

}  // namespace sivf
