#pragma once

#include <map>
#include <utility>
#include <vector>

#include "cluster/node_context.h"
#include "metadata/repair_methods.h"

namespace sivf {

// Knows the copies of segments that live holders cannot restore, as with a
// corrupt inode or a full disk. Use it on the event loop. See
// journal/bug-unrestorable-copy.md.
class FailedCopyTracker {
 public:
  // Serves the workers' reports.
  explicit FailedCopyTracker(const NodeContext& node);

  FailedCopyTracker(const FailedCopyTracker&) = delete;
  FailedCopyTracker& operator=(const FailedCopyTracker&) = delete;

  // Returns the copies that have been reported for at least `min_duration`.
  std::map<SegmentId, std::vector<NodeId>> GetFailedHolders(
      CollectionId collection_id, Duration min_duration);

 private:
  struct Report {
    MonotonicTime arrival_time;
    std::map<SegmentId, MonotonicTime> first_report_times;
  };

  Task<absl::StatusOr<proto::ReportFailedCopiesResponse>> RecordReport(
      proto::ReportFailedCopiesRequest request);
  void RemoveExpiredReports();

  EventLoop& loop_;
  std::map<std::pair<CollectionId, NodeId>, Report> reports_;
};

}  // namespace sivf
