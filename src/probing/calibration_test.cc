#include "probing/calibration.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace sivf {
namespace {

constexpr uint64_t kRowCount = 1'000'000;

// Returns `duplicate_count` rows near the query, then rows that are spread
// evenly in `dimension` dimensions.
std::vector<RowExcess> MakeRows(size_t duplicate_count, double dimension) {
  std::vector<RowExcess> rows;
  for (RowId id = 0; id < kDuplicateSearchK; ++id) {
    const double squared_radius = std::pow(id + 1, 2 / dimension);
    rows.push_back({id, (id < duplicate_count ? 0.1 : 1) * squared_radius});
  }
  rows[0].excess = 0;  // The query's own row.
  return rows;
}

TEST(SelectNearDuplicatesTest, SelectsTheRowsBeforeTheLastJump) {
  for (const size_t count : {1, 2, 60, 248}) {
    const std::vector<RowId> ids = SelectNearDuplicates(MakeRows(count, 20));
    EXPECT_EQ(ids.size(), count);
    EXPECT_THAT(ids, testing::Each(testing::Lt(count)));
  }
}

TEST(SelectNearDuplicatesTest, SelectsFewRowsOfEvenlySpreadOrEqualOnes) {
  EXPECT_EQ(SelectNearDuplicates(MakeRows(1, 2)).size(), 13);
  EXPECT_THAT(SelectNearDuplicates(std::vector<RowExcess>(100)),
              testing::IsEmpty());
  EXPECT_THAT(SelectNearDuplicates({}), testing::IsEmpty());
}

TEST(SelectNearDuplicatesTest, IgnoresAJumpAmongRowsThatBeatTheOwnRow) {
  std::vector<RowExcess> rows;
  for (RowId id = 0; id < kDuplicateSearchK; ++id) {
    rows.push_back({id, std::log((id + 1.0) / 200)});
  }
  EXPECT_THAT(SelectNearDuplicates(rows), testing::IsEmpty());
}

// Four levels halve `miss_at_zero`. One query in `miss_period` has all misses.
std::vector<LevelTrial> MakeSeries(double miss_at_zero,
                                   size_t miss_period = 1) {
  std::vector<LevelTrial> trials(500);
  for (size_t query = 0; query < trials.size(); query += miss_period) {
    for (size_t i = 0; i < kTrialLevels.size(); ++i) {
      trials[query].misses[i] =
          static_cast<float>(static_cast<double>(miss_period) * miss_at_zero *
                             std::exp2(kTrialLevels[i] / -4.0));
    }
  }
  for (size_t query = 0; query < trials.size(); ++query) {
    for (size_t i = 0; i < kTrialLevels.size(); ++i) {
      trials[query].probe_counts[i] = 100 + (10 * kTrialLevels[i]);
    }
  }
  return trials;
}

EffortLevel FitFirstBucket(std::vector<LevelTrial> series,
                           double target_recall = 0.95,
                           uint64_t row_count = kRowCount) {
  return FitBucketLevels({.unseen_items = {std::move(series)}}, target_recall,
                         row_count)[0];
}

TEST(FitBucketLevelsTest, InterpolatesTheLevelAndTheProbeCount) {
  EXPECT_EQ(FitFirstBucket(MakeSeries(0.175)), 8);
  EXPECT_EQ(FitFirstBucket(MakeSeries(0.175), 0.9), 4);
  EXPECT_EQ(InterpolateProbeCount(MakeSeries(0.175), 8), 180);
}

TEST(FitBucketLevelsTest, RequiresMoreForNoisyRecallsAndSmallCollections) {
  EXPECT_GT(FitFirstBucket(MakeSeries(0.088, 10)),
            FitFirstBucket(MakeSeries(0.088)));
  EXPECT_EQ(FitFirstBucket(MakeSeries(0.175), 0.95, kRowCount - 1), 9);
}

TEST(FitBucketLevelsTest, ReservesLevelZeroForTrialsWithoutALowerLimit) {
  EXPECT_EQ(FitFirstBucket(MakeSeries(0.01)), 0);
  EXPECT_EQ(FitFirstBucket(MakeSeries(0.04)), 1);
  EXPECT_EQ(FitFirstBucket(MakeSeries(0.04), 0.95, kRowCount - 1), 0);
}

TEST(FitBucketLevelsTest, ExtrapolatesFromTheEffortOfLevelZero) {
  const std::vector<EffortLevel> levels =
      FitBucketLevels({.unseen_items = {MakeSeries(0.01)}}, 0.95, kRowCount);
  EXPECT_EQ(levels[0], 0);
  EXPECT_GT(levels[1], kUnboundedLevel);
}

TEST(FitBucketLevelsTest, HoldsTheQueriesWithTheMostListsToTheTarget) {
  std::vector<LevelTrial> series = MakeSeries(0.19);
  std::fill(series.begin() + 100, series.end(), LevelTrial{});
  EXPECT_EQ(FitFirstBucket(series), 8);
}

TEST(FitBucketLevelsTest, IsExactOnlyIfTheCodesLoseMoreThanThePermittedMiss) {
  const auto fit_with_loss = [](float loss) {
    std::vector<LevelTrial> series = MakeSeries(0.175);
    for (LevelTrial& trial : series) {
      for (float& miss : trial.misses) miss += loss;
    }
    return FitFirstBucket(series);
  };
  EXPECT_LT(fit_with_loss(0.048F), kAllListsLevel);
  EXPECT_EQ(fit_with_loss(0.052F), kExactLevel);
}

TEST(FitBucketLevelsTest, CoversBothEndsOfABucketAndBothKindsOfQuery) {
  const std::vector<LevelTrial> easy = MakeSeries(0.0875);
  const CalibrationTrials trials{.unseen_items = {easy, easy, easy},
                                 .further_views = {MakeSeries(0.7)}};
  EXPECT_THAT(FitBucketLevels(trials, 0.95, kRowCount),
              testing::ElementsAre(16, 16, 4, 8, 8, 8, 8, 8, 8, 8));
  EXPECT_THAT(FitBucketLevels(trials, 0.95, kRowCount, QueryType::kCentral),
              testing::ElementsAre(16, 16, 4, 12, 20, 28, 36, 44, 52, 60));
  EXPECT_THAT(FitBucketLevels({}, 0.95, kRowCount),
              testing::Each(kAllListsLevel));
}

}  // namespace
}  // namespace sivf
