#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/status.h"
#include "base/task.h"
#include "cluster/node_context.h"
#include "coordinator/fanout/lease_renewer.h"
#include "coordinator/fanout/segment_fanout.h"
#include "coordinator/fanout/worker_tracker.h"
#include "metadata/snapshot.h"
#include "service/metrics.h"
#include "sivf/worker.pb.h"

namespace sivf {

// A snapshot of one collection, pinned for one request.
struct ReadScope {
  Snapshot snapshot;
  std::shared_ptr<const SegmentLayout> layout;  // Of `snapshot`.
  MonotonicTime deadline;
  // While it exists, the workers keep `snapshot`. Null for a short deadline.
  std::shared_ptr<const LeasedRead> lease;
};

// Each requested segment is in exactly one response or is missing.
struct SegmentReadOutcome {
  struct Request {
    NodeId node_id;
    ReadTargets targets;
    bool is_retry = false;
    // Absent if the worker failed, was too slow or was superseded.
    std::optional<proto::ReadSegmentsResponse> response;
  };

  std::vector<Request> requests;
  ReadTargets missing_targets;
  absl::Status last_error;
};

// Returns whether segments are missing because their holders were too slow,
// rather than because they failed.
inline bool IsSegmentTimeout(const absl::Status& last_error) {
  return last_error.ok() || absl::IsDeadlineExceeded(last_error);
}

// Returns the refusal of a read that lacks `missing_segment_ids`.
absl::Status MakeMissingSegmentsError(
    const std::vector<SegmentId>& missing_segment_ids,
    const absl::Status& last_error);

// Returns the IDs of the segments of `targets`, ascending.
std::vector<SegmentId> GetSegmentIds(const ReadTargets& targets);

// Reads segments from their holders, with hedging and failover. Use it on the
// event loop.
class FanoutDriver {
 public:
  // Sets the operation of the request for the given targets. It is called in
  // the order of SegmentReadOutcome::requests.
  using SetOperation =
      absl::FunctionRef<void(const ReadTargets&, proto::ReadSegmentsRequest&)>;

  // Lets a caller use the responses so far while a few workers lag behind.
  struct StragglerHandler {
    // Once a read is nearly complete, the others get this fraction of its
    // duration so far to answer too. Before that, they get about 50 ms or more.
    double delay_factor;
    // Called after that delay, and likewise after each later response.
    std::function<void(const SegmentReadOutcome&)> handle_partial_outcome;
    // Optional. Called when half of the time until the deadline has passed, and
    // likewise after each later response, however many workers lag behind.
    std::function<void(const SegmentReadOutcome&)> handle_overdue_outcome;
    // Optional. Called after any responses. If it returns true, the read ends.
    std::function<bool(const SegmentReadOutcome&)> is_outcome_sufficient;
  };

  FanoutDriver(const NodeContext& context, CoordinatorMetrics& metrics)
      : loop_(context.loop),
        transport_(context.transport),
        metrics_(metrics),
        tracker_(context.node_id),
        lease_renewer_(loop_, transport_) {}

  StageTimer TimeReadIndex() { return {loop_, metrics_.stages.read_index}; }

  std::shared_ptr<const SegmentLayout> GetLayout(const Snapshot& snapshot) {
    return layouts_.GetLayout(snapshot.collection_id, snapshot.manifest);
  }

  // Returns the CPU time that workers have reported for background scans since
  // the last call.
  Duration TakeReportedCpuTime() {
    return std::exchange(reported_cpu_time_, {});
  }

  ReadScope CreateScope(const Snapshot& snapshot, MonotonicTime deadline);

  // Yields once all `targets` have answered, or at `deadline`. Yields
  // OutOfRange if the read should be repeated on a newer snapshot, and NotFound
  // if the collection was deleted. A segment that does not satisfy `is_needed`
  // may be left out of the outcome; at least one of each target must satisfy
  // it.
  Task<absl::StatusOr<SegmentReadOutcome>> ReadSegments(
      const ReadScope& scope, ReadTargets targets, MonotonicTime deadline,
      SegmentPredicate is_needed, SetOperation set_operation,
      StragglerHandler stragglers = {});

 private:
  struct Inbox;

  // Returns how long a read that has sent `filter_bytes` in total leaves the
  // event loops to other reads.
  Duration GetYieldDuration(size_t filter_bytes, MonotonicTime deadline) const;

  void SendRequest(const SegmentFanout::Attempt& attempt, size_t attempt_index,
                   const proto::ReadSegmentsRequest& request,
                   MonotonicTime deadline, std::shared_ptr<Inbox> inbox);

  EventLoop& loop_;
  Transport& transport_;
  CoordinatorMetrics& metrics_;
  WorkerTracker tracker_;
  SegmentLayoutCache layouts_;
  LeaseRenewer lease_renewer_;
  Duration reported_cpu_time_{};
  // When the last request without a large filter was sent.
  MonotonicTime last_small_request_time_ = MonotonicTime::min();
};

}  // namespace sivf
