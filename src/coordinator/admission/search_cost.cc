#include "coordinator/admission/search_cost.h"

#include <algorithm>
#include <bit>
#include <chrono>

#include "coordinator/fanout/query_chunks.h"
#include "coordinator/fanout/scan_cost.h"
#include "coordinator/search/query_routing.h"

namespace sivf {
namespace {

// The AdmissionController::kMinLimit small searches of each of a few nodes
// finish well within the default timeout.
constexpr Duration kMaxSmallWork = 250us;
constexpr uint64_t kMaxSmallBytes = uint64_t{256} << 10;

// A hit exists as a candidate of several workers, in the result and encoded.
constexpr uint64_t kBytesPerHit = 128;
// Probed lists count if they need more than a query's hits.
constexpr uint64_t kBytesPerList = 8;
constexpr uint64_t kFilterCopyCount = 2;

// CPU times besides the scans.
constexpr Picoseconds kQueryTime = 10us;
constexpr Picoseconds kHitTime = 300ns;
// A worker looks up the ID of a hit with attributes in each segment that it
// reads. See journal/bug-admission-ignores-lookups.md.
constexpr Picoseconds kRowLookupTime = 1us;
constexpr Picoseconds kFilterByteTimePerNode = 2ns;

// A filter with frequent matches is not charged for this many evaluations of a
// clause, about one slice of a tail scan, so that its searches stay small.
constexpr uint64_t kIncludedEvaluationCount = 500'000;

// A moving average spans about this many queries.
constexpr double kAveragedQueryCount = 32;
// Bounds the entries that dropped collections leave.
constexpr size_t kMaxScanRatioCount = 16'384;

double GetTypicalRowCount(const SearchShape& shape) {
  return std::max(1.0, static_cast<double>(shape.segment_row_count) *
                           shape.probe_count / std::max(shape.list_count, 1U));
}

// Returns the segments of the shards that a typical query probes.
double EstimateReadSegmentCount(const SearchShape& shape) {
  return static_cast<double>(shape.segment_count) *
         std::min(1.0,
                  shape.probe_count / static_cast<double>(shape.shard_count));
}

// A scan evaluates the filter only for rows that are nearer than the k-th match
// so far: about k matches for each doubling of the scanned rows.
uint64_t EstimateEvaluatedTailRows(const SearchShape& shape) {
  const uint64_t rows_per_match = shape.options.tail_rows_per_match;
  if (rows_per_match == 0) return shape.tail_row_count;
  return std::min<uint64_t>(
      shape.tail_row_count,
      rows_per_match * shape.options.k * std::bit_width(shape.tail_row_count));
}

}  // namespace

int SearchCost::GetSizeClass() const {
  if (work <= kMaxSmallWork &&
      byte_count + attribute_byte_count <= kMaxSmallBytes) {
    return 0;
  }
  return 1 + (std::bit_width(static_cast<uint64_t>(work / kMaxSmallWork)) / 2);
}

SearchCost SearchCostEstimator::EstimateCost(const SearchShape& shape) const {
  const SearchOptions& options = shape.options;
  const auto scan_ratio = scan_ratios_.find(GetKey(shape));
  const double row_count =
      GetTypicalRowCount(shape) *
      (scan_ratio == scan_ratios_.end() ? 1 : scan_ratio->second);
  const uint64_t hit_count = std::min<uint64_t>(
      options.k, shape.segment_row_count + shape.tail_row_count);
  const Picoseconds attribute_time =
      options.includes_attributes
          ? EstimateReadSegmentCount(shape) * kRowLookupTime
          : Picoseconds{};
  const Picoseconds query_time =
      kQueryTime +
      (row_count * EstimateRowScanTime(options.is_exact, shape.dimension)) +
      ((shape.list_count + shape.tail_row_count) *
       EstimateRowScanTime(/*is_exact=*/false, shape.dimension)) +
      (hit_count * (kHitTime + attribute_time +
                    EstimateRowScanTime(/*is_exact=*/true, shape.dimension)));
  const size_t filter_bytes = options.compiled_filter.size();
  const size_t extra_clause_count =
      std::max(options.filter_clause_count + options.filter_element_count,
               kIncludedClauseCount) -
      kIncludedClauseCount;
  // The queries of a chunk share the evaluations of the tail's rows.
  const size_t chunk_count =
      (shape.query_count + kChunkQueryCount - 1) / kChunkQueryCount;
  uint64_t tail_evaluation_count =
      extra_clause_count * chunk_count * EstimateEvaluatedTailRows(shape);
  if (options.tail_rows_per_match > 0) {
    tail_evaluation_count -=
        std::min(tail_evaluation_count, kIncludedEvaluationCount);
  }
  const Picoseconds clause_time =
      (tail_evaluation_count * kTailClauseTime) +
      (row_count *
       (extra_clause_count * shape.query_count * kSegmentClauseTime));
  const Picoseconds cpu_time =
      (shape.query_count * query_time) + clause_time +
      (filter_bytes * (shape.worker_count + 1) * kFilterByteTimePerNode);
  const size_t core_count =
      std::max<size_t>(shape.worker_count, 1) * shape.threads_per_worker;
  const uint64_t query_bytes =
      (shape.dimension * sizeof(float)) +
      std::max(
          options.k * kBytesPerHit,
          std::min(shape.probe_count, kMaxAdmittedProbeCount) * kBytesPerList);
  return {.work = std::max<Duration>(
              1us, std::chrono::ceil<Duration>(cpu_time / core_count)),
          .byte_count = 1 + (shape.query_count * query_bytes) +
                        (kFilterCopyCount * filter_bytes),
          .attribute_byte_count = options.includes_attributes
                                      ? shape.query_count * hit_count *
                                            shape.max_attribute_record_bytes
                                      : 0};
}

void SearchCostEstimator::RecordResults(const SearchShape& shape,
                                        std::span<const SearchResult> results) {
  if (shape.segment_row_count == 0) return;
  if (scan_ratios_.size() >= kMaxScanRatioCount) scan_ratios_.clear();
  double& ratio = scan_ratios_.try_emplace(GetKey(shape), 1).first->second;
  const double typical_row_count = GetTypicalRowCount(shape);
  for (const SearchResult& result : results) {
    const auto row_count = static_cast<double>(result.stats.scanned_row_count);
    ratio += ((row_count / typical_row_count) - ratio) / kAveragedQueryCount;
  }
}

SearchCostEstimator::Key SearchCostEstimator::GetKey(const SearchShape& shape) {
  return {shape.collection_id, !shape.options.compiled_filter.empty(),
          shape.options.probe_count != 0, std::bit_width(shape.options.k)};
}

}  // namespace sivf
