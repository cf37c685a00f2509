// The activities that let the nodes trim the change history before it reaches
// `max_change_count`. Each call does one unit of work, or yields OK at once.

#pragma once

#include <optional>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/term.h"

namespace sivf {

// Folds changes into delete bitmaps. When the history is nearly full, it also
// ends the transactions that prevent that, and fails their jobs. While a full
// disk keeps failing the folds, it folds one segment at a time without that
// holder, because only a fold makes the rewrites due that free space.
class ChangeFolder {
 public:
  // See LimitFoldInputs.
  explicit ChangeFolder(uint64_t max_replaced_bytes)
      : max_replaced_bytes_(max_replaced_bytes) {}

  Task<absl::Status> operator()(Term& term);

 private:
  // Consecutive folds that failed with ResourceExhausted.
  struct DiskFailures {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };

  Task<absl::Status> FoldNextSegments(Term& term);

  // Returns the ascending IDs of as many `inputs` as the memory allows.
  std::vector<SegmentId> SelectNextInputs(Segments inputs);

  // Requires that `segment_ids` ascend and are not empty.
  Task<absl::Status> RunRoutineFold(Term& term,
                                    std::vector<SegmentId> segment_ids);

  // Folds as many of `segment_ids` as the disks have had space for. A bitmap
  // file can have all attributes, and its predecessor stays until the commit.
  Task<absl::Status> RunUrgentFold(Term& term,
                                   std::vector<SegmentId> segment_ids);

  uint64_t max_replaced_bytes_;
  // The last input that SelectNextInputs has selected.
  SegmentId last_selected_id_ = 0;
  std::optional<DiskFailures> disk_failures_;
  size_t max_urgent_segment_count_ = SIZE_MAX;
  // The latest input of a fold that has omitted segments.
  SegmentId last_segment_id_ = 0;
  // Since when some transaction has kept a nearly full history from shrinking.
  std::optional<MonotonicTime> blocked_time_;
};

// Moves the writes that unpublished imports depend on to replicated files.
Task<absl::Status> SpillNextImportRecord(Term& term);

}  // namespace sivf
