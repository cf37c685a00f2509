#include "metadata/probe_inputs.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <limits>

namespace sivf {
namespace {

TEST(ProbeInputsTest, LevelExceedsEveryMarginOfAnEarlierRelease) {
  proto::Manifest manifest;
  const auto get_level = [&] { return GetEffortLevels(manifest).GetLevel({}); };
  manifest.mutable_calibration()->set_margin(-1);
  EXPECT_EQ(get_level(), kAllListsLevel);
  manifest.mutable_calibration()->add_replayed_margins(0);
  EXPECT_EQ(get_level(), kMaxEstimatedLevel);
  manifest.mutable_calibration()->add_replayed_margins(8);
  EXPECT_EQ(get_level(), 44);
  manifest.mutable_calibration()->add_replayed_margins(14);
  EXPECT_EQ(get_level(), kAllListsLevel);
}

// A known issue: levels that were fitted on two models are too low for one.
TEST(ProbeInputsTest, LevelsRiseWhenAFittedModelIsRemoved) {
  proto::Manifest manifest;
  manifest.mutable_calibration()->add_stored_row_levels(3);
  for (const char* fingerprint : {"first", "second"}) {
    manifest.add_models()->set_fingerprint(fingerprint);
    manifest.add_segments()->set_fingerprint(fingerprint);
    manifest.mutable_calibration()->add_fingerprints(fingerprint);
  }
  ASSERT_EQ(GetEffortLevels(manifest).GetCalibratedLevel({}), 3);
  manifest.mutable_models()->RemoveLast();
  manifest.mutable_segments()->RemoveLast();
  const EffortLevel level = GetEffortLevels(manifest).GetCalibratedLevel({});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(level, 3), "level");
}

TEST(ProbeInputsTest, IgnoresAPruningThatNoCalibrationSelects) {
  constexpr float kNan = std::numeric_limits<float>::quiet_NaN();
  EXPECT_EQ(DecodePruning(1, 0), ListPruning{});
  EXPECT_EQ(DecodePruning(2, kWidestPruning.cutoff_increase), kWidestPruning);
  for (const auto [list_margin, cutoff_increase] :
       {ListPruning{0, 0}, {3, 0}, {kNan, 0}, {1, -2}, {1, kNan}}) {
    EXPECT_EQ(DecodePruning(list_margin, cutoff_increase), std::nullopt);
  }
}

TEST(ProbeInputsTest, HigherTargetRaisesTheLevelsUntilItIsCalibrated) {
  proto::Manifest manifest;
  proto::Calibration& calibration = *manifest.mutable_calibration();
  calibration.set_target_recall(0.75);
  calibration.add_stored_row_levels(6);
  calibration.add_stored_row_levels(60);
  calibration.add_central_levels(20);
  const auto get_levels = [&](double target_recall) {
    manifest.mutable_settings()->set_target_recall(target_recall);
    const EffortLevels levels = GetEffortLevels(manifest);
    return std::array{levels.GetCalibratedLevel({.bucket = 0}),
                      levels.GetCalibratedLevel({.bucket = 1}),
                      levels.GetCalibratedLevel({.type = QueryType::kCentral})};
  };
  EXPECT_THAT(get_levels(0.5), testing::ElementsAre(6, 60, 20));
  EXPECT_THAT(get_levels(0.9375), testing::ElementsAre(10, kAllListsLevel, 34));
  calibration.set_target_recall(0.9375);
  EXPECT_THAT(get_levels(0.9375), testing::ElementsAre(6, 60, 20));
}

}  // namespace
}  // namespace sivf
