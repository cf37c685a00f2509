#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/types.h"
#include "coordinator/worker_tracker.h"
#include "sivf/manifest.pb.h"

namespace sivf {

using SegmentList = std::vector<const proto::SegmentInfo*>;

// Decides which holder is asked for each segment of one read, when to hedge and
// when to fail over. Performs no I/O and reads no clock. Not thread-safe.
//
// A worker merges the segments of a request into one response, so responses
// must not overlap. A retry therefore covers a subset of the attempt that it
// repeats. The attempts form a forest, in which a response supersedes its
// descendants.
class SegmentFanout {
 public:
  enum class State : uint8_t {
    kOutstanding,
    kFailed,
    kAccepted,    // The accepted attempts have no segment in common.
    kSuperseded,  // An ancestor has answered.
  };

  // One request to one worker.
  struct Attempt {
    NodeId node_id;
    SegmentList segments;
    std::optional<size_t> parent_index;
    State state = State::kOutstanding;
    MonotonicTime start_time;
    // Those of `segments` that no later attempt covers, and when to retry them.
    SegmentList unretried_segments;
    MonotonicTime retry_time;
  };

  // A worker that failed is not asked again within this time.
  static constexpr Duration kRetryInterval = 20ms;

  // `segment_scan_time` is the expected work per segment, which delays hedges.
  // The segments and `tracker` must outlive this object.
  SegmentFanout(const SegmentList& segments, Duration segment_scan_time,
                WorkerTracker& tracker, MonotonicTime now,
                MonotonicTime deadline);

  // Attempts are only appended. The caller sends each new one at once.
  const std::vector<Attempt>& GetAttempts() const { return attempts_; }

  // Ignores a repeated outcome. Call HandleTimeout afterwards.
  void HandleOutcome(size_t attempt_index, bool is_success, MonotonicTime now);

  // Appends the hedges and retries that are due, and returns when to call
  // again.
  MonotonicTime HandleTimeout(MonotonicTime now);

  bool IsComplete() const { return unanswered_count_ == 0; }
  bool HasOutstandingAttempt() const;

  // Returns the segments that no accepted attempt covers, by ascending ID.
  SegmentList GetMissingSegments() const;

 private:
  // Appends one attempt per chosen holder. Returns the segments for which no
  // holder is eligible.
  SegmentList AddAttempts(const SegmentList& segments,
                          std::optional<size_t> parent_index,
                          MonotonicTime now);

  bool IsEligible(const NodeId& node_id, std::optional<size_t> parent_index,
                  MonotonicTime now) const;

  // Returns whether an outstanding attempt may be hedged now.
  bool TryChargeHedge(const Attempt& attempt, MonotonicTime now);

  bool IsAncestor(size_t ancestor_index, size_t attempt_index) const;

  const Duration segment_scan_time_;
  // An attempt this old is hedged whatever the budget, so that an unresponsive
  // worker never causes a refusal.
  const Duration unconditional_hedge_age_;
  WorkerTracker& tracker_;
  std::vector<Attempt> attempts_;
  std::map<NodeId, MonotonicTime> failure_times_;
  size_t unanswered_count_;
};

}  // namespace sivf
