#include "probing/neighbor_gap.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace sivf {
namespace {

constexpr size_t kRowCount = 32;

// Returns the squared distances of the nearest rows after `absent_count`, among
// uniformly random rows of `dimension`.
std::vector<double> DrawDistances(std::mt19937_64& random, double dimension,
                                  size_t absent_count) {
  std::exponential_distribution<double> exponential;
  std::vector<double> distances;
  double volume = 0;
  for (size_t rank = 0; rank < absent_count + kRowCount; ++rank) {
    volume += exponential(random);
    if (rank < absent_count) continue;
    distances.push_back(std::pow(volume, 2 / dimension));
  }
  return distances;
}

TEST(NeighborGapTest, NoticesAbsentRowsInAnyDimension) {
  constexpr int kTrialCount = 1000;
  for (const double dimension : {2, 8, 100}) {
    std::mt19937_64 random(1);
    const auto count_gaps = [&](size_t absent_count) {
      int gap_count = 0;
      for (int trial = 0; trial < kTrialCount; ++trial) {
        gap_count += static_cast<int>(HasNeighborGap(
            Metric::kL2, DrawDistances(random, dimension, absent_count)));
      }
      return gap_count;
    };
    EXPECT_LT(count_gaps(0), 0.08 * kTrialCount) << "dimension=" << dimension;
    EXPECT_GT(count_gaps(400), 0.95 * kTrialCount) << "dimension=" << dimension;
  }
}

TEST(NeighborGapTest, IgnoresACopyOfTheQuery) {
  std::vector<double> distances = {0};
  for (size_t rank = 1; rank < kRowCount; ++rank) {
    distances.push_back(static_cast<double>(1000 + rank));
  }
  EXPECT_TRUE(HasNeighborGap(Metric::kL2, distances));
  distances[0] = 900;
  EXPECT_FALSE(HasNeighborGap(Metric::kL2, distances));
}

TEST(NeighborGapTest, AcceptsNegativeDistancesUnderDot) {
  std::vector<double> nearest_distances;
  std::vector<double> later_distances;
  for (size_t rank = 1; rank <= kRowCount; ++rank) {
    nearest_distances.push_back(std::log(static_cast<double>(rank)) - 20);
    later_distances.push_back(std::log(static_cast<double>(400 + rank)) - 20);
  }
  EXPECT_FALSE(HasNeighborGap(Metric::kDot, nearest_distances));
  EXPECT_TRUE(HasNeighborGap(Metric::kDot, later_distances));
}

TEST(NeighborGapTest, FewOrEqualDistancesShowNoGap) {
  EXPECT_FALSE(HasNeighborGap(Metric::kL2, {}));
  EXPECT_FALSE(HasNeighborGap(Metric::kL2, {100, 101, 102, 103}));
  for (const double distance : {0, 1}) {
    EXPECT_FALSE(HasNeighborGap(Metric::kL2, std::vector(kRowCount, distance)));
  }
}

}  // namespace
}  // namespace sivf
