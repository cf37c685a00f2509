#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "segment/format/segment.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

// A row of the scanned segments.
struct RowLocation {
  friend bool operator==(const RowLocation&, const RowLocation&) = default;

  uint32_t segment_index = 0;
  RowPosition position = 0;
};

// The rows of one list in one segment, of which there are some.
struct ListRun {
  RowPosition GetBegin() const { return entry->begin; }
  RowPosition GetEnd() const { return entry[1].begin; }

  const ListDirectory::Entry* entry = nullptr;
  const uint64_t* row_mask = nullptr;  // See RowFilter::GetRowMask.
  uint32_t segment_index = 0;
};

// The segments of a scan, of which a pass selects some. Memory is reused.
class ScannedSegments {
 public:
  struct SelectedSegment {
    // The lists that the segment can contain.
    ListId list_begin = 0;
    uint32_t list_count = 0;
    uint32_t index = 0;
    const ListDirectory* directory = nullptr;
    const uint64_t* row_mask = nullptr;
  };

  // Selects no segment. The arguments must outlive the following calls.
  void Reset(std::span<const Segment* const> segments, const RowFilter& filter);

  void ClearSelection() { selection_.clear(); }
  void SelectSegment(uint32_t index);
  std::span<const SelectedSegment> GetSelection() const { return selection_; }

  const Segment& GetSegment(size_t index) const { return *segments_[index]; }
  const RowFilter& GetFilter() const { return *filter_; }

  // Appends the list's runs in the selected segments, and starts loading their
  // entries.
  void FindRuns(ListId list_id, std::vector<ListRun>& runs) const;

 private:
  std::span<const Segment* const> segments_;
  const RowFilter* filter_ = nullptr;
  std::vector<SelectedSegment> selection_;
};

// Returns the rows of `run` that its mask marks, or all if it has none.
size_t CountRunRows(const ListRun& run);

}  // namespace sivf
