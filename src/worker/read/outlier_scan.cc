#include "worker/read/outlier_scan.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "segment/scan/exact_scan.h"

namespace sivf {
namespace {

std::vector<RowLocation> SelectMatchingOutliers(const LiveSegment& live) {
  std::vector<RowLocation> rows;
  for (const RowPosition position : live.segment->GetOutlierPositions()) {
    rows.push_back({.segment_index = 0, .position = position});
  }
  if (live.matcher == nullptr) return rows;
  const auto mask = std::make_unique_for_overwrite<uint64_t[]>(
      GetMaskWordCount(live.segment->GetRowCount()));
  std::erase_if(rows, [&](RowLocation row) {
    return live.matcher->MarkRows(row.position, row.position + 1, mask.get()) ==
           0;
  });
  return rows;
}

}  // namespace

Task<absl::Status> ScanOutlierRows(ReadOperation& read, const LiveSegment& live,
                                   const RowFilter& filter,
                                   std::span<ScanQuery> queries,
                                   TimeSlice& slice) {
  const std::vector<RowLocation> rows = SelectMatchingOutliers(live);
  if (rows.empty()) co_return absl::OkStatus();
  const Segment* const segment = live.segment.get();
  ScannedSegments segments;
  segments.Reset({&segment, 1});
  Reranker reranker(segments);
  reranker.Reset(filter);
  std::vector<const ScanQuery*> query_pointers;
  for (ScanQuery& query : queries) {
    query.scanned_row_count += rows.size();
    query_pointers.push_back(&query);
  }
  const uint64_t row_work_bytes =
      queries.size() * queries.front().vector.size_bytes();
  for (std::span remaining(rows); !remaining.empty();) {
    const std::span step = remaining.first(std::clamp<size_t>(
        TimeSlice::kMaxBytes / row_work_bytes, 1, remaining.size()));
    remaining = remaining.subspan(step.size());
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(step.size() * row_work_bytes));
    ScanExactly(step, query_pointers, reranker);
    if (const auto& row = reranker.GetCorruptRow()) {
      co_return read.ReportCorruption(
          live, Segment::MakeCorruptRowError(row->position));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
