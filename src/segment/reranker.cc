#include "segment/reranker.h"

#include <algorithm>
#include <limits>

#include "kernels/distance.h"
#include "segment/prefetch.h"

namespace sivf {
namespace {

// A round is long enough to hide memory latency, and short enough that the
// threshold falls before most rows are read.
constexpr size_t kMinRoundRowCount = 96;
// A round passes over all survivors, so it takes at least this share of them.
constexpr size_t kMaxRoundCount = 64;
constexpr size_t kPrefetchByteCount = 4096;

}  // namespace

size_t Reranker::Reset(std::span<const Segment* const> segments,
                       size_t first_segment_index, const RowFilter& filter) {
  segments_ = segments;
  first_segment_index_ = first_segment_index;
  filter_ = &filter;
  metric_ = segments.front()->GetModel().GetMetric();
  corrupt_row_.reset();
  first_row_indexes_.clear();
  uint64_t row_count = 0;
  for (const Segment* segment : segments.subspan(first_segment_index)) {
    const uint64_t end = row_count + segment->GetRowCount();
    if (end > std::numeric_limits<uint32_t>::max()) break;
    first_row_indexes_.push_back(row_count);
    row_count = end;
  }
  return first_segment_index + first_row_indexes_.size();
}

RowLocation Reranker::LocateRow(uint32_t row_index) const {
  // A binary search without unpredictable branches.
  size_t index = 0;
  for (size_t count = first_row_indexes_.size(); count > 1;) {
    const size_t half = count / 2;
    index +=
        __builtin_unpredictable(first_row_indexes_[index + half] <= row_index)
            ? half
            : 0;
    count -= half;
  }
  return {first_segment_index_ + index, row_index - first_row_indexes_[index]};
}

void Reranker::PrefetchRow(RowLocation location) const {
  const std::string_view record =
      segments_[location.segment_index]->GetRecord(location.position);
  PrefetchBytes(record.data(), record.size());
}

std::optional<Segment::Row> Reranker::ReadRow(RowLocation location) {
  const std::optional<Segment::Row> row =
      segments_[location.segment_index]->ReadRow(location.position);
  if (!row.has_value()) corrupt_row_ = location;
  return row;
}

void Reranker::OfferRow(RowLocation location, const Segment::Row& row,
                        float lower_bound, const ScanQuery& query) const {
  const double distance = ComputeDistance(metric_, query.vector, row.vector);
  const double key = lower_bound > distance ? lower_bound : distance;
  if (key <= query.result->GetThreshold() &&
      filter_->IsLive(location.segment_index, location.position, row.id)) {
    query.result->Offer({key, distance, row.id});
  }
}

void Reranker::RerankLowestRows(SurvivorBuffer& survivors,
                                const ScanQuery& query) {
  survivors.MoveLowestRows(
      std::max({kMinRoundRowCount, 2 * query.result->GetK(),
                survivors.GetSize() / kMaxRoundCount}),
      round_);
  const size_t count = round_.GetSize();
  const size_t lookahead = kPrefetchByteCount / query.vector.size_bytes() + 1;
  locations_.resize(count);
  for (size_t i = 0; i < count; ++i) {
    locations_[i] = LocateRow(round_.GetRowIndex(i));
    if (i < lookahead) PrefetchRow(locations_[i]);
  }
  for (size_t i = 0; i < count; ++i) {
    if (i + lookahead < count) PrefetchRow(locations_[i + lookahead]);
    if (const std::optional<Segment::Row> row = ReadRow(locations_[i])) {
      OfferRow(locations_[i], *row, round_.GetLowerBound(i), query);
    }
  }
  survivors.AssignPassingRows(survivors, GetBoundThreshold(query));
}

void Reranker::ScanExactly(const CodeRun& run,
                           std::span<ScanQuery* const> queries) {
  RowLocation location = LocateRow(run.first_row_index);
  for (size_t i = 0; i < run.row_count; ++i, ++location.position) {
    const std::optional<Segment::Row> row = ReadRow(location);
    if (!row.has_value()) return;
    for (const ScanQuery* query : queries) {
      OfferRow(location, *row, -std::numeric_limits<float>::infinity(), *query);
    }
  }
}

}  // namespace sivf
