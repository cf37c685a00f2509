#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/types.h"
#include "coordinator/fanout/segment_layout.h"
#include "coordinator/fanout/worker_tracker.h"

namespace sivf {

// A group that a read needs, and the expected time to read it.
struct ReadTarget {
  const SegmentGroup* group = nullptr;
  Duration work{};
};

using ReadTargets = std::vector<ReadTarget>;

// Returns the segments of `targets`, by ascending ID.
std::vector<const proto::SegmentInfo*> GetSegments(const ReadTargets& targets);

// Returns whether a read needs a segment of one of its targets.
using SegmentPredicate = std::function<bool(const proto::SegmentInfo*)>;

// Returns one target per segment of `target` that satisfies `is_needed`.
// Requires a group of more than one segment.
ReadTargets SplitTarget(const ReadTarget& target,
                        const SegmentPredicate& is_needed);

// Decides which holder is asked for each target of one read, when to hedge and
// when to fail over. Performs no I/O and reads no clock. Not thread-safe.
//
// A worker merges the targets of a request into one response, so responses must
// not overlap. A retry therefore covers a subset of the attempt that it
// repeats. The attempts form a forest, in which a response supersedes its
// descendants.
//
// A worker fails a whole request for one segment that it cannot read. Retries
// split that segment's group, and request the other segments separately.
class SegmentFanout {
 public:
  enum class State : uint8_t {
    kOutstanding,
    kFailed,
    kAccepted,    // The accepted attempts have no target in common.
    kSuperseded,  // An ancestor has answered.
  };

  // One request to one worker, for segments of one model.
  struct Attempt {
    NodeId node_id;
    ReadTargets targets;
    Duration work{};  // Of the targets and the message.
    std::optional<size_t> parent_index;
    State state = State::kOutstanding;
    MonotonicTime start_time;
    // Those of `targets` that no later attempt covers, and when to retry them.
    ReadTargets unretried_targets;
    MonotonicTime retry_time;
  };

  // A worker that failed is not asked again within this time.
  static constexpr Duration kRetryInterval = 10ms;

  // The work of a request without any target.
  static constexpr Duration kMessageWork = 200us;

  // A read accepts this much imbalance to ask one worker less. Every message
  // also delays the others on the network. See journal/cluster-throughput.md.
  static constexpr Duration kNewWorkerPenalty = 2ms;

  // A request to the coordinator's own node needs no network.
  static constexpr Duration kLocalWorkerDiscount = 500us;

  // A read with more work per worker of its cover uses further holders.
  static constexpr Duration kMaxCoverWork = 8ms;

  // Adjacent shards have one first holder, so a query needs fewer workers if
  // those are asked. Outside a cover, a read accepts this much imbalance for
  // that.
  static constexpr Duration kLaterHolderPenalty = 1ms;

  // The groups and `tracker` must outlive this object. A split omits the
  // segments that do not satisfy `is_needed`; at least one of each target must.
  SegmentFanout(
      ReadTargets targets, WorkerTracker& tracker, MonotonicTime now,
      MonotonicTime deadline,
      SegmentPredicate is_needed = [](const proto::SegmentInfo*) {
        return true;
      });

  // Attempts are only appended. The caller sends each new one at once.
  const std::vector<Attempt>& GetAttempts() const { return attempts_; }

  // Ignores a repeated outcome. Call HandleTimeout afterwards.
  void HandleOutcome(size_t attempt_index, bool is_success, MonotonicTime now);

  // Handles the failure of an attempt whose worker cannot read `segment_id`, in
  // place of HandleOutcome.
  void HandleUnreadableSegment(size_t attempt_index, SegmentId segment_id,
                               MonotonicTime now);

  // Appends the hedges and retries that are due, and returns when to call
  // again.
  MonotonicTime HandleTimeout(MonotonicTime now);

  bool IsComplete() const { return unanswered_count_ == 0; }
  bool HasOutstandingAttempt() const;

  // Returns whether only a small fraction of the targets is unanswered.
  bool IsNearlyComplete() const;

  // Returns the targets that no accepted attempt covers.
  ReadTargets GetMissingTargets() const;

 private:
  // Returns `targets` with each group that has an unreadable segment split.
  ReadTargets SplitUnreadableGroups(ReadTargets targets);

  // Returns when `node_id` last failed to read the only segment of `target`.
  std::optional<MonotonicTime> FindUnreadableTime(const ReadTarget& target,
                                                  const NodeId& node_id) const;

  // Appends one attempt per chosen holder, and another for the segments that it
  // has failed to read. Returns the targets for which no holder is eligible.
  ReadTargets AddAttempts(const ReadTargets& targets,
                          std::optional<size_t> parent_index,
                          MonotonicTime now);

  // Returns the sorted result of SelectHolderCover.
  std::vector<std::string_view> SelectCover(const ReadTargets& targets,
                                            std::optional<size_t> parent_index,
                                            MonotonicTime now) const;

  // Appends one attempt per model of `targets`.
  void AddWorkerAttempts(std::string_view node_id, ReadTargets targets,
                         std::optional<size_t> parent_index, MonotonicTime now);

  bool IsEligible(const NodeId& node_id, std::optional<size_t> parent_index,
                  MonotonicTime now) const;

  // Returns whether an outstanding attempt may be hedged now.
  bool TryChargeHedge(const Attempt& attempt, MonotonicTime now);

  // Returns whether each target of `attempt` has another holder whose queue is
  // much shorter than the attempt is overdue.
  bool HasFasterHolders(const Attempt& attempt, MonotonicTime now) const;

  // Returns whether a target of `attempt` has no other holder that could answer
  // in time.
  bool AreOtherHoldersBacklogged(const Attempt& attempt) const;

  // Returns whether too many attempts are outstanding to call one a straggler.
  bool IsCongested() const;

  bool IsAncestor(size_t ancestor_index, size_t attempt_index) const;

  // An attempt this old is hedged whatever the budget, so that an unresponsive
  // worker causes no refusal, unless the other holders are as slow.
  const Duration unconditional_hedge_age_;
  WorkerTracker& tracker_;
  std::vector<Attempt> attempts_;
  std::map<NodeId, MonotonicTime> failure_times_;
  const SegmentPredicate is_needed_;
  // When each holder last failed to read a segment.
  std::map<SegmentId, std::map<NodeId, MonotonicTime>> unreadable_times_;
  size_t target_count_;
  size_t unanswered_count_;
};

}  // namespace sivf
