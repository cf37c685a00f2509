// The activities that apply the policies to a collection. Each call does one
// unit of work, or yields OK at once if none is due.

#pragma once

#include <memory>
#include <optional>

#include "controller/policy/repair_policy.h"
#include "controller/term.h"
#include "metadata/failed_copy_tracker.h"

namespace sivf {

class TailFlusher {
 public:
  Task<absl::Status> operator()(Term& term);

 private:
  // No live tail row is older than this.
  std::optional<MonotonicTime> oldest_row_time_;
  LogIndex flushed_index_ = 0;
  bool has_failed_ = false;  // Whether the last flush did.
  // A job may abort one attempt, but not its repetition, or a series of jobs
  // would keep the tail from ever being flushed.
  bool was_aborted_ = false;
};

// Submits the first training and retraining as jobs, which serializes them with
// the jobs of users and lets another controller resume them.
class TrainingScheduler {
 public:
  Task<absl::Status> operator()(Term& term);

 private:
  LogIndex last_job_id_ = 0;
  MonotonicTime last_running_time_;
  // The latest log index, and when it was first observed.
  LogIndex last_index_ = 0;
  MonotonicTime last_index_time_;
};

// Shuffles segments into shards, or else merges small ones.
class SegmentMerger {
 public:
  Task<absl::Status> operator()(Term& term);

 private:
  std::optional<MonotonicTime> shuffle_time_;  // The earliest next start.
  // The last manifest in which no merge was due.
  std::shared_ptr<const proto::Manifest> idle_manifest_;
};

// Restores `replication_factor` copies of segments, across zones, on nodes that
// are neither lost nor draining, or else evens out the workers' rows.
class SegmentMover {
 public:
  explicit SegmentMover(FailedCopyTracker& failed_copies)
      : failed_copies_(failed_copies) {}

  Task<absl::Status> operator()(Term& term);

 private:
  FailedCopyTracker& failed_copies_;
  MonotonicTime next_rebalancing_time_;
  bool was_repair_aborted_ = false;  // See TailFlusher::was_aborted_.
  FailureTimes failure_times_;
};

// Replaces a log replica on a lost or draining node, or in a repeated zone.
Task<absl::Status> RepairLog(Term& term);

}  // namespace sivf
