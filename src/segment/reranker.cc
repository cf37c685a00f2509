#include "segment/reranker.h"

#include <algorithm>
#include <chrono>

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
constexpr size_t kMaxWaitingRoundCount = 4;
// A prefetch waits for its address translation, so only prefetches that are
// close together in the instruction stream overlap their TLB misses.
constexpr size_t kPrefetchBurstRowCount = 64;
// A round passes over all survivors, so it takes at least this share of them.
constexpr size_t kMaxRoundCount = 64;
constexpr size_t kPrefetchByteCount = 4096;

// A round that takes longer per row has waited for the disk. The following
// rounds then request all their rows at once, at a system call per row. That
// affects no result.
constexpr auto kMinDiskTimePerRow = std::chrono::microseconds(8);
constexpr size_t kReadAheadRoundCount = 16;

size_t GetRoundRowCount(const ScanQuery& query) {
  return std::max(kMinRoundRowCount, query.result->GetK() * 5 / 4);
}

}  // namespace

void Reranker::Reset(const RowFilter& filter) {
  filter_ = &filter;
  metric_ = segments_.GetModel().GetMetric();
  refiner_.SetDimension(segments_.GetModel().GetDimension());
  corrupt_row_.reset();
}

void Reranker::RefineRows(SurvivorBuffer& unrefined,
                          std::span<const CodeBlock> blocks,
                          const PreparedQuery& prepared,
                          SurvivorBuffer& survivors, const ScanQuery& query) {
  const size_t round_row_count = GetRoundRowCount(query);
  for (bool is_prefetched = true; unrefined.GetSize() > 0;
       is_prefetched = false) {
    const bool is_last =
        unrefined.GetSize() <= kMaxRefinedRoundCount * round_row_count;
    if (is_last) {
      refiner_.RefineBounds(unrefined, blocks, prepared, is_prefetched);
      survivors.AddPassingRows(unrefined, GetBoundThreshold(query));
      unrefined.Clear();
    } else {
      unrefined.MoveLowestRows(kMaxRefinedRoundCount * round_row_count / 2,
                               round_);
      refiner_.RefineBounds(round_, blocks, prepared, /*is_prefetched=*/false);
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
  const auto start = std::chrono::steady_clock::now();
  if (read_ahead_round_count_ > 0) {
    --read_ahead_round_count_;
    for (const uint32_t row_index : round_.GetRowIndexes()) {
      const auto [segment_index, position] = segments_.LocateRow(row_index);
      segments_.GetSegment(segment_index).PrefetchRows(position, position + 1);
    }
  }
  RerankRound(query);
  if (std::chrono::steady_clock::now() - start >
      kMinDiskTimePerRow * std::max(round_.GetSize(), kMinRoundRowCount)) {
    // A preemption looks the same, so the count grows gradually.
    read_ahead_round_count_ =
        std::min(2 * read_ahead_round_count_ + 2, kReadAheadRoundCount);
  }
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
    locations_[i] = segments_.LocateRow(round_.GetRowIndexes()[i]);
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
    const double key = std::max<double>(distance, round_.GetLowerBounds()[i]);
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
