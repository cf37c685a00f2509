#include "segment/reranker.h"

#include <algorithm>
#include <limits>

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
constexpr size_t kRefinementLookahead = 32;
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

void Reranker::RefineBounds(SurvivorBuffer& rows,
                            const PreparedQuery& prepared) {
  const size_t count = rows.GetSize();
  refinements_.resize(count);
  for (size_t i = 0; i < count + kRefinementLookahead; ++i) {
    if (i < count) {
      const auto [segment_index, position] = LocateRow(rows.GetRowIndex(i));
      refinements_[i] = segments_[segment_index]->GetRefinement(position);
      PrefetchBytes(refinements_[i], refinement_byte_count_);
    }
    if (i < kRefinementLookahead) continue;
    const size_t index = i - kRefinementLookahead;
    rows.SetLowerBound(
        index,
        RefineLowerBound(prepared.code_query, prepared.refinement_query,
                         refinements_[index], rows.GetLowerBound(index)));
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
      std::max(GetRoundRowCount(query), survivors.GetSize() / kMaxRoundCount),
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
  survivors.KeepPassingRows(GetBoundThreshold(query));
}

void Reranker::ScanExactly(std::span<const CodeBlock> blocks,
                           std::span<const ScanQuery* const> queries) {
  constexpr float kNoBound = -std::numeric_limits<float>::infinity();
  for (const CodeBlock& block : blocks) {
    RowLocation location = LocateRow(block.first_row_index);
    for (size_t i = 0; i < block.row_count; ++i, ++location.position) {
      const std::optional<Segment::Row> row = ReadRow(location);
      if (!row.has_value()) return;
      for (const ScanQuery* query : queries) {
        OfferRow(location, *row, kNoBound, *query);
      }
    }
  }
}

}  // namespace sivf
