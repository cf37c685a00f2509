#include "bench/latency_histogram.h"

#include <gtest/gtest.h>

#include <cmath>

namespace sivf {
namespace {

TEST(LatencyHistogramTest, QuantileIsAtMostHalfAPercentTooHigh) {
  LatencyHistogram even;
  LatencyHistogram odd;
  for (int i = 1; i <= 100; ++i) (i % 2 == 0 ? even : odd).Record(i * 1ms);
  even.Merge(odd);
  for (const int percent : {1, 50, 99, 100}) {
    EXPECT_GE(even.GetQuantileMs(percent / 100.0), percent);
    EXPECT_LE(even.GetQuantileMs(percent / 100.0), percent * 1.005);
  }
}

TEST(LatencyHistogramTest, P99IsInfiniteWhenOverOnePercentFail) {
  LatencyHistogram histogram;
  for (int i = 0; i < 99; ++i) histogram.Record(0ms);
  histogram.Record(LatencyHistogram::kInfinite);
  EXPECT_LT(histogram.GetQuantileMs(0.99), 1);
  histogram.Record(LatencyHistogram::kInfinite);
  EXPECT_TRUE(std::isinf(histogram.GetQuantileMs(0.99)));
}

}  // namespace
}  // namespace sivf
