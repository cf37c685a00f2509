#include "segment/scan/segment_scan.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "segment/scan/exact_scan.h"
#include "segment/scan/quantized_scan.h"
#include "segment/scan/reranker.h"
#include "segment/scan/scanned_segments.h"

namespace sivf {
namespace {

// These limits bound the scratch memory of a thread.
constexpr size_t kMaxRunCount = 4096;
constexpr size_t kMaxExactProbeCount = size_t{1} << 18;
constexpr size_t kMaxExactQueryCount = 1024;

// Holds the scratch memory of one thread's scans.
class Scanner {
 public:
  // Returns a row that failed its checksum, if any.
  std::optional<RowLocation> ScanSegments(
      std::span<const Segment* const> segments, const RowFilter& filter,
      Precision precision, std::span<ScanQuery> queries) {
    segments_.Reset(segments);
    reranker_.Reset(filter);
    if (precision == Precision::kQuantized) {
      ScanQuantized(queries);
    } else {
      while (!queries.empty() && !reranker_.GetCorruptRow()) {
        queries = queries.subspan(ScanBatchExactly(queries));
      }
    }
    return reranker_.GetCorruptRow();
  }

 private:
  struct Probe {
    ListId list_id = 0;
    ScanQuery* query = nullptr;
  };

  // Lists with close IDs have close centroids, so queries in the order of their
  // nearest lists find many codes in the cache.
  void ScanQuantized(std::span<ScanQuery> queries) {
    probes_.clear();
    for (ScanQuery& query : queries) {
      if (query.list_ids.empty()) continue;
      probes_.push_back({query.list_ids.front(), &query});
    }
    std::ranges::sort(probes_, {}, &Probe::list_id);
    for (const Probe& probe : probes_) {
      ScanQuery& query = *probe.query;
      PrefetchVector(
          std::min<const Probe*>(&probe + 1, &probes_.back())->query->vector);
      for (size_t i = 0;
           i < query.list_ids.size() && !reranker_.GetCorruptRow();) {
        runs_.clear();
        while (i < query.list_ids.size() && runs_.size() < kMaxRunCount) {
          segments_.FindRuns(query.list_ids[i++], runs_);
        }
        query.scanned_row_count += CountRunRows();
        quantized_scan_.ScanRuns(runs_, query);
      }
    }
  }

  // Scans the first of `queries` and returns their number. Reads each list once
  // for all queries that probe it.
  size_t ScanBatchExactly(std::span<ScanQuery> queries) {
    probes_.clear();
    size_t count = 0;
    for (; count < std::min(queries.size(), kMaxExactQueryCount) &&
           probes_.size() < kMaxExactProbeCount;
         ++count) {
      for (const ListId list_id : queries[count].list_ids) {
        probes_.push_back({list_id, &queries[count]});
      }
    }
    if (count > 1) std::ranges::sort(probes_, {}, &Probe::list_id);
    for (size_t i = 0; i < probes_.size();) {
      const ListId list_id = probes_[i].list_id;
      runs_.clear();
      segments_.FindRuns(list_id, runs_);
      const size_t row_count = CountRunRows();
      list_queries_.clear();
      for (; i < probes_.size() && probes_[i].list_id == list_id; ++i) {
        list_queries_.push_back(probes_[i].query);
        probes_[i].query->scanned_row_count += row_count;
      }
      ScanExactly(runs_, list_queries_, reranker_);
    }
    return count;
  }

  size_t CountRunRows() const {
    size_t row_count = 0;
    for (const ListRun& run : runs_) row_count += run.GetRowCount();
    return row_count;
  }

  ScannedSegments segments_;
  Reranker reranker_{segments_};
  QuantizedScan quantized_scan_{segments_, reranker_};

  std::vector<Probe> probes_;
  std::vector<ListRun> runs_;
  std::vector<const ScanQuery*> list_queries_;
};

}  // namespace

absl::Status ScanSegments(std::span<const Segment* const> segments,
                          const RowFilter& filter, Precision precision,
                          std::span<ScanQuery> queries,
                          size_t& corrupt_segment_index) {
  if (segments.empty()) return absl::OkStatus();
  // Otherwise one wide search would leave its scratch memory allocated forever.
  constexpr uint32_t kCallsPerScanner = 1024;
  thread_local std::optional<Scanner> scanner;
  thread_local uint32_t call_count = 0;
  if (call_count++ % kCallsPerScanner == 0) scanner.emplace();
  const std::optional<RowLocation> corrupt_row =
      scanner->ScanSegments(segments, filter, precision, queries);
  if (!corrupt_row.has_value()) return absl::OkStatus();
  corrupt_segment_index = corrupt_row->segment_index;
  return Segment::MakeCorruptRowError(corrupt_row->position);
}

}  // namespace sivf
