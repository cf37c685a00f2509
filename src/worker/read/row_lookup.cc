#include "worker/read/row_lookup.h"

#include <algorithm>

#include "worker/read/read_operation.h"

namespace sivf {

RowLookup::RowLookup(std::span<const RowId> ids)
    : ids_(ids.begin(), ids.end()), sorted_ids_(ids_.begin(), ids_.end()) {
  std::ranges::sort(sorted_ids_);
}

std::span<const RowId> RowLookup::GetCandidateIds(
    const LiveSegment& live) const {
  return {std::ranges::lower_bound(sorted_ids_, live.info->min_row_id()),
          std::ranges::upper_bound(sorted_ids_, live.info->max_row_id())};
}

uint64_t RowLookup::EstimateByteCount(const LiveSegment& live) const {
  return std::min(GetCandidateIds(live).size() * kRowSearchBytes,
                  live.segment->GetRowCount() * sizeof(RowId));
}

absl::StatusOr<std::vector<std::pair<RowPosition, RowId>>> RowLookup::FindRows(
    const LiveSegment& live) const {
  const Segment& segment = *live.segment;
  const std::span<const RowId> ids = GetCandidateIds(live);
  if (ids.size() * kRowSearchBytes <= EstimateByteCount(live)) {
    return segment.FindRows(ids);
  }
  std::vector<std::pair<RowPosition, RowId>> rows;
  SIVF_RETURN_IF_ERROR(segment.VisitRowIds([&](RowPosition position, RowId id) {
    if (ids_.contains(id)) rows.emplace_back(position, id);
  }));
  return rows;
}

}  // namespace sivf
