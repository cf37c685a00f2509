#include "worker/outlier_scan.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "kernels/prefetch.h"

namespace sivf {
namespace {

constexpr size_t kPrefetchRowCount = 8;

std::vector<RowPosition> SelectMatchingOutliers(const LiveSegment& live) {
  std::vector<RowPosition> positions = live.segment->GetOutlierPositions();
  if (live.matcher == nullptr) return positions;
  const auto mask = std::make_unique_for_overwrite<uint64_t[]>(
      GetMaskWordCount(live.segment->GetRowCount()));
  std::erase_if(positions, [&](RowPosition position) {
    return live.matcher->MarkRows(position, position + 1, mask.get()) == 0;
  });
  return positions;
}

absl::Status OfferRows(const LiveSegment& live, const ChangeSnapshot& changes,
                       std::span<const RowPosition> positions,
                       std::span<ScanQuery> queries) {
  const Segment& segment = *live.segment;
  const RoutingModel& model = segment.GetModel();
  for (size_t i = 0; i < positions.size(); ++i) {
    if (i + kPrefetchRowCount < positions.size()) {
      PrefetchBytes(segment.GetRecord(positions[i + kPrefetchRowCount]),
                    GetRecordByteCount(model.GetDimension()));
    }
    const std::optional<Segment::Row> row = segment.ReadRow(positions[i]);
    if (!row.has_value()) return Segment::MakeCorruptRowError(positions[i]);
    for (ScanQuery& query : queries) {
      ++query.scanned_row_count;
      const double distance =
          ComputeDistance(model.GetMetric(), query.vector, row->vector);
      if (distance <= query.result->GetThreshold() &&
          live.IsLive(changes, positions[i], row->id)) {
        query.result->Offer({distance, distance, row->id});
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

Task<absl::Status> ScanOutlierRows(ReadOperation& read, const LiveSegment& live,
                                   std::span<ScanQuery> queries,
                                   TimeSlice& slice) {
  const std::vector<RowPosition> positions = SelectMatchingOutliers(live);
  const uint64_t row_work_bytes =
      queries.size() * queries.front().vector.size_bytes();
  for (std::span remaining(positions); !remaining.empty();) {
    const std::span step = remaining.first(std::clamp<size_t>(
        TimeSlice::kMaxBytes / row_work_bytes, 1, remaining.size()));
    remaining = remaining.subspan(step.size());
    SIVF_CO_RETURN_IF_ERROR(
        co_await slice.BeginStep(step.size() * row_work_bytes));
    const absl::Status status =
        OfferRows(live, read.snapshot.changes, step, queries);
    if (!status.ok()) co_return read.ReportCorruption(live, status);
  }
  co_return absl::OkStatus();
}

}  // namespace sivf
