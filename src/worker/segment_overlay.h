#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <tuple>
#include <vector>

#include "base/executor.h"
#include "metadata/snapshot.h"
#include "worker/live_segment.h"

namespace sivf {

// The effects of the unfolded edits on one segment, at every log index up to
// the greatest that was requested. Each edit is evaluated once. Thread-safe.
class SegmentOverlay {
 public:
  // Gives `live`, which is as its files have it, the rows and attributes as of
  // `index`. All calls pass the same segment with the same edit index, and
  // `edits` of a snapshot that has it and is not before `index`. Returns
  // DataLoss if its IDs are corrupt. May take time linear in the rows.
  absl::Status ApplyEdits(const EditSnapshot& edits, LogIndex index,
                          LiveSegment& live);

 private:
  // The segment after the edit at `updates.index`.
  struct Version {
    UpdatedRecords updates;
    std::shared_ptr<const DeleteBitmap> bitmap;
  };

  // These change `live`, which has all earlier edits, by one edit.
  absl::Status ApplyEditByIds(const LoggedEdit& logged, LiveSegment& live);
  void ApplyEditByFilter(const LoggedEdit& logged, LiveSegment& live);
  void PatchRow(RowPosition position, std::string_view patch, LogIndex index,
                LiveSegment& live);

  // Gives `live` the last version up to `index`, if any.
  void SelectVersion(LogIndex index, LiveSegment& live) const;

  std::mutex mutex_;
  LogIndex applied_index_ = 0;
  std::shared_ptr<RecordVersionTable> records_;  // Null until a row is updated.
  std::vector<Version> versions_;  // One per edit that had an effect.
};

// The overlays of a collection's segments. Use it on the event loop.
class OverlayCache {
 public:
  // Returns null if `segment` is unpublished or `snapshot` has no edit for it.
  std::shared_ptr<SegmentOverlay> GetOverlay(const Snapshot& snapshot,
                                             const proto::SegmentInfo& segment);

  bool IsEmpty() const { return overlays_.empty(); }

  // Destroys on `executor` the overlays that none of `manifests` can use.
  void RemoveUnused(
      std::span<const std::shared_ptr<const proto::Manifest>> manifests,
      Executor& executor);

 private:
  // The segment, its edit index, and the number of forced recoveries, each of
  // which may discard edits.
  using Key = std::tuple<SegmentId, LogIndex, uint64_t>;

  std::map<Key, std::shared_ptr<SegmentOverlay>> overlays_;
};

// Returns the index as of which a task of `owner_id` reads rows. The output of
// a transaction receives the edits after it, and a filter must not see those.
LogIndex GetTaskReadIndex(const Snapshot& snapshot, LogIndex owner_id);

}  // namespace sivf
