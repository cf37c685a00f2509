#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "segment/quantizer.h"
#include "segment/refiner.h"
#include "segment/scanned_segments.h"
#include "segment/segment_scan.h"
#include "segment/survivor_buffer.h"

namespace sivf {

// Returns the threshold of `query` in the precision of lower bounds. Rounding
// is monotonic, so a bound above it is also above the float64 threshold.
inline float GetBoundThreshold(const ScanQuery& query) {
  return static_cast<float>(query.result->GetThreshold());
}

// Takes rows through the stages that follow the scan of their signs: refines
// their bounds, reads them, and offers them at their canonical distance.
// Memory is reused.
class Reranker {
 public:
  explicit Reranker(const ScannedSegments& segments) : segments_(segments) {}

  // Starts on the current segments. `filter` must outlive the
  // following calls.
  void Reset(const RowFilter& filter);

  const Refiner& GetRefiner() const { return refiner_; }

  // Empties `unrefined`, rows of the `blocks` that `prepared` is for, into
  // `survivors`. Reranks enough rows to keep the threshold finite if possible,
  // and `survivors` small.
  void RefineRows(SurvivorBuffer& unrefined, std::span<const CodeBlock> blocks,
                  const PreparedQuery& prepared, SurvivorBuffer& survivors,
                  const ScanQuery& query);

  // Reranks and removes the lowest rows of `survivors`, then drops those above
  // the new threshold. Removes at least one row unless the buffer is empty.
  void RerankLowestRows(SurvivorBuffer& survivors, const ScanQuery& query);

  Metric GetMetric() const { return metric_; }
  const RowFilter& GetFilter() const { return *filter_; }

  // Returns nothing if the row fails its checksum; see GetCorruptRow.
  std::optional<Segment::Row> ReadRow(RowLocation location);

  bool IsLive(RowLocation location, RowId id) const {
    return filter_->IsLive(location.segment_index, location.position, id);
  }

  // Returns a row that failed its checksum since Reset, if any.
  const std::optional<RowLocation>& GetCorruptRow() const {
    return corrupt_row_;
  }

 private:
  struct PassingRow {
    RowLocation location;
    Candidate candidate;
  };

  void RerankRound(const ScanQuery& query);
  // Empties `passing_rows_`.
  void OfferLiveRows(TopK& result);

  const ScannedSegments& segments_;
  const RowFilter* filter_ = nullptr;
  Metric metric_ = Metric::kL2;
  std::optional<RowLocation> corrupt_row_;
  Refiner refiner_;
  size_t read_ahead_round_count_ = 0;
  SurvivorBuffer round_;
  // Of the rows in `round_`.
  std::vector<RowLocation> locations_;
  std::vector<const char*> records_;
  std::vector<PassingRow> passing_rows_;
};

}  // namespace sivf
