#pragma once

#include <span>
#include <vector>

#include "segment/scan/record_reader.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

// Scans the selected segments without their codes. Reads each list once for all
// queries that probe it. Memory is reused.
class ExactScan {
 public:
  ExactScan(const ScannedSegments& segments, RecordReader& reader)
      : segments_(segments), reader_(reader) {}

  // Leaves the result of each query as if every live row of its lists had been
  // offered to it with key = canonical distance. A row that fails its checksum
  // ends the scan, and the reader reports it.
  void ScanQueries(const ScanOptions& options, std::span<ScanQuery> queries);

 private:
  struct Probe {
    ListId list_id = 0;
    ScanQuery* query = nullptr;
  };

  // Scans the first of `queries` and returns their number.
  size_t ScanBatch(const ScanOptions& options, std::span<ScanQuery> queries);

  // These three work on `runs_` and `list_queries_`.
  void ScanList(uint32_t list_index);
  void MeasureRows(uint32_t list_index, bool reads_removed_rows);
  void ScreenRows(uint32_t list_index, size_t row_count);

  // Calls `body(location, row)` for each row of `runs_` that may be live,
  // or with `reads_removed_rows` for all.
  template <typename Body>
  void ForEachRow(bool reads_removed_rows, const Body& body);

  Metric GetMetric() const {
    return segments_.GetSegment(0).GetModel().GetMetric();
  }

  const ScannedSegments& segments_;
  RecordReader& reader_;
  std::vector<Probe> probes_;
  std::vector<ListRun> runs_;
  std::vector<ScanQuery*> list_queries_;
};

}  // namespace sivf
