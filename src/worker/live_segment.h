#pragma once

#include <memory>

#include "attributes/row_matcher.h"
#include "metadata/change_history.h"
#include "segment/format/delete_bitmap.h"
#include "segment/format/segment.h"
#include "sivf/manifest.pb.h"

namespace sivf {

// A loaded segment with the bitmap and base index that `info` names. Methods
// take the changes of the snapshot from which `info` is. An unpublished segment
// ignores them. Thread-safe.
struct LiveSegment {
  bool IsLive(const ChangeSnapshot& changes, RowPosition position,
              RowId id) const {
    if (bitmap && bitmap->IsDeleted(position)) return false;
    return info->segment_id() == 0 ||
           !changes.HasChanged(id, info->base_index());
  }

  bool MayContain(RowId id) const {
    return info->min_row_id() <= id && id <= info->max_row_id();
  }

  const AttributeColumns& GetColumns() const {
    const AttributeColumns* folded = bitmap ? bitmap->GetAttributes() : nullptr;
    return folded != nullptr ? *folded : segment->GetAttributes();
  }

  std::string GetRecord(RowPosition position) const {
    return updates.GetRecord(GetColumns(), position);
  }

  RowMatcher CreateMatcher(const proto::Filter& filter) const {
    return {filter, GetColumns(), segment->GetRowCount(), updates};
  }

  // Returns the rows that are not live. This and the next return DataLoss if
  // the IDs of the segment are corrupt.
  absl::StatusOr<DeleteBitmap> FindDeadRows(
      const ChangeSnapshot& changes) const;

  // Marks the rows whose ID changed after `index`, which is at least the base
  // index.
  absl::Status MarkChangedRows(const ChangeSnapshot& changes, LogIndex index,
                               DeleteBitmap& dead_rows) const;

  // Returns a bitmap file of `dead_rows` that has the other rows' attributes.
  std::string SerializeWithUpdates(const DeleteBitmap& dead_rows) const;

  // Moves `updates` into the attributes of a new `bitmap`. Not thread-safe.
  absl::Status MergeUpdates();

  const proto::SegmentInfo* info = nullptr;
  std::shared_ptr<const Segment> segment;
  std::shared_ptr<const DeleteBitmap> bitmap;  // Null if `info` names none.
  std::shared_ptr<const RowMatcher> matcher;   // Set only for a filtered scan.
  // An overlay sets these, and may add to `bitmap`.
  UpdatedColumns updates;
};

}  // namespace sivf
