#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"

namespace sivf {

// Counts values in buckets with fixed upper bounds. Not thread-safe.
class Histogram {
 public:
  // `upper_bounds` must be ascending, and outlive this object and its copies.
  explicit Histogram(std::span<const double> upper_bounds)
      : upper_bounds_(upper_bounds), counts_(upper_bounds.size() + 1) {}

  void Record(double value) {
    ++counts_[std::ranges::lower_bound(upper_bounds_, value) -
              upper_bounds_.begin()];
    sum_ += value;
  }

  std::span<const double> GetUpperBounds() const { return upper_bounds_; }

  // Returns the count of each bucket, whose upper bound is inclusive, and then
  // the count of the values above all bounds.
  std::span<const uint64_t> GetCounts() const { return counts_; }

  double GetSum() const { return sum_; }

 private:
  std::span<const double> upper_bounds_;
  std::vector<uint64_t> counts_;
  double sum_ = 0;
};

// A histogram of durations in seconds.
class DurationHistogram : public Histogram {
 public:
  DurationHistogram() : Histogram(kUpperBounds) {}

  void Record(Duration duration) {
    Histogram::Record(std::chrono::duration<double>(duration).count());
  }

 private:
  // Densest around the latencies at which searches are served and refused.
  static constexpr auto kUpperBounds = std::to_array<double>(
      {0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075,
       0.01,   0.015,   0.02,   0.03,  0.04,  0.06,  0.08,  0.1,
       0.15,   0.25,    0.5,    1,     2.5,   10});
};

}  // namespace sivf
