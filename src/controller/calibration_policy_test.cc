#include "controller/calibration_policy.h"

#include <numeric>

#include "base/test_support.h"
#include "controller/test_manifest.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;

TEST(CalibrationPolicyTest, RecalibratesWhenRowsOrModelsChange) {
  proto::Manifest manifest = MakeTestManifest();
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  proto::SegmentInfo& segment = AddTestSegment(manifest, 1000);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  *manifest.mutable_calibration() = MakeCalibration(manifest, 5);
  for (const auto& [row_count, expected] :
       {std::pair(750, true), {751, false}}) {
    segment.set_row_count(row_count);
    EXPECT_EQ(NeedsCalibration(manifest, 0.1), expected) << row_count;
  }
  manifest.set_added_row_count(99);
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  manifest.set_added_row_count(100);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  *manifest.mutable_calibration() = MakeCalibration(manifest, 9);
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  EXPECT_EQ(manifest.calibration().first_probe_count(), 5);
  segment.set_fingerprint("b");
  EXPECT_EQ(MakeCalibration(manifest, 7).first_probe_count(), 7);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
}

TEST(CalibrationPolicyTest, ProvisionalProbeCountNeverDecreases) {
  proto::Manifest manifest = MakeTestManifest();
  EXPECT_EQ(MakeProvisionalCalibration(manifest, 4).probe_count(), 4);
  EXPECT_EQ(MakeProvisionalCalibration(manifest, 1024).probe_count(), 96);
  manifest.mutable_calibration()->set_probe_count(200);
  EXPECT_EQ(MakeProvisionalCalibration(manifest, 1024).probe_count(), 200);
}

TEST(CalibrationPolicyTest, ComputesRecallAtTheCommonDepth) {
  using IdLists = std::vector<std::vector<RowId>>;
  std::vector<RowId> ids(100);
  std::iota(ids.begin(), ids.end(), 0);
  const std::vector<RowId> shifted_ids(ids.begin() + 5, ids.end());
  EXPECT_THAT(ComputeRecalls(IdLists{shifted_ids, {1, 3}, {}},
                             IdLists{ids, {1, 2, 3}, {1}}),
              ElementsAre(0.9, 0.5));
}

TEST(CalibrationPolicyTest, RequiresALargerMarginForNoisierRecalls) {
  EXPECT_TRUE(IsRecallSufficient(std::vector<double>(500, 0.96), 100'000));
  EXPECT_FALSE(IsRecallSufficient(std::vector<double>(500, 0.95), 100'000));
  std::vector<double> recalls(480, 1.0);
  recalls.resize(500, 0.0);  // The mean is again 0.96.
  EXPECT_FALSE(IsRecallSufficient(recalls, 100'000));
  const std::vector<double> marginal(4000, 0.953);
  EXPECT_FALSE(IsRecallSufficient(marginal, 100'000));
  EXPECT_TRUE(IsRecallSufficient(marginal, 10'000'000));
  EXPECT_FALSE(IsRecallSufficient({}, 100'000));
}

TEST(CalibrationPolicyTest, RequiresALargerMarginForSmallCollections) {
  std::vector<double> recalls(250, 1.0);
  recalls.resize(500, 0.92);  // Mean 0.96, standard error 0.0018.
  EXPECT_TRUE(IsRecallSufficient(recalls, 50'000));
  EXPECT_FALSE(IsRecallSufficient(recalls, 49'999));
}

TEST(ProbeCountSearchTest, FindsASufficientCountNearTheSmallestInFewSteps) {
  for (const uint32_t max_probe_count : {1, 2, 7, 141, 2048}) {
    for (uint32_t smallest = 1; smallest <= max_probe_count; ++smallest) {
      ProbeCountSearch search(max_probe_count);
      int step_count = 0;
      for (; !search.IsFinished(); ++step_count) {
        search.RecordOutcome(search.GetCandidate() >= smallest);
      }
      EXPECT_GE(search.GetResult(), smallest);
      EXPECT_LE(search.GetResult(), smallest + smallest / 16);
      EXPECT_LE(step_count, 13);
    }
  }
}

}  // namespace
}  // namespace sivf
