#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "segment/scan/scanned_segments.h"

namespace sivf {

// Reads and verifies rows of the scanned segments. Memory is reused.
class RecordReader {
 public:
  struct MeasuredRow {
    double distance = 0;  // The canonical distance.
    RowId id = 0;
  };

  explicit RecordReader(const ScannedSegments& segments)
      : segments_(segments) {}

  void Reset() { corrupt_row_.reset(); }

  // Returns nothing if the row fails its checksum. The result is valid until
  // the next row is read.
  std::optional<Segment::Row> ReadRow(RowLocation location);

  // Reads the rows as one batch, whose cache misses and disk reads overlap.
  // Returns one element per row, or none if a row fails its checksum. The
  // result is valid until the next call.
  std::span<const MeasuredRow> MeasureRows(
      std::span<const RowLocation> locations, std::span<const float> query);

  // Records that a row or its ID failed a checksum.
  void ReportCorruption(RowLocation location) { corrupt_row_ = location; }

  // Returns a row that failed its checksum since Reset, if any.
  const std::optional<RowLocation>& GetCorruptRow() const {
    return corrupt_row_;
  }

 private:
  // Reads those of `records_` that are outside the page cache, all at once,
  // while another query may use the CPU.
  void LoadUncachedRows(std::span<const RowLocation> locations);

  template <Metric kMetric>
  void MeasureRecords(std::span<const RowLocation> locations,
                      std::span<const float> query);

  const ScannedSegments& segments_;
  std::optional<RowLocation> corrupt_row_;
  size_t checked_batch_count_ = 1;  // That remain for LoadUncachedRows.
  std::vector<std::string_view> uncached_records_;
  std::vector<std::string_view> records_;  // Of the current batch.
  std::vector<MeasuredRow> measured_rows_;
  std::vector<float> record_buffer_;
};

}  // namespace sivf
