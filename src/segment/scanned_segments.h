#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "segment/segment.h"

namespace sivf {

// A row of the scanned segments.
struct RowLocation {
  size_t segment_index = 0;
  RowPosition position = 0;
};

// The rows of one list in one segment.
struct ListRun {
  RowLocation begin;
  uint32_t row_count = 0;
};

// Consecutive segments of a scan, whose rows are numbered by 32-bit indexes.
// Memory is reused.
class ScannedSegments {
 public:
  // Takes as many segments from `first_segment_index` as the row indexes can
  // cover, and returns the index of their end. `segments` must outlive the
  // following calls.
  size_t Reset(std::span<const Segment* const> segments,
               size_t first_segment_index);

  const RoutingModel& GetModel() const { return segments_.front()->GetModel(); }
  const Segment& GetSegment(size_t index) const { return *segments_[index]; }

  uint32_t GetRowIndex(RowLocation location) const {
    return members_[location.segment_index - first_segment_index_]
               .first_row_index +
           location.position;
  }

  // The inverse of GetRowIndex.
  RowLocation LocateRow(uint32_t row_index) const {
    const uint32_t index = members_by_range_[row_index >> range_shift_];
    return {first_segment_index_ + index,
            row_index - members_[index].first_row_index};
  }

  // Starts loading what FindRuns reads.
  void PrefetchRuns(ListId list_id) const;

  // Sets `runs` to the non-empty runs of the list, and returns its row count.
  size_t FindRuns(ListId list_id, std::vector<ListRun>& runs) const;

 private:
  struct Member {
    bool CanContain(ListId list_id) const {
      return list_id - list_begin < list_count;
    }

    const ListDirectory* directory = nullptr;
    ListId list_begin = 0;
    uint32_t list_count = 0;
    uint32_t first_row_index = 0;
  };

  std::span<const Segment* const> segments_;
  size_t first_segment_index_ = 0;
  std::vector<Member> members_;
  // Each segment begins at a multiple of 2^`range_shift_`, so a small table
  // maps a row index to its element of `members_`.
  int range_shift_ = 0;
  std::vector<uint32_t> members_by_range_;
};

}  // namespace sivf
