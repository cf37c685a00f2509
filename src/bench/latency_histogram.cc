#include "bench/latency_histogram.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

namespace sivf {
namespace {

// Bucket i holds the latencies up to kFirstBoundMs * kBoundRatio^i.
constexpr double kFirstBoundMs = 0.01;
constexpr double kBoundRatio = 1.005;

double GetBoundMs(size_t index) {
  return kFirstBoundMs * std::pow(kBoundRatio, index);
}

}  // namespace

void LatencyHistogram::Record(Duration latency) {
  ++count_;
  const double ratio = std::max(latency / 1.0ms / kFirstBoundMs, 1.0L);
  const double index = std::ceil(std::log(ratio) / std::log(kBoundRatio));
  if (index < kFiniteBucketCount) ++bucket_counts_[static_cast<size_t>(index)];
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  count_ += other.count_;
  std::ranges::transform(bucket_counts_, other.bucket_counts_,
                         bucket_counts_.begin(), std::plus());
}

double LatencyHistogram::GetQuantileMs(double fraction) const {
  if (count_ == 0) return 0;
  const double rank = fraction * static_cast<double>(count_);
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < kFiniteBucketCount; ++index) {
    cumulative_count += bucket_counts_[index];
    if (static_cast<double>(cumulative_count) >= rank) {
      return GetBoundMs(index);
    }
  }
  return std::numeric_limits<double>::infinity();
}

std::vector<std::pair<double, uint64_t>> LatencyHistogram::GetBuckets() const {
  std::vector<std::pair<double, uint64_t>> buckets;
  for (size_t index = 0; index < kFiniteBucketCount; ++index) {
    if (bucket_counts_[index] > 0) {
      buckets.emplace_back(GetBoundMs(index), bucket_counts_[index]);
    }
  }
  return buckets;
}

}  // namespace sivf
