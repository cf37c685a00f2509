#include "coordinator/search/threshold_predictor.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

namespace sivf {
namespace {

constexpr size_t kQueryCount = 20'000;

auto MakeListIds(uint32_t seed) {
  decltype(QueryPosition::nearest_list_ids) list_ids{};
  std::iota(list_ids.begin(), list_ids.end(), seed % 1000 * list_ids.size());
  return list_ids;
}

// The k-th key is `factor` times the nearest centroid's distance, with the
// relative error `deviation`. Returns how many predictions were too low.
size_t CountRepetitions(ThresholdPredictor& predictor, double sign,
                        double factor, double deviation) {
  std::mt19937 random(1);
  std::lognormal_distribution<double> scale(0, 0.3);
  std::lognormal_distribution<double> error(0, deviation);
  size_t repetition_count = 0;
  for (size_t i = 0; i < kQueryCount; ++i) {
    const double nearest = sign * scale(random);
    const QueryPosition position{
        {sign * scale(random), nearest, nearest, nearest},
        MakeListIds(random())};
    const double key = factor * nearest * error(random);
    repetition_count += predictor.PredictMaxKey(position) < key ? 1 : 0;
    predictor.RecordResult(position, key - (0.06 * std::abs(key)), key);
  }
  return repetition_count;
}

TEST(ThresholdPredictorTest, IsTooLowForTheIntendedShareOfQueries) {
  constexpr size_t kExpectedCount =
      kQueryCount / ThresholdPredictor::kQueriesPerRepetition;
  for (const Metric metric : {Metric::kL2, Metric::kDot}) {
    ThresholdPredictor predictor(metric);
    const size_t count =
        CountRepetitions(predictor, metric == Metric::kDot ? -1 : 1, 1.1, 0.05);
    EXPECT_GT(count, kExpectedCount * 3 / 4);
    EXPECT_LT(count, kExpectedCount * 5 / 4);
  }
}

TEST(ThresholdPredictorTest, FollowsAChangeOfTheQueries) {
  ThresholdPredictor predictor(Metric::kL2);
  for (const double factor : {1.0, 3.0, 0.5}) {
    CountRepetitions(predictor, 1, factor, 0.01);
    EXPECT_NEAR(predictor.PredictMaxKey({{1, 2, 2, 2}}) / factor, 2.05, 0.05);
  }
}

TEST(ThresholdPredictorTest, LearnsTheDensityOfEachRegion) {
  ThresholdPredictor predictor(Metric::kL2);
  const QueryPosition dense{{5, 4, 3, 2}, MakeListIds(1)};
  const QueryPosition sparse{{5, 4, 3, 2}, MakeListIds(2)};
  for (size_t i = 0; i < kQueryCount; ++i) {
    predictor.RecordResult(dense, 0.9, 1);
    predictor.RecordResult(sparse, 1.1, 1.2);
  }
  EXPECT_NEAR(predictor.PredictMaxKey(dense), 1, 0.02);
  EXPECT_NEAR(predictor.PredictMaxKey(sparse), 1.2, 0.02);
  // Rounding must not make a repeated query need a second round.
  EXPECT_GE(predictor.PredictMaxKey(dense), 1);
  EXPECT_GE(predictor.PredictMaxKey(sparse), 1.2);
}

TEST(ThresholdPredictorTest, PredictsNothingFromFewOrNoisySamples) {
  ThresholdPredictor predictor(Metric::kL2);
  EXPECT_FALSE(predictor.IsAccurate());
  CountRepetitions(predictor, 1, 1, 0.5);
  EXPECT_FALSE(predictor.IsAccurate());
  EXPECT_TRUE(std::isinf(predictor.PredictMaxKey({{1, 1, 1, 1}})));
}

TEST(ThresholdPredictorTest, IgnoresDistancesOfZero) {
  ThresholdPredictor predictor(Metric::kL2);
  CountRepetitions(predictor, 1, 1, 0.01);
  for (size_t i = 0; i < kQueryCount; ++i) {
    predictor.RecordResult({{1, 1, 1, 1}}, 0, 0);
    predictor.RecordResult({{1, 1, 1, 0}}, 1, 1);
  }
  EXPECT_NEAR(predictor.PredictMaxKey({{1, 1, 1, 1}}), 1.02, 0.01);
  EXPECT_TRUE(std::isinf(predictor.PredictMaxKey({{1, 1, 1, 0}})));
}

TEST(ThresholdPredictorCacheTest, EvictsOnlyTheLeastRecentlyUsedPredictor) {
  ThresholdPredictorCache cache;
  const std::vector<float> centroids = {0, 1};
  const auto model = RoutingModel::Create(Metric::kL2, {centroids, 1}).value();
  const auto get_predictor = [&](uint32_t k) {
    return cache.GetPredictor(/*collection_id=*/1, *model, k,
                              /*probe_count=*/8);
  };
  const auto frequent = get_predictor(1);
  const auto rare = get_predictor(2);
  for (uint32_t k = 3; k < 3 * ThresholdPredictorCache::kMaxPredictorCount;
       ++k) {
    get_predictor(k);
    ASSERT_EQ(get_predictor(1), frequent) << "k=" << k;
  }
  EXPECT_NE(get_predictor(2), rare);
}

}  // namespace
}  // namespace sivf
