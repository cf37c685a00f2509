#include "segment/scan/reranker.h"

#include <algorithm>
#include <chrono>

#include "kernels/distance_loop.h"
#include "kernels/instruction_set.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// A prefetch waits for its address translation, so only prefetches that are
// close together in the instruction stream overlap their TLB misses.
constexpr size_t kPrefetchBurstRowCount = 64;
constexpr size_t kPrefetchByteCount = 4096;

// A round that takes longer per row has waited for the disk. The following
// rounds then request all their rows at once, at a system call per row. That
// affects no result.
constexpr auto kMinDiskTimePerRow = std::chrono::microseconds(8);
constexpr size_t kMinRoundRowCount = 8;
constexpr size_t kReadAheadRoundCount = 16;

// Loads `upcoming_record` during the same pass.
template <Metric kMetric>
double MeasureRow(const float* query, std::span<const float> vector,
                  const char* upcoming_record) {
  return RunVectorized([&] {
    return RunDistanceLoop<kMetric>(
        query, vector.data(), vector.size(), [&](size_t offset) {
          __builtin_prefetch(upcoming_record + kCacheLineByteCount +
                             offset * sizeof(float));
        });
  });
}

}  // namespace

void Reranker::Reset(const RowFilter& filter) {
  filter_ = &filter;
  metric_ = segments_.GetModel().GetMetric();
  corrupt_row_.reset();
}

void Reranker::PrefetchRows(std::span<const RowLocation> locations) const {
  // The first pass overlaps the TLB misses.
  for (const size_t byte_count :
       {size_t{1}, GetRecordByteCount(segments_.GetModel().GetDimension())}) {
    for (const auto [segment_index, position] : locations) {
      PrefetchBytes(segments_.GetSegment(segment_index).GetRecord(position),
                    byte_count);
    }
  }
}

std::optional<Segment::Row> Reranker::ReadRow(RowLocation location) {
  const std::optional<Segment::Row> row =
      segments_.GetSegment(location.segment_index)
          .ReadRow(location.position, record_buffer_);
  if (!row.has_value()) corrupt_row_ = location;
  return row;
}

void Reranker::RerankRows(std::span<const RowLocation> locations,
                          const float* lower_bounds, const ScanQuery& query) {
  const auto start = std::chrono::steady_clock::now();
  if (read_ahead_round_count_ > 0) {
    --read_ahead_round_count_;
    for (const auto [segment_index, position] : locations) {
      segments_.GetSegment(segment_index).PrefetchRows(position, position + 1);
    }
  }
  if (metric_ == Metric::kL2) {
    ReadRows<Metric::kL2>(locations, lower_bounds, query);
  } else if (metric_ == Metric::kCosine) {
    ReadRows<Metric::kCosine>(locations, lower_bounds, query);
  } else {
    ReadRows<Metric::kDot>(locations, lower_bounds, query);
  }
  if (std::chrono::steady_clock::now() - start >
      kMinDiskTimePerRow * std::max(locations.size(), kMinRoundRowCount)) {
    // A preemption looks the same, so the count grows gradually.
    read_ahead_round_count_ =
        std::min(2 * read_ahead_round_count_ + 2, kReadAheadRoundCount);
  }
  OfferLiveRows(*query.result);
}

template <Metric kMetric>
void Reranker::ReadRows(std::span<const RowLocation> locations,
                        const float* lower_bounds, const ScanQuery& query) {
  const size_t count = locations.size();
  const size_t lookahead = kPrefetchByteCount / query.vector.size_bytes() + 1;
  const size_t record_byte_count = GetRecordByteCount(query.vector.size());
  const double threshold = query.result->GetThreshold();
  records_.resize(count);
  for (size_t i = 0; i < count; ++i) {
    records_[i] = segments_.GetSegment(locations[i].segment_index)
                      .GetRecord(locations[i].position);
  }
  for (size_t i = 0; i < count; ++i) {
    if (i % kPrefetchBurstRowCount == 0) {
      for (size_t j = i;
           j < std::min(count, i + kPrefetchBurstRowCount + lookahead); ++j) {
        __builtin_prefetch(records_[j]);
        __builtin_prefetch(records_[j] + record_byte_count - 1);
      }
    }
    for (size_t j = 0; i == 0 && j < std::min(count, lookahead); ++j) {
      PrefetchBytes(records_[j], record_byte_count);
    }
    const std::optional<Segment::Row> row = ReadRow(locations[i]);
    if (!row.has_value()) continue;
    const double distance =
        MeasureRow<kMetric>(query.vector.data(), row->vector,
                            records_[std::min(i + lookahead, count - 1)]);
    const double key = std::max<double>(distance, lower_bounds[i]);
    if (key > threshold) continue;
    filter_->PrefetchRow(locations[i].segment_index, locations[i].position,
                         row->id);
    passing_rows_.push_back({locations[i], {key, distance, row->id}});
  }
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
