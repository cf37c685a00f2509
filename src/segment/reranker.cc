#include "segment/reranker.h"

#include <algorithm>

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

uint32_t GetSlotRowIndex(std::span<const CodeBlock> blocks, uint32_t slot) {
  return blocks[slot / kCodeBlockRowCount].first_row_index +
         slot % kCodeBlockRowCount;
}

}  // namespace

void Reranker::Reset(const RowFilter& filter) {
  filter_ = &filter;
  metric_ = segments_.GetModel().GetMetric();
  refinement_byte_count_ =
      sizeof(uint64_t) *
      GetRefinementWordCount(segments_.GetModel().GetDimension());
  corrupt_row_.reset();
}

void Reranker::LocateRefinements(const SurvivorBuffer& rows, size_t count,
                                 std::span<const CodeBlock> blocks) {
  refinements_.resize(std::max(count, refinements_.size()));
  for (size_t i = 0; i < count; ++i) {
    const auto [segment_index, position] =
        segments_.LocateRow(GetSlotRowIndex(blocks, rows.GetRowIndex(i)));
    refinements_[i] =
        segments_.GetSegment(segment_index).GetRefinement(position);
  }
}

void Reranker::PrefetchBurst(size_t begin, size_t end) const {
  for (size_t i = begin; i < end; ++i) __builtin_prefetch(refinements_[i]);
  for (size_t i = begin; i < end; ++i) {
    PrefetchBytes(refinements_[i], refinement_byte_count_);
  }
}

void Reranker::PrefetchRefinements(const SurvivorBuffer& unrefined,
                                   std::span<const CodeBlock> blocks) {
  // Of many rows, only the lowest may be refined.
  if (unrefined.GetSize() > 4 * kPrefetchBurstRowCount) return;
  LocateRefinements(unrefined, unrefined.GetSize(), blocks);
  PrefetchBurst(0, unrefined.GetSize());
}

void Reranker::RefineBounds(SurvivorBuffer& rows,
                            std::span<const CodeBlock> blocks,
                            const PreparedQuery& prepared) {
  const size_t count = rows.GetSize();
  LocateRefinements(rows, count, blocks);
  for (size_t begin = 0; begin < count; begin += kPrefetchBurstRowCount) {
    const size_t end = std::min(count, begin + kPrefetchBurstRowCount);
    PrefetchBurst(begin, end);
    for (size_t i = begin; i < end; ++i) {
      const uint32_t slot = rows.GetRowIndex(i);
      const RunTerms& terms = blocks[slot / kCodeBlockRowCount].terms;
      const float bound =
          RefineLowerBound(prepared.code_query, prepared.refinement_query,
                           terms, refinements_[i], rows.GetLowerBound(i));
      rows.SetRow(i, bound > terms.run_bound ? bound : terms.run_bound,
                  GetSlotRowIndex(blocks, slot));
    }
  }
}

void Reranker::RefineRows(SurvivorBuffer& unrefined,
                          std::span<const CodeBlock> blocks,
                          const PreparedQuery& prepared,
                          SurvivorBuffer& survivors, const ScanQuery& query) {
  const size_t round_row_count = GetRoundRowCount(query);
  while (unrefined.GetSize() > 0) {
    const bool is_last =
        unrefined.GetSize() <= kMaxRefinedRoundCount * round_row_count;
    if (is_last) {
      RefineBounds(unrefined, blocks, prepared);
      survivors.AddPassingRows(unrefined, GetBoundThreshold(query));
      unrefined.Clear();
    } else {
      unrefined.MoveLowestRows(kMaxRefinedRoundCount * round_row_count / 2,
                               round_);
      RefineBounds(round_, blocks, prepared);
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
      segments_.GetSegment(location.segment_index).ReadRow(location.position);
  if (!row.has_value()) corrupt_row_ = location;
  return row;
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
  const double threshold = query.result->GetThreshold();
  locations_.resize(count);
  records_.resize(count);
  for (size_t i = 0; i < count; ++i) {
    locations_[i] = segments_.LocateRow(round_.GetRowIndex(i));
    records_[i] = segments_.GetSegment(locations_[i].segment_index)
                      .GetRecord(locations_[i].position);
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
    const std::optional<Segment::Row> row = ReadRow(locations_[i]);
    if (!row.has_value()) continue;
    const double distance = ComputeDistance(metric_, query.vector, row->vector);
    const double key = std::max<double>(distance, round_.GetLowerBound(i));
    if (key > threshold) continue;
    passing_rows_.push_back({locations_[i], {key, distance, row->id}});
  }
  OfferLiveRows(*query.result);
}

void Reranker::OfferLiveRows(TopK& result) {
  // In a loop of their own, the cache misses of the filter overlap.
  std::erase_if(passing_rows_, [this](const PassingRow& row) {
    return !IsLive(row.location, row.candidate.id);
  });
  for (const PassingRow& row : passing_rows_) result.Offer(row.candidate);
  passing_rows_.clear();
}

}  // namespace sivf
