#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "segment/format/segment.h"

namespace sivf {

// A row of the scanned segments.
struct RowLocation {
  size_t segment_index = 0;
  RowPosition position = 0;
};

// The rows of one list in one segment, of which there are some.
struct ListRun {
  RowLocation GetBegin() const { return {segment_index, entry->begin}; }
  uint32_t GetRowCount() const { return entry[1].begin - entry->begin; }

  const ListDirectory::Entry* entry = nullptr;
  uint32_t segment_index = 0;
  ListId list_id = 0;
};

// The segments of a scan. Memory is reused.
class ScannedSegments {
 public:
  // `segments` must outlive the following calls.
  void Reset(std::span<const Segment* const> segments);

  const RoutingModel& GetModel() const { return segments_.front()->GetModel(); }
  const Segment& GetSegment(size_t index) const { return *segments_[index]; }

  // Appends the runs of the list, and starts loading their entries.
  void FindRuns(ListId list_id, std::vector<ListRun>& runs) const;

 private:
  // The lists that a segment can contain.
  struct ListSpan {
    ListId begin = 0;
    uint32_t count = 0;
  };

  std::span<const Segment* const> segments_;
  std::vector<ListSpan> list_spans_;  // By segment.
};

}  // namespace sivf
