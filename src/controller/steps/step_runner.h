// Runs a rewrite as a series of transactions. Each locks some whole segments,
// and replaces them in one log entry. See journal/rewrite-steps.md.

#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "controller/policy/rewrite_policy.h"
#include "controller/steps/transaction.h"

namespace sivf {

// Keeps merges and flushes from removing the segments up to `max_segment_id`.
// Unlike a lock, it lets folds and moves change them. Only a job may have one.
class SegmentReservation {
 public:
  SegmentReservation(Term& term, SegmentId max_segment_id) : term_(term) {
    term_.GetRewriteState().max_reserved_segment_id = max_segment_id;
  }
  ~SegmentReservation() { term_.GetRewriteState().max_reserved_segment_id = 0; }
  SegmentReservation(const SegmentReservation&) = delete;
  SegmentReservation& operator=(const SegmentReservation&) = delete;

 private:
  Term& term_;
};

// Between two steps, it waits for repairs and for the removal of the replaced
// files. A step that is aborted, as when it keeps the change history from being
// trimmed, is repeated with fewer segments. Use it on the event loop.
class StepRunner {
 public:
  // May run on another thread. Returns no empty group.
  using FindRemaining = std::function<RemainingGroups(const proto::Manifest&)>;
  // Replaces the locked `groups`, and commits the transaction.
  using RunStep = std::function<Task<absl::Status>(
      const Transaction&, std::vector<Segments> groups)>;

  // `scope` is that of a job or of background work. Retains it.
  explicit StepRunner(const Scope& scope) : scope_(scope) {}

  const Scope& GetScope() const { return scope_; }
  uint64_t GetCommittedCount() const { return committed_count_; }

  // Returns whether one step could replace all segments of `manifest`.
  bool FitsInOneStep(const proto::Manifest& manifest) const;

  // Runs steps until nothing remains, or until the first has taken everything.
  // The committed steps stay after an error.
  Task<absl::Status> RunSteps(FindRemaining find_remaining, RunStep run_step);

 private:
  struct Step {
    std::vector<std::vector<SegmentId>> groups;
    uint64_t byte_count = 0;
    uint64_t remaining_byte_count = 0;  // Including `byte_count`.
    uint64_t stored_byte_count = 0;     // Of the collection.
  };

  uint64_t GetMaxStepBytes(uint64_t stored_byte_count) const;
  Task<Step> PlanStep(const FindRemaining& find_remaining) const;
  bool MustWait(const Step& step);
  Task<absl::Status> ExecuteStep(const Step& step, const RunStep& run_step);

  const Scope& scope_;
  uint64_t committed_count_ = 0;
  uint64_t byte_limit_ = UINT64_MAX;  // Falls when a step is aborted.
  // Set once a step of one group was aborted.
  bool is_at_smallest_step_ = false;
  // Of the replaced files that may still exist.
  uint64_t garbage_byte_count_ = 0;
  MonotonicTime last_commit_time_;
};

// Afterwards, the files that a commit has replaced are removed.
inline constexpr Duration kGarbageCollectionDelay =
    Collection::kSnapshotRetention + 2s;

}  // namespace sivf
