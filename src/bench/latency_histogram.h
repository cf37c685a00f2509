#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/types.h"

namespace sivf {

// Counts latencies in buckets that are 0.5% wide, from 10 microseconds to about
// one minute. Longer latencies count as infinite. Not thread-safe.
class LatencyHistogram {
 public:
  // The latency of a request that got no complete answer.
  static constexpr Duration kInfinite = Duration::max();

  void Record(Duration latency);
  void Merge(const LatencyHistogram& other);

  uint64_t GetCount() const { return count_; }

  // Returns the upper bound of the bucket that holds the quantile `fraction`,
  // so never less than the true value. Returns 0 if the histogram is empty.
  double GetQuantileMs(double fraction) const;

  // Returns the upper bound in milliseconds and the count of each finite bucket
  // that is not empty.
  std::vector<std::pair<double, uint64_t>> GetBuckets() const;

 private:
  static constexpr size_t kFiniteBucketCount = 3200;

  std::array<uint64_t, kFiniteBucketCount> bucket_counts_ = {};
  uint64_t count_ = 0;  // Includes the infinite latencies.
};

}  // namespace sivf
