#include "worker/live_segment.h"

#include <optional>
#include <utility>

namespace sivf {

absl::StatusOr<DeleteBitmap> LiveSegment::FindDeadRows(
    const ChangeSnapshot& changes) const {
  DeleteBitmap dead_rows =
      bitmap ? *bitmap : DeleteBitmap(segment->GetRowCount());
  if (info->segment_id() != 0) {
    SIVF_RETURN_IF_ERROR(
        MarkChangedRows(changes, info->base_index(), dead_rows));
  }
  return dead_rows;
}

absl::Status LiveSegment::MarkChangedRows(const ChangeSnapshot& changes,
                                          LogIndex index,
                                          DeleteBitmap& dead_rows) const {
  // Iterates over one side and searches the other. A binary search in the
  // segment costs about this many hash lookups in the changes.
  constexpr size_t kSearchCost = 16;
  const size_t row_count = segment->GetRowCount();
  if (changes.CountChanges(index) * kSearchCost < row_count) {
    absl::Status status;
    changes.VisitChanges(index, [&](RowId id, LogIndex /*change_index*/) {
      if (!MayContain(id)) return;
      const auto position = segment->FindRow(id);
      status.Update(position.status());
      if (position.ok() && position->has_value()) {
        dead_rows.MarkDeleted(**position);
      }
    });
    return status;
  }
  return segment->VisitRowIds([&](RowPosition position, RowId id) {
    if (changes.HasChanged(id, index)) dead_rows.MarkDeleted(position);
  });
}

std::string LiveSegment::SerializeWithUpdates(
    const DeleteBitmap& dead_rows) const {
  return dead_rows.SerializeWithAttributes(updates.Serialize(
      GetColumns(), dead_rows.GetRowCount(),
      [&](size_t position) { return dead_rows.IsDeleted(position); }));
}

absl::Status LiveSegment::MergeUpdates() {
  if (updates.GetMaxRowCount() == 0) return absl::OkStatus();
  const size_t row_count = segment->GetRowCount();
  SIVF_ASSIGN_OR_RETURN(
      DeleteBitmap merged,
      DeleteBitmap::Parse(
          SerializeWithUpdates(bitmap ? *bitmap : DeleteBitmap(row_count)),
          row_count));
  bitmap = std::make_shared<DeleteBitmap>(std::move(merged));
  updates = {};
  return absl::OkStatus();
}

}  // namespace sivf
