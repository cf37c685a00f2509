#include "segment/scan/record_reader.h"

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

// A batch that takes longer per row has waited for the disk. The following
// batches then request all their rows at once, at a system call per row. That
// affects no result.
constexpr auto kMinDiskTimePerRow = std::chrono::microseconds(8);
constexpr size_t kMinBatchRowCount = 8;
constexpr size_t kReadAheadBatchCount = 16;

// Loads `upcoming_record` during the same pass.
template <Metric kMetric>
double MeasureRow(const float* query, std::span<const float> vector,
                  std::string_view upcoming_record) {
  const size_t component_byte_count =
      upcoming_record.size() > vector.size_bytes() ? sizeof(float)
                                                   : kFloat16ByteCount;
  return RunVectorized([&] {
    return RunDistanceLoop<kMetric>(
        query, vector.data(), vector.size(), [&](size_t offset) {
          __builtin_prefetch(upcoming_record.data() + kCacheLineByteCount +
                             (offset * component_byte_count));
        });
  });
}

}  // namespace

std::optional<Segment::Row> RecordReader::ReadRow(RowLocation location) {
  const std::optional<Segment::Row> row =
      segments_.GetSegment(location.segment_index)
          .ReadRow(location.position, record_buffer_);
  if (!row.has_value()) ReportCorruption(location);
  return row;
}

std::span<const RecordReader::MeasuredRow> RecordReader::MeasureRows(
    std::span<const RowLocation> locations, std::span<const float> query) {
  const auto start = std::chrono::steady_clock::now();
  records_.clear();
  for (const auto [segment_index, position] : locations) {
    const Segment& segment = segments_.GetSegment(segment_index);
    records_.push_back(segment.GetRecords(position, position + 1));
    if (read_ahead_batch_count_ > 0) {
      segment.PrefetchRows(position, position + 1);
    }
  }
  if (read_ahead_batch_count_ > 0) --read_ahead_batch_count_;
  measured_rows_.resize(locations.size());
  const Metric metric = segments_.GetSegment(0).GetModel().GetMetric();
  if (metric == Metric::kL2) {
    MeasureRecords<Metric::kL2>(locations, query);
  } else if (metric == Metric::kCosine) {
    MeasureRecords<Metric::kCosine>(locations, query);
  } else {
    MeasureRecords<Metric::kDot>(locations, query);
  }
  if (std::chrono::steady_clock::now() - start >
      kMinDiskTimePerRow * std::max(locations.size(), kMinBatchRowCount)) {
    // A preemption looks the same, so the count grows gradually.
    read_ahead_batch_count_ =
        std::min((2 * read_ahead_batch_count_) + 2, kReadAheadBatchCount);
  }
  if (corrupt_row_.has_value()) return {};
  return measured_rows_;
}

template <Metric kMetric>
void RecordReader::MeasureRecords(std::span<const RowLocation> locations,
                                  std::span<const float> query) {
  const size_t count = locations.size();
  const size_t lookahead = (kPrefetchByteCount / query.size_bytes()) + 1;
  for (size_t i = 0; i < count; ++i) {
    if (i % kPrefetchBurstRowCount == 0) {
      for (size_t j = i;
           j < std::min(count, i + kPrefetchBurstRowCount + lookahead); ++j) {
        __builtin_prefetch(&records_[j].front());
        __builtin_prefetch(&records_[j].back());
      }
    }
    for (size_t j = 0; i == 0 && j < std::min(count, lookahead); ++j) {
      PrefetchBytes(records_[j].data(), records_[j].size());
    }
    const std::optional<Segment::Row> row = ReadRow(locations[i]);
    if (!row.has_value()) return;
    measured_rows_[i] = {
        MeasureRow<kMetric>(query.data(), row->vector,
                            records_[std::min(i + lookahead, count - 1)]),
        row->id};
  }
}

}  // namespace sivf
