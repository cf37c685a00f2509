#include "segment/reranker.h"

#include <algorithm>
#include <bit>

#include "kernels/distance.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// A round is long enough to hide memory latency, and short enough that the
// threshold falls before most rows are read.
constexpr size_t kMinRoundRowCount = 32;
// Of more unrefined rows than this many rounds, the lowest go first, so that
// the threshold that they yield discards most of the others.
constexpr size_t kMaxRefinedRoundCount = 8;
// Limits the rounds that wait for the end of the scan, when the threshold is
// lowest.
constexpr size_t kMaxWaitingRoundCount = 6;
// A prefetch waits for its address translation, so only prefetches that are
// close together in the instruction stream overlap their TLB misses.
constexpr size_t kPrefetchBurstRowCount = 64;
// A round passes over all survivors, so it takes at least this share of them.
constexpr size_t kMaxRoundCount = 64;
constexpr size_t kPrefetchByteCount = 4096;

size_t GetRoundRowCount(const ScanQuery& query) {
  return std::max(kMinRoundRowCount, query.result->GetK() * 5 / 4);
}

}  // namespace

size_t Reranker::Reset(std::span<const Segment* const> segments,
                       size_t first_segment_index, const RowFilter& filter) {
  segments_ = segments;
  first_segment_index_ = first_segment_index;
  filter_ = &filter;
  metric_ = segments.front()->GetModel().GetMetric();
  refinement_byte_count_ =
      sizeof(uint64_t) *
      GetRefinementWordCount(segments.front()->GetModel().GetDimension());
  corrupt_row_.reset();
  // Rounding the segments up to whole ranges at most doubles the row count.
  uint64_t row_count = 0;
  size_t segment_count = 0;
  for (const Segment* segment : segments.subspan(first_segment_index)) {
    if (row_count + segment->GetRowCount() > kMaxSegmentRowCount) break;
    row_count += segment->GetRowCount();
    ++segment_count;
  }
  range_shift_ = std::bit_width(row_count / segment_count) - 1;
  first_row_indexes_.clear();
  segments_by_range_.clear();
  for (uint32_t i = 0; i < segment_count; ++i) {
    const size_t last = segments[first_segment_index + i]->GetRowCount() - 1;
    first_row_indexes_.push_back(segments_by_range_.size() << range_shift_);
    segments_by_range_.insert(segments_by_range_.end(),
                              (last >> range_shift_) + 1, i);
  }
  return first_segment_index + segment_count;
}

RowLocation Reranker::LocateRow(uint32_t row_index) const {
  const uint32_t index = segments_by_range_[row_index >> range_shift_];
  return {first_segment_index_ + index, row_index - first_row_indexes_[index]};
}

void Reranker::RefineBounds(SurvivorBuffer& rows,
                            const PreparedQuery& prepared) {
  const size_t count = rows.GetSize();
  refinements_.resize(std::max(count, refinements_.size()));
  for (size_t i = 0; i < count; ++i) {
    const auto [segment_index, position] = LocateRow(rows.GetRowIndex(i));
    refinements_[i] = segments_[segment_index]->GetRefinement(position);
  }
  for (size_t begin = 0; begin < count; begin += kPrefetchBurstRowCount) {
    const size_t end = std::min(count, begin + kPrefetchBurstRowCount);
    for (size_t i = begin; i < end; ++i) __builtin_prefetch(refinements_[i]);
    for (size_t i = begin; i < end; ++i) {
      PrefetchBytes(refinements_[i], refinement_byte_count_);
    }
    for (size_t i = begin; i < end; ++i) {
      rows.SetLowerBound(
          i, RefineLowerBound(prepared.code_query, prepared.refinement_query,
                              refinements_[i], rows.GetLowerBound(i)));
    }
  }
}

void Reranker::RefineRows(SurvivorBuffer& unrefined,
                          const PreparedQuery& prepared,
                          SurvivorBuffer& survivors, const ScanQuery& query) {
  const size_t round_row_count = GetRoundRowCount(query);
  while (unrefined.GetSize() > 0) {
    const bool is_last =
        unrefined.GetSize() <= kMaxRefinedRoundCount * round_row_count;
    if (is_last) {
      RefineBounds(unrefined, prepared);
      survivors.AddPassingRows(unrefined, GetBoundThreshold(query));
      unrefined.Clear();
    } else {
      unrefined.MoveLowestRows(kMaxRefinedRoundCount * round_row_count / 2,
                               round_);
      RefineBounds(round_, prepared);
      survivors.AddPassingRows(round_, GetBoundThreshold(query));
      RerankLowestRows(survivors, query);
    }
    while (survivors.GetSize() > kMaxWaitingRoundCount * round_row_count) {
      RerankLowestRows(survivors, query);
    }
    unrefined.KeepPassingRows(GetBoundThreshold(query));
  }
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
  if (key <= query.result->GetThreshold() && IsLive(location, row.id)) {
    query.result->Offer({key, distance, row.id});
  }
}

void Reranker::RerankLowestRows(SurvivorBuffer& survivors,
                                const ScanQuery& query) {
  survivors.MoveLowestRows(
      std::max(GetRoundRowCount(query), survivors.GetSize() / kMaxRoundCount),
      round_);
  RerankRound(query);
  survivors.KeepPassingRows(GetBoundThreshold(query));
}

void Reranker::RerankRound(const ScanQuery& query) {
  const size_t count = round_.GetSize();
  const size_t lookahead = kPrefetchByteCount / query.vector.size_bytes() + 1;
  const size_t record_byte_count = GetRecordByteCount(query.vector.size());
  locations_.resize(count);
  records_.resize(count);
  for (size_t i = 0; i < count; ++i) {
    locations_[i] = LocateRow(round_.GetRowIndex(i));
    records_[i] = segments_[locations_[i].segment_index]->GetRecord(
        locations_[i].position);
  }
  for (size_t i = 0, prefetched_count = 0; i < count; ++i) {
    if (i % kPrefetchBurstRowCount == 0) {
      for (size_t j = i;
           j < std::min(count, i + kPrefetchBurstRowCount + lookahead); ++j) {
        __builtin_prefetch(records_[j]);
        __builtin_prefetch(records_[j] + record_byte_count - 1);
      }
    }
    while (prefetched_count < std::min(count, i + 1 + lookahead)) {
      PrefetchBytes(records_[prefetched_count++], record_byte_count);
    }
    if (const std::optional<Segment::Row> row = ReadRow(locations_[i])) {
      OfferRow(locations_[i], *row, round_.GetLowerBound(i), query);
    }
  }
}

}  // namespace sivf
