#include "coordinator/search/threshold_predictor.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <numeric>
#include <random>
#include <span>

namespace sivf {
namespace {

constexpr size_t kQueryCount = 20'000;

// The first features are those of `distances`, and `region` selects the lists.
QueryPosition MakePosition(std::initializer_list<double> distances,
                           uint32_t region = 0, Metric metric = Metric::kL2) {
  QueryPosition position;
  if (metric == Metric::kDot) position.query_norm = 2;
  std::ranges::transform(
      distances, position.features.begin(),
      [&](double distance) { return position.NormalizeKey(distance); });
  auto& list_ids = position.nearest_list_ids;
  std::iota(list_ids.begin(), list_ids.end(), region % 1000 * list_ids.size());
  return position;
}

// The k-th key is `factor` times the nearest centroid's distance, with the
// relative error `deviation`. It is a tenth of that for `duplicate_share` of
// the queries.
struct Traffic {
  Metric metric = Metric::kL2;
  double factor = 1;
  double deviation = 0.01;
  double duplicate_share = 0;
  size_t query_count = kQueryCount;
  uint32_t seed = 1;
};

// Returns how many predictions were too low.
size_t CountRepetitions(ThresholdPredictor& predictor, const Traffic& traffic) {
  std::mt19937 random(traffic.seed);
  std::lognormal_distribution<double> scale(0, 0.3);
  std::lognormal_distribution<double> error(0, traffic.deviation);
  std::bernoulli_distribution has_duplicates(traffic.duplicate_share);
  const double sign = traffic.metric == Metric::kDot ? -1 : 1;
  size_t repetition_count = 0;
  for (size_t i = 0; i < traffic.query_count; ++i) {
    const double nearest = sign * scale(random);
    QueryPosition position =
        MakePosition({nearest, nearest, nearest}, random(), traffic.metric);
    // The other features are unrelated to the key.
    for (double& feature : std::span(position.features).subspan(3)) {
      feature = position.NormalizeKey(sign * scale(random));
    }
    double key = traffic.factor * nearest * error(random);
    if (has_duplicates(random)) key /= 10;
    repetition_count += predictor.PredictMaxKey(position) < key ? 1 : 0;
    predictor.RecordResult(position, key - (0.06 * std::abs(key)), key);
  }
  return repetition_count;
}

TEST(ThresholdPredictorTest, IsTooLowForTheIntendedShareOfQueries) {
  constexpr size_t kExpectedCount = 312;
  for (const Metric metric : {Metric::kL2, Metric::kDot}) {
    ThresholdPredictor predictor;
    const size_t count = CountRepetitions(
        predictor, {.metric = metric,
                    .factor = 1.1,
                    .deviation = 0.05,
                    .query_count = kExpectedCount *
                                   ThresholdPredictor::kQueriesPerRepetition});
    EXPECT_GT(count, kExpectedCount * 3 / 4);
    EXPECT_LT(count, kExpectedCount * 5 / 4);
  }
}

TEST(ThresholdPredictorTest, IsRarelyTooLowFromTheFirstFitOn) {
  constexpr uint32_t kSeedCount = 100;
  constexpr size_t kCount = ThresholdPredictor::kMinSampleCount;
  size_t repetition_count = 0;
  for (uint32_t seed = 0; seed < kSeedCount; ++seed) {
    ThresholdPredictor predictor;
    CountRepetitions(predictor, {.query_count = kCount, .seed = seed});
    ASSERT_TRUE(predictor.IsAccurate()) << "seed=" << seed;
    repetition_count += CountRepetitions(
        predictor, {.query_count = kCount, .seed = kSeedCount + seed});
  }
  EXPECT_LT(repetition_count, kSeedCount * kCount / 32);
}

TEST(ThresholdPredictorTest, FollowsAChangeOfTheQueries) {
  ThresholdPredictor predictor;
  for (const double factor : {1.0, 3.0, 0.5}) {
    CountRepetitions(predictor, {.factor = factor});
    EXPECT_NEAR(predictor.PredictMaxKey(MakePosition({2, 2, 2})) / factor, 2.05,
                0.05);
  }
}

TEST(ThresholdPredictorTest, QueriesWithNearDuplicatesBarelyRaiseTheMargin) {
  ThresholdPredictor predictor;
  CountRepetitions(predictor, {.duplicate_share = 0.03});
  for (uint32_t region = 0; region < 1000; ++region) {
    ASSERT_LT(predictor.PredictMaxKey(MakePosition({2, 2, 2}, region)), 2.15)
        << "region=" << region;
  }
}

TEST(ThresholdPredictorTest, LearnsTheDensityOfEachRegion) {
  ThresholdPredictor predictor;
  const QueryPosition dense = MakePosition({5, 4, 3, 2}, /*region=*/1);
  const QueryPosition sparse = MakePosition({5, 4, 3, 2}, /*region=*/2);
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
  ThresholdPredictor predictor;
  EXPECT_FALSE(predictor.IsAccurate());
  CountRepetitions(predictor, {.deviation = 0.5});
  EXPECT_FALSE(predictor.IsAccurate());
  EXPECT_TRUE(std::isinf(predictor.PredictMaxKey(MakePosition({1, 1, 1}))));
}

TEST(ThresholdPredictorTest, IgnoresDistancesOfZero) {
  ThresholdPredictor predictor;
  CountRepetitions(predictor, {});
  for (size_t i = 0; i < kQueryCount; ++i) {
    predictor.RecordResult(MakePosition({1, 1, 1}), 0, 0);
    predictor.RecordResult(MakePosition({1, 1, 0}), 1, 1);
  }
  EXPECT_NEAR(predictor.PredictMaxKey(MakePosition({1, 1, 1})), 1.025, 0.01);
  EXPECT_TRUE(std::isinf(predictor.PredictMaxKey(MakePosition({1, 1, 0}))));
}

TEST(ThresholdPredictorCacheTest, EvictsOnlyTheLeastRecentlyUsedPredictor) {
  ThresholdPredictorCache cache(ThresholdPredictor::kQueriesPerRepetition);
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
