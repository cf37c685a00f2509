#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "segment/quantizer.h"
#include "segment/segment_scan.h"
#include "segment/survivor_buffer.h"

namespace sivf {

// A row of the scanned segments.
struct RowLocation {
  size_t segment_index = 0;
  RowPosition position = 0;
};

// Returns the threshold of `query` in the precision of lower bounds. Rounding
// is monotonic, so a bound above it is also above the float64 threshold.
inline float GetBoundThreshold(const ScanQuery& query) {
  return static_cast<float>(query.result->GetThreshold());
}

// Takes rows through the stages that follow the scan of their signs: refines
// their bounds, reads them, and offers them at their canonical distance.
// Rows are numbered across segments. Memory is reused.
class Reranker {
 public:
  // Starts on the segments from `first_segment_index`, as many as 32-bit row
  // indexes can cover, and returns the index of their end. The arguments must
  // outlive the following calls.
  size_t Reset(std::span<const Segment* const> segments,
               size_t first_segment_index, const RowFilter& filter);

  uint32_t GetRowIndex(RowLocation location) const {
    return first_row_indexes_[location.segment_index - first_segment_index_] +
           location.position;
  }

  // Empties `unrefined`, rows of the list that `prepared` is for, into
  // `survivors`. Reranks enough rows to keep the threshold finite if possible,
  // and `survivors` small.
  void RefineRows(SurvivorBuffer& unrefined, const PreparedQuery& prepared,
                  SurvivorBuffer& survivors, const ScanQuery& query);

  // Reranks and removes the lowest rows of `survivors`, then drops those above
  // the new threshold. Removes at least one row unless the buffer is empty.
  void RerankLowestRows(SurvivorBuffer& survivors, const ScanQuery& query);

  Metric GetMetric() const { return metric_; }

  // The inverse of GetRowIndex.
  RowLocation LocateRow(uint32_t row_index) const;

  // Returns nothing if the row fails its checksum; see GetCorruptRow.
  std::optional<Segment::Row> ReadRow(RowLocation location);

  bool IsLive(RowLocation location, RowId id) const {
    return filter_->IsLive(location.segment_index, location.position, id);
  }

  // Offers the row if it is live. `lower_bound` may be NaN.
  void OfferRow(RowLocation location, const Segment::Row& row,
                float lower_bound, const ScanQuery& query) const;

  // Returns a row that failed its checksum since Reset, if any.
  const std::optional<RowLocation>& GetCorruptRow() const {
    return corrupt_row_;
  }

 private:
  void RefineBounds(SurvivorBuffer& rows, const PreparedQuery& prepared);
  void RerankRound(const ScanQuery& query);

  std::span<const Segment* const> segments_;
  size_t first_segment_index_ = 0;
  const RowFilter* filter_ = nullptr;
  Metric metric_ = Metric::kL2;
  std::optional<RowLocation> corrupt_row_;
  std::vector<uint32_t> first_row_indexes_;
  // Each segment begins at a multiple of 2^`range_shift_`, so a small table
  // maps a row index to its element of `first_row_indexes_`.
  int range_shift_ = 0;
  std::vector<uint32_t> segments_by_range_;
  size_t refinement_byte_count_ = 0;
  std::vector<const uint64_t*> refinements_;
  SurvivorBuffer round_;
  // Of the rows in `round_`.
  std::vector<RowLocation> locations_;
  std::vector<const char*> records_;
};

}  // namespace sivf
