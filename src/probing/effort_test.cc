#include "probing/effort.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace sivf {
namespace {

TEST(EffortTest, NoKnobRelaxesAtAGreaterLevel) {
  for (EffortLevel level = 1; level <= kExactLevel; ++level) {
    const Effort lower = GetEffort(level - 1);
    const Effort higher = GetEffort(level);
    EXPECT_LT(higher.miss_scale, lower.miss_scale);
    EXPECT_LE(higher.miss_tolerance, lower.miss_tolerance);
    EXPECT_GE(higher.min_list_exponent, lower.min_list_exponent);
    EXPECT_GE(higher.central_list_exponent, lower.central_list_exponent);
    EXPECT_EQ(higher.is_exact, level == kExactLevel);
  }
}

TEST(SearchClassTest, EachIndexNamesOneClass) {
  for (size_t index = 0; index < SearchClass::kCount; ++index) {
    EXPECT_EQ(SearchClass::FromIndex(index).GetIndex(), index);
  }
  EXPECT_EQ(kBucketKs[FindBucket(50)], 50);
  EXPECT_EQ(kBucketKs[FindBucket(51)], 100);
  EXPECT_EQ(FindBucket(1e9), kBucketKs.size() - 1);
}

TEST(EffortLevelsTest, ScansAllListsWithoutACalibration) {
  for (size_t index = 0; index < SearchClass::kCount; ++index) {
    EXPECT_EQ(EffortLevels{}.GetLevel(SearchClass::FromIndex(index)),
              kAllListsLevel);
  }
}

TEST(EffortLevelsTest, CentralQueriesHaveHeadroomOverTheirTrials) {
  const SearchClass central{.type = QueryType::kCentral};
  EXPECT_EQ(EffortLevels{.trial_level = 40}.GetLevel(central), 40);
  const std::vector<EffortLevel> calibrated(kBucketKs.size(), 40);
  EXPECT_EQ(EffortLevels{.central_levels = calibrated}.GetLevel(central), 52);
}

TEST(EffortLevelsTest, AuditsRemoveTheHeadroomButKeepTheCalibratedLevel) {
  const std::vector<EffortLevel> calibrated(kBucketKs.size(), 7);
  std::vector<EffortLevel> audited(SearchClass::kCount);
  std::array<bool, SearchClass::kCount> is_audited{};
  const EffortLevels levels{calibrated, calibrated, audited, is_audited};
  for (const SearchClass search_class : {SearchClass{.has_filter = true},
                                         {.type = QueryType::kUnusual},
                                         {.type = QueryType::kCentral}}) {
    // Only the scans show whether a filter excludes the near rows.
    const bool may_lack_rows = search_class.has_filter;
    EXPECT_GT(levels.GetLevel(search_class, 0, may_lack_rows), 7);
    is_audited[search_class.GetIndex()] = true;
    EXPECT_EQ(levels.GetLevel(search_class, 0, may_lack_rows), 7);
  }
  EXPECT_EQ(levels.ComputeMissFactor(), 1);

  audited[SearchClass{.bucket = 2}.GetIndex()] = 15;
  EXPECT_EQ(levels.GetLevel({.bucket = 2}), 15);
  EXPECT_EQ(levels.GetLevel({.bucket = 3}), 7);
  EXPECT_EQ(levels.ComputeMissFactor(), 4);
}

TEST(EffortLevelsTest, SelectionOfFirstRanksHasTheLevelsOfLowerBuckets) {
  std::vector<EffortLevel> calibrated(kBucketKs.size(), 7);
  calibrated[0] = 40;
  std::array<bool, SearchClass::kCount> is_audited{};
  const EffortLevels levels{calibrated, calibrated, {}, is_audited};
  EXPECT_EQ(levels.GetLevel({.bucket = 5}), 7);
  for (const uint32_t mask : {kGroupSelection, kDistanceSelection}) {
    const SearchClass selection{.bucket = 5, .selection_mask = mask};
    EXPECT_EQ(levels.GetLevel(selection), 40);
    is_audited[selection.GetIndex()] = true;
    EXPECT_EQ(levels.GetLevel(selection), 7);
  }
}

TEST(EffortLevelsTest, NoIncreaseOfTheLevelZeroLowersTheEffort) {
  std::vector<EffortLevel> calibrated(kBucketKs.size(), 5);
  calibrated[0] = 0;
  EffortLevels levels{.stored_row_levels = calibrated};
  EXPECT_EQ(levels.GetLevel({}, /*spanned_bucket=*/1), kUnboundedLevel);
  levels.target_halving_count = 1;
  EXPECT_EQ(levels.GetLevel({}), kUnboundedLevel);
}

TEST(EffortLevelsTest, ConfirmedHeadroomIsNoMissFactor) {
  const std::vector<EffortLevel> calibrated(kBucketKs.size(), 0);
  const std::array audited = {kUnboundedLevel};
  const std::array is_audited = {true};
  const EffortLevels levels{calibrated, calibrated, audited, is_audited};
  EXPECT_EQ(levels.ComputeMissFactor(), 1);
}

}  // namespace
}  // namespace sivf
