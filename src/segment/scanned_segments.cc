#include "segment/scanned_segments.h"

#include <bit>

namespace sivf {

size_t ScannedSegments::Reset(std::span<const Segment* const> segments,
                              size_t first_segment_index) {
  segments_ = segments;
  first_segment_index_ = first_segment_index;
  // Rounding the segments up to whole ranges at most doubles the row count.
  uint64_t row_count = 0;
  size_t segment_count = 0;
  for (const Segment* segment : segments.subspan(first_segment_index)) {
    if (row_count + segment->GetRowCount() > kMaxSegmentRowCount) break;
    row_count += segment->GetRowCount();
    ++segment_count;
  }
  range_shift_ = std::bit_width(row_count / segment_count) - 1;
  members_.clear();
  members_by_range_.clear();
  for (uint32_t i = 0; i < segment_count; ++i) {
    const Segment& segment = *segments[first_segment_index + i];
    const ListDirectory& directory = segment.GetDirectory();
    members_.push_back({.directory = &directory,
                        .list_begin = directory.GetFirstListId(),
                        .list_count = directory.GetLastListId() -
                                      directory.GetFirstListId() + 1,
                        .first_row_index = static_cast<uint32_t>(
                            members_by_range_.size() << range_shift_)});
    members_by_range_.insert(members_by_range_.end(),
                             ((segment.GetRowCount() - 1) >> range_shift_) + 1,
                             i);
  }
  return first_segment_index + segment_count;
}

void ScannedSegments::PrefetchRuns(ListId list_id) const {
  for (const Member& member : members_) {
    if (member.CanContain(list_id)) member.directory->PrefetchList(list_id);
  }
}

size_t ScannedSegments::FindRuns(ListId list_id,
                                 std::vector<ListRun>& runs) const {
  runs.clear();
  size_t row_count = 0;
  for (size_t i = 0; i < members_.size(); ++i) {
    if (!members_[i].CanContain(list_id)) continue;
    const auto [begin, end] = members_[i].directory->GetListRange(list_id);
    if (begin == end) continue;
    runs.push_back({{first_segment_index_ + i, begin}, end - begin});
    row_count += end - begin;
  }
  return row_count;
}

}  // namespace sivf
