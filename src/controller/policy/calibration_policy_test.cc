#include "controller/policy/calibration_policy.h"

#include <numeric>

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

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

TEST(CalibrationPolicyTest, RecalibratesWhenAQuarterOfTheRowsIsRewritten) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 8; ++i) AddTestSegment(manifest, 1000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, 5);
  for (const bool expected : {false, true}) {
    manifest.mutable_segments()->DeleteSubrange(0, 1);
    AddTestSegment(manifest, 1000);
    EXPECT_EQ(NeedsCalibration(manifest, 0.1), expected);
  }
}

TEST(CalibrationPolicyTest, UsesFewQueriesOnlyBeforeTheFirstShuffle) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(2048);
  AddTestSegment(manifest, 10'000'000).set_list_end(2048);
  manifest.mutable_settings()->set_layout(proto::LAYOUT_LIST_RANGE);
  EXPECT_EQ(ChooseCalibrationQueryCount(manifest, 4), 512);
  manifest.mutable_settings()->set_auto_compaction(false);
  EXPECT_EQ(ChooseCalibrationQueryCount(manifest, 4), 4000);
}

TEST(CalibrationPolicyTest, ChecksDriftOncePerQuarterPercentOfAddedRows) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 100'000);
  manifest.set_added_row_count(100'000);
  EXPECT_FALSE(NeedsDriftCheck(manifest, 0));
  *manifest.mutable_calibration() = MakeCalibration(manifest, 5);
  EXPECT_FALSE(NeedsDriftCheck(manifest, 0));
  manifest.set_added_row_count(100'300);
  EXPECT_TRUE(NeedsDriftCheck(manifest, 0));
  EXPECT_FALSE(NeedsDriftCheck(manifest, 100'100));
}

TEST(CalibrationPolicyTest, AccumulatesSignificantRecallDeficitsPerModel) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 100'000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, 5, 100);
  proto::SegmentInfo& segment = AddTestSegment(manifest, 1000);
  manifest.set_added_row_count(1000);
  std::vector<double> recalls(90, 1.0);
  recalls.resize(100, 0.0);  // Mean 0.9, standard error 0.03.
  EXPECT_EQ(ComputeRecallDeficit(manifest, recalls), 0);
  recalls.resize(120, 0.0);
  EXPECT_NEAR(ComputeRecallDeficit(manifest, recalls), 200, 1e-6);
  EXPECT_EQ(MakeCalibration(manifest, 5, 200).recall_deficit(), 300);
  segment.set_fingerprint("b");
  EXPECT_EQ(MakeCalibration(manifest, 5).recall_deficit(), 0);
}

TEST(CalibrationPolicyTest, ComputesRecallAtTheCommonDepth) {
  using Ids = std::vector<RowId>;
  Ids ids(100);
  std::iota(ids.begin(), ids.end(), 0);
  EXPECT_EQ(ComputeRecall(std::span(ids).subspan(5), ids), 0.9);
  EXPECT_EQ(ComputeRecall(Ids{1, 3}, Ids{1, 2, 3}), 0.5);
  EXPECT_EQ(ComputeRecall({}, ids), std::nullopt);
}

TEST(CalibrationPolicyTest, RequiresALargerMarginForNoisierRecalls) {
  constexpr uint64_t kRowCount = 1'000'000;
  EXPECT_EQ(JudgeRecalls(std::vector(500, 0.957), 0, kRowCount), true);
  EXPECT_EQ(JudgeRecalls(std::vector(500, 0.9555), 0, kRowCount), false);
  std::vector<double> recalls(480, 1.0);
  recalls.resize(500, 0.0);  // Mean 0.96.
  EXPECT_EQ(JudgeRecalls(recalls, 0, kRowCount), false);
  EXPECT_EQ(JudgeRecalls({}, 0, kRowCount), false);
}

TEST(CalibrationPolicyTest, RequiresALargerMarginForSmallCollections) {
  std::vector<double> recalls(250, 1.0);
  recalls.resize(500, 0.924);  // Mean 0.962, standard error 0.0017.
  EXPECT_EQ(JudgeRecalls(recalls, 0, 250'000), true);
  EXPECT_EQ(JudgeRecalls(recalls, 0, 249'999), false);
  EXPECT_EQ(JudgeRecalls(std::vector(500, 0.96), 0, 50'000), true);
  EXPECT_EQ(JudgeRecalls(std::vector(500, 0.96), 0, 49'999), false);
}

TEST(CalibrationPolicyTest, JudgesEarlyOnlyFarFromTheTarget) {
  const auto judge_mean = [](double mean) {
    std::vector<double> recalls(128, mean - 0.03);
    recalls.resize(256, mean + 0.03);
    return JudgeRecalls(recalls, 4000, 10'000'000);
  };
  EXPECT_EQ(judge_mean(0.945), false);
  EXPECT_EQ(judge_mean(0.955), std::nullopt);
  EXPECT_EQ(judge_mean(0.96), std::nullopt);
  EXPECT_EQ(judge_mean(0.965), true);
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
      EXPECT_LE(search.GetResult(), smallest + smallest / 32);
      EXPECT_LE(step_count, 14);
    }
  }
}

}  // namespace
}  // namespace sivf
