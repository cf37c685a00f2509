#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/code_scan.h"
#include "codec/prepared_query.h"
#include "segment/scan/record_reader.h"
#include "segment/scan/segment_scan.h"

namespace sivf {

// Scans the selected segments together, in rounds: their codes select the best
// candidates, whose rows are read as one batch and reranked. Memory is reused.
class QuantizedScan {
 public:
  QuantizedScan(const ScannedSegments& segments, RecordReader& reader)
      : segments_(segments), reader_(reader) {}

  // Requires that every selected segment has codes of `codec`. A row that fails
  // its checksum ends the scan, and the reader reports it.
  void ScanQueries(const Codec& codec, const ScanOptions& options,
                   std::span<ScanQuery> queries);

 private:
  // A row that was read, and passed the threshold.
  struct PassingRow {
    RowLocation location;
    Candidate candidate;
  };

  void ScanLists(const PreparedQuery& prepared, ScanQuery& query);

  // Fills `runs_` and `lists_` from the first of `list_ids`, and returns the
  // others.
  std::span<const ListId> CollectLists(std::span<const ListId> list_ids,
                                       ScanQuery& query);

  // Offers the rows of the probed lists that equal the query, whose hash is
  // given, and fills `equal_rows_`.
  void OfferEqualRows(uint64_t hash, ScanQuery& query);

  void RerankCandidates(std::span<const CodeCandidate> candidates,
                        ScanQuery& query);

  // Offers `row` and its duplicates to the query's result or removed keys.
  void OfferRow(const PassingRow& row, ScanQuery& query);

  std::span<const DuplicateRun> FindDuplicates(RowLocation location) const;

  const ScannedSegments& segments_;
  RecordReader& reader_;
  ScanOptions options_;
  std::array<PreparedQuery, kPreparedQueryCount> prepared_queries_;
  CodeScan code_scan_;
  std::vector<ListRun> runs_;
  std::vector<ScannedList> lists_;  // Parallel to `runs_`.
  std::vector<RowLocation> equal_rows_;
  // These two are parallel, and describe the rows of a batch.
  std::vector<RowLocation> locations_;
  std::vector<CodeCandidate> candidates_;
  std::vector<PassingRow> passing_rows_;
};

}  // namespace sivf
