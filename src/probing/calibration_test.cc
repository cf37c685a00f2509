#include "probing/calibration.h"

#include <gmock/gmock.h>

#include <cmath>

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

// Each unit of the margin halves `miss_at_zero`. One query in `miss_period` has
// all misses.
RecallTrials MakeTrials(double miss_at_zero, size_t miss_period = 1) {
  RecallTrials trials(500);
  for (size_t query = 0; query < trials.size(); ++query) {
    for (const float margin : kTrialMargins) {
      const double weight =
          query % miss_period == 0 ? static_cast<double>(miss_period) : 0;
      trials[query].push_back({1 - (weight * miss_at_zero * std::exp2(-margin)),
                               static_cast<uint32_t>(100 + (40 * margin))});
    }
  }
  return trials;
}

TEST(FitMarginTest, InterpolatesTheMarginAndTheProbeCount) {
  const FittedMargin fitted = FitMargin(MakeTrials(0.09), 0.95, kRowCount);
  EXPECT_NEAR(fitted.margin, 1, 0.001);
  EXPECT_EQ(fitted.mean_probe_count, 140);
  EXPECT_NEAR(FitMargin(MakeTrials(0.09), 0.9, kRowCount).margin, 0, 0.001);
}

TEST(FitMarginTest, RequiresALargerMarginForNoisierRecalls) {
  EXPECT_GT(FitMargin(MakeTrials(0.044, 10), 0.95, kRowCount).margin,
            FitMargin(MakeTrials(0.044), 0.95, kRowCount).margin + 0.4);
}

TEST(FitMarginTest, RequiresALargerMarginForSmallCollections) {
  EXPECT_NEAR(FitMargin(MakeTrials(0.075), 0.95, kRowCount - 1).margin, 1,
              0.001);
}

TEST(FitMarginTest, ReservesNoMissOfTinyCollectionsAtHighTargetsAndLowMargins) {
  EXPECT_NEAR(FitMargin(MakeTrials(0.01), 0.99, 249'999).margin, 0, 0.001);
  EXPECT_NEAR(FitMargin(MakeTrials(0.0075), 0.99, 250'000).margin, 0, 0.001);
  EXPECT_NEAR(FitMargin(MakeTrials(0.015), 0.99, 249'999).margin, 1, 0.001);
}

TEST(FitMarginTest, StaysWithinItsLimits) {
  EXPECT_EQ(FitMargin(MakeTrials(0), 0.95, kRowCount).margin, -0.75);
  EXPECT_NEAR(FitMargin(MakeTrials(0.045 / 3), 0.95, kRowCount).margin,
              -std::log2(3), 0.001);
  EXPECT_EQ(FitMargin(MakeTrials(0), 0.95, 249'999).margin, 0.5);
  EXPECT_EQ(FitMargin(MakeTrials(0), 0.99, 249'999).margin, -0.75);
  EXPECT_EQ(FitMargin(MakeTrials(0.25), 0.999, kRowCount).margin,
            kMaxCalibratedMargin);
}

TEST(FitMarginTest, HoldsTheQueriesWithTheMostListsToTheTarget) {
  RecallTrials trials = MakeTrials(0.1);
  for (size_t query = 0; query < trials.size(); ++query) {
    if (query % 5 == 0) continue;
    for (RecallTrial& trial : trials[query]) trial = {1, 5};
  }
  EXPECT_NEAR(FitMargin(trials, 0.95, kRowCount).margin, 1, 0.001);
  EXPECT_EQ(FitMargin(trials, 0.95, 249'999).margin, 0.5);
  EXPECT_EQ(FitMargin(MakeTrials(0.01), 0.95, 249'999).margin, 0);
}

}  // namespace
}  // namespace sivf
