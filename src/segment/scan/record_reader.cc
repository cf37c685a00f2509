#include "segment/scan/record_reader.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "base/thread_pool.h"
#include "kernels/distance_loop.h"
#include "kernels/instruction_set.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// A prefetch waits for its address translation, so only prefetches that are
// close together in the instruction stream overlap their TLB misses.
constexpr size_t kPrefetchBurstRowCount = 64;
constexpr size_t kPrefetchByteCount = 4096;

// A batch that takes longer per row has waited for the disk or was preempted.
// The next batch then checks the page cache, at a system call per row, and so
// do several after one that found an uncached row. That affects no result. See
// journal/disk-reads.md.
constexpr auto kMinDiskTimePerRow = std::chrono::microseconds(4);
constexpr size_t kMinBatchRowCount = 16;
constexpr size_t kCheckedBatchCount = 16;
constexpr size_t kMinPageByteCount = 4096;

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
  records_.clear();
  for (const auto [segment_index, position] : locations) {
    records_.push_back(
        segments_.GetSegment(segment_index).GetRecords(position, position + 1));
  }
  if (checked_batch_count_ > 0) LoadUncachedRows(locations);
  const auto start = std::chrono::steady_clock::now();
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
    checked_batch_count_ = std::max<size_t>(checked_batch_count_, 1);
  }
  if (corrupt_row_.has_value()) return {};
  return measured_rows_;
}

void RecordReader::LoadUncachedRows(std::span<const RowLocation> locations) {
  --checked_batch_count_;
  uncached_records_.clear();
  for (size_t i = 0; i < locations.size(); ++i) {
    const auto [segment_index, position] = locations[i];
    const Segment& segment = segments_.GetSegment(segment_index);
    if (segment.IsRowCached(position)) continue;
    segment.PrefetchRows(position, position + 1);
    uncached_records_.push_back(records_[i]);
  }
  if (uncached_records_.empty()) return;
  checked_batch_count_ = kCheckedBatchCount;
  const ThreadPool::BlockingScope scope;
  // The last read ends about last, so the thread sleeps about once.
  for (const std::string_view record : std::views::reverse(uncached_records_)) {
    const volatile char* const bytes = record.data();
    for (size_t i = 0; i < record.size(); i += kMinPageByteCount) {
      static_cast<void>(bytes[i]);
    }
    static_cast<void>(bytes[record.size() - 1]);
  }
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
