#include "routing/mini_batch.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/thread_pool.h"
#include "kernels/exact_search.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 6;
constexpr size_t kListCount = 20;
constexpr size_t kShareCount = 3;
constexpr size_t kShareRowCount = 400;

// Starts from `centroids`, and draws new rows for each share of each round.
TrainedCentroids RunRounds(Metric metric, Distribution distribution,
                           std::vector<float> values) {
  ThreadPool executor("test", 1);
  WeightedVectors centroids = {std::vector<float>(kListCount),
                               std::move(values)};
  uint64_t seed = 100;
  for (uint32_t round = 0; round < kMiniBatchRoundCount; ++round) {
    const ExactIndex index(metric, {centroids.values, kDimension});
    std::vector<WeightedVectors> shares;
    while (shares.size() < kShareCount) {
      const std::vector<float> rows =
          GenerateTestRows(distribution, kShareRowCount, kDimension, ++seed);
      ListMeans means(metric, kListCount);
      means.AddRows({rows, kDimension},
                    index.FindNearestRows({rows, kDimension}, 1), executor);
      shares.push_back(means.CopyLists(0, kListCount));
    }
    UpdateCentroids(metric, round, shares, centroids);
  }
  return FinishCentroids(metric, std::move(centroids));
}

TEST(MiniBatchTest, CentroidIsTheMeanOfAllShares) {
  ThreadPool executor("test", 1);
  std::vector<WeightedVectors> shares;
  for (const std::vector<float>& rows : {std::vector<float>{1, 2, 3}, {10}}) {
    ListMeans means(Metric::kL2, 2);
    means.AddRows({rows, 1}, std::vector<ListId>(rows.size(), 1), executor);
    shares.push_back(means.CopyLists(0, 2));
  }
  WeightedVectors centroids = {{0, 4}, {-7, 8}};
  UpdateCentroids(Metric::kL2, kMiniBatchRoundCount - 1, shares, centroids);
  EXPECT_EQ(centroids.row_counts, (std::vector<float>{0, 8}));
  EXPECT_EQ(centroids.values[0], -7);
  EXPECT_FLOAT_EQ(centroids.values[1], (4 * 8 + 1 + 2 + 3 + 10) / 8.0F);
}

TEST(MiniBatchTest, SplitsSpreadEqualSeedsOverTheRows) {
  const TrainedCentroids centroids =
      RunRounds(Metric::kL2, Distribution::kNormal,
                std::vector<float>(kListCount * kDimension, 1));
  const auto [min_count, max_count] = std::ranges::minmax(centroids.row_counts);
  EXPECT_LT(max_count, 3 * min_count);
}

TEST(MiniBatchTest, CentroidsStayValidForEveryDistribution) {
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    for (int i = 0; i < static_cast<int>(Distribution::kCount); ++i) {
      const auto distribution = static_cast<Distribution>(i);
      const TrainedCentroids centroids =
          RunRounds(metric, distribution,
                    GenerateTestRows(distribution, kListCount, kDimension, 1));
      EXPECT_TRUE(
          ValidateRoutingVectors(metric, centroids.GetVectors(), "centroid")
              .ok())
          << GetMetricName(metric) << ", distribution " << i;
    }
  }
}

}  // namespace
}  // namespace sivf
