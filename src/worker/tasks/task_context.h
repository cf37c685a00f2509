#pragma once

#include <type_traits>
#include <utility>

#include "sivf/worker_task.pb.h"
#include "worker/collection_context.h"

namespace sivf {

// One running maintenance task. Use it on the event loop.
struct TaskContext {
  // Returns an error once the task's result is useless: Aborted if its owner
  // has ended, DeadlineExceeded, or NotFound if the collection was dropped.
  // Requires that this node has applied the owner.
  absl::Status CheckCancellation() const;

  // Returns Unavailable if this node is draining or removed. A task calls it
  // after writing files whose holders no commit checks, so that a drain either
  // counts those files or they are refused.
  absl::Status CheckNodeActive() const;

  // Returns the priority of the task's segments, models and import parts.
  DiskPriority GetDiskPriority() const {
    return scope.is_growth() ? DiskPriority::kGrowth
                             : DiskPriority::kReclamation;
  }

  // Returns a throttle that cancels as CheckCancellation does.
  Throttle MakeThrottle(uint64_t bytes_per_second = 0) const {
    return {context.node.loop, bytes_per_second,
            [this] { return CheckCancellation(); }, GetDiskPriority()};
  }

  // The same for transfers that can wait for searches. Those of flushes cannot,
  // and no task's can in the second half of its timeout.
  Throttle MakePacedThrottle() const {
    Throttle throttle = MakeThrottle();
    if (scope.is_growth()) {
      const MonotonicTime now = context.node.loop.GetTime();
      throttle.SetPacer(context.transfer_pacer, now + ((deadline - now) / 2));
    }
    return throttle;
  }

  // Records that `live` failed a checksum. Returns the error for the task,
  // which can be retried after the repair.
  absl::Status ReportCorruption(const LiveSegment& live,
                                const absl::Status& error) const {
    context.cache.ReportCorruption(live.info->file(), error);
    return absl::UnavailableError(error.message());
  }

  template <typename Function>
  Task<std::invoke_result_t<Function>> RunInBackground(
      Function function) const {
    return RunOn(context.node.loop, context.node.background_executor,
                 std::move(function));
  }

  CollectionContext& context;
  proto::TaskScope scope;
  MonotonicTime deadline;
  // Its dimension and metric never change, so any thread may read them.
  proto::CollectionSettings settings;
};

// Returns Aborted if `segment_id` is not in `manifest`.
absl::StatusOr<const proto::SegmentInfo*> GetPublishedSegment(
    const proto::Manifest& manifest, SegmentId segment_id);

}  // namespace sivf
