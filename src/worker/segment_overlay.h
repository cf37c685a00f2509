#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/async.h"
#include "base/executor.h"
#include "metadata/snapshot.h"
#include "worker/live_segment.h"

namespace sivf {

// The effects of the unfolded edits on one segment, at every log index up to
// the greatest that was requested. Each edit is evaluated once. Of a long
// backlog of writes by filter, only the latest versions are kept.
//
// All calls pass the same segment as its files have it, with the same edit
// index, and `edits` of a snapshot that has it and is not before `index`. One
// call of EvaluateEdits may run beside the const methods.
class SegmentOverlay {
 public:
  // Evaluates the edits up to `index`, until it has subtracted all of
  // `byte_budget`, which measures work like TimeSlice. Returns DataLoss if the
  // IDs of the segment are corrupt.
  absl::Status EvaluateEdits(const EditSnapshot& edits, LogIndex index,
                             const LiveSegment& stored, int64_t& byte_budget);

  // Makes the completely evaluated edits visible to the const methods.
  void PublishVersions();

  // Returns about the work that remains for SelectVersion, or 0 if none does.
  uint64_t EstimateRemainingBytes(const EditSnapshot& edits, LogIndex index,
                                  const LiveSegment& stored) const;

  bool HasDiscardedVersion(LogIndex index) const {
    return index < min_published_index_;
  }

  // Gives `live` the rows and attributes as of `index`, unless discarded.
  void SelectVersion(LogIndex index, LiveSegment& live) const;

  // Does all of the above, in time linear in the rows and the edits.
  absl::Status ApplyEdits(const EditSnapshot& edits, LogIndex index,
                          LiveSegment& live);

 private:
  // The segment after the edit at `index`.
  struct Version {
    LogIndex index = 0;
    UpdatedColumns updates;
    std::shared_ptr<const DeleteBitmap> bitmap;
  };

  // The progress within the first edit after `evaluated_index_`.
  struct Progress {
    size_t offset = 0;  // In its IDs, or else in the rows.
    bool has_effect = false;
    // For a filter. The matcher refers to the columns of `matched_segment`.
    LiveSegment matched_segment;
    std::vector<uint64_t> row_mask;
  };

  // These apply the next part of an edit to `live`, which has all earlier ones,
  // and return whether it was the last.
  absl::StatusOr<bool> EvaluateNextIds(const LoggedEdit& logged,
                                       LiveSegment& live, int64_t& byte_budget);
  bool EvaluateNextRows(const LoggedEdit& logged, LiveSegment& live,
                        int64_t& byte_budget);

  // Returns whether the versions up to `evaluated_index_` are many, and far
  // behind `index`.
  bool ShouldMergeVersions(const EditSnapshot& edits, LogIndex index,
                           const LiveSegment& live) const;

  // The state of EvaluateEdits.
  LogIndex merged_index_ = 0;  // It has discarded the earlier versions.
  LogIndex evaluated_index_ = 0;
  Progress progress_;
  std::optional<Version> latest_;
  std::vector<Version> unpublished_versions_;

  LogIndex min_published_index_ = 0;
  LogIndex published_index_ = 0;
  std::vector<Version> versions_;  // One per edit that had an effect.
};

// The overlays of a collection's segments. Use it on the event loop.
class OverlayCache {
 public:
  // `executor` evaluates the edits, for about a millisecond at a time.
  OverlayCache(EventLoop& loop, Executor& executor)
      : loop_(loop), executor_(executor), slice_ended_(loop) {}

  struct Outcome {
    absl::Status status;  // DeadlineExceeded, or DataLoss of `corrupt_segment`.
    const LiveSegment* corrupt_segment = nullptr;
  };

  // Gives `segments`, which are of `snapshot` and as their files have them, the
  // rows and attributes as of `index`. Leaves unpublished ones unchanged. A
  // call that needs the work of another waits for it without a thread.
  Task<Outcome> ApplyEdits(const Snapshot& snapshot, LogIndex index,
                           std::vector<LiveSegment*> segments,
                           MonotonicTime deadline);

  // The same for the task of `owner_id`, without a deadline. The output of a
  // transaction receives the edits after it, and a filter must not see those.
  Task<absl::Status> ApplyEditsForTask(const Snapshot& snapshot,
                                       LogIndex owner_id, LiveSegment& live);

  bool IsEmpty() const { return overlays_.empty(); }

  // Destroys on `executor` the overlays that none of `manifests` can use.
  void RemoveUnused(
      std::span<const std::shared_ptr<const proto::Manifest>> manifests,
      Executor& executor);

 private:
  // The segment, its edit index, and the number of forced recoveries, each of
  // which may discard edits.
  using Key = std::tuple<SegmentId, LogIndex, uint64_t>;

  struct Entry {
    SegmentOverlay overlay;
    bool is_evaluating = false;
  };

  // Returns null if `segment` is unpublished or `snapshot` has no edit for it.
  std::shared_ptr<Entry> GetEntry(const Snapshot& snapshot,
                                  const proto::SegmentInfo& segment);

  EventLoop& loop_;
  Executor& executor_;
  Notifier slice_ended_;
  std::map<Key, std::shared_ptr<Entry>> overlays_;
};

}  // namespace sivf
