#include "metadata/probe_inputs.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace sivf
