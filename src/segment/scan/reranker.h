#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "segment/scan/scanned_segments.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

// Reads rows and offers them at their canonical distance. Memory is reused.
class Reranker {
 public:
  explicit Reranker(const ScannedSegments& segments) : segments_(segments) {}

  // Starts on the current segments. `filter` must outlive the
  // following calls.
  void Reset(const RowFilter& filter);

  // Offers the live ones of these rows, which have one of `lower_bounds` each.
  void RerankRows(std::span<const RowLocation> locations,
                  const float* lower_bounds, const ScanQuery& query);

  Metric GetMetric() const { return metric_; }
  const RowFilter& GetFilter() const { return *filter_; }

  // Starts loading the rows into the CPU cache.
  void PrefetchRows(std::span<const RowLocation> locations) const;

  // Returns nothing if the row fails its checksum; see GetCorruptRow. The
  // result is valid until the next row is read.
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

  // Fills `passing_rows_`.
  template <Metric kMetric>
  void ReadRows(std::span<const RowLocation> locations,
                const float* lower_bounds, const ScanQuery& query);
  // Empties `passing_rows_`.
  void OfferLiveRows(TopK& result);

  const ScannedSegments& segments_;
  const RowFilter* filter_ = nullptr;
  Metric metric_ = Metric::kL2;
  std::optional<RowLocation> corrupt_row_;
  size_t read_ahead_round_count_ = 0;
  std::vector<const char*> records_;
  std::vector<float> record_buffer_;
  std::vector<PassingRow> passing_rows_;
};

}  // namespace sivf
