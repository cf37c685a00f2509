#include "worker/live_segment.h"

#include <optional>

namespace sivf {

DeleteBitmap LiveSegment::FindDeadRows(const ChangeSnapshot& changes) const {
  DeleteBitmap dead_rows =
      bitmap ? *bitmap : DeleteBitmap(segment->GetRowCount());
  if (info->segment_id() != 0) {
    MarkChangedRows(changes, info->base_index(), dead_rows);
  }
  return dead_rows;
}

void LiveSegment::MarkChangedRows(const ChangeSnapshot& changes, LogIndex index,
                                  DeleteBitmap& dead_rows) const {
  // Iterates over one side and searches the other. A binary search in the
  // segment costs about this many hash lookups in the changes.
  constexpr size_t kSearchCost = 16;
  const size_t row_count = segment->GetRowCount();
  if (changes.CountChanges(index) * kSearchCost < row_count) {
    changes.VisitChanges(index, [&](RowId id, LogIndex /*change_index*/) {
      if (!MayContain(id)) return;
      if (const std::optional<RowPosition> position = segment->FindRow(id)) {
        dead_rows.MarkDeleted(*position);
      }
    });
    return;
  }
  for (RowPosition position = 0; position < row_count; ++position) {
    if (changes.HasChanged(segment->GetRowId(position), index)) {
      dead_rows.MarkDeleted(position);
    }
  }
}

}  // namespace sivf
