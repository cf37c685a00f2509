#include "controller/policy/calibration_policy.h"

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"
#include "metadata/norm_bins.h"
#include "probing/long_rows.h"

namespace sivf {
namespace {

TEST(CalibrationPolicyTest, RecalibratesWhenRowsOrModelsChange) {
  proto::Manifest manifest = MakeTestManifest();
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  proto::SegmentInfo& segment = AddTestSegment(manifest, 1000);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
  for (const auto& [row_count, expected] :
       {std::pair(750, true), {751, false}}) {
    segment.set_row_count(row_count);
    EXPECT_EQ(NeedsCalibration(manifest, 0.1), expected) << row_count;
  }
  manifest.set_added_row_count(99);
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  manifest.set_added_row_count(100);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 9});
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  EXPECT_EQ(manifest.calibration().first_probe_count(), 5);
  segment.set_fingerprint("b");
  EXPECT_EQ(MakeCalibration(manifest, {0, 7}).first_probe_count(), 7);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
}

TEST(CalibrationPolicyTest, RecalibratesWhenASegmentAddsLongRows) {
  proto::Manifest manifest = MakeTestManifest();
  const auto add_rows = [&](size_t row_count, double norm) {
    AddTestSegment(manifest, row_count)
        .set_soft_max_norm(ComputeSoftMaxNorm(std::vector(row_count, norm)));
    const bool needs_calibration = NeedsCalibration(manifest, 0.1);
    *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
    return needs_calibration;
  };
  EXPECT_TRUE(add_rows(100'000, 1));
  EXPECT_FALSE(add_rows(1000, 1));
  EXPECT_TRUE(add_rows(1, 1.1));
  EXPECT_TRUE(add_rows(20, 1.1));
  EXPECT_FALSE(add_rows(1, 1.1));
}

TEST(CalibrationPolicyTest, RecalibratesForLongRowsBelowTheLongestOne) {
  proto::Manifest manifest = MakeTestManifest();
  const auto add_rows = [&](size_t row_count, double norm) {
    *AddTestSegment(manifest, row_count).mutable_norm_bins() =
        EncodeNormBins(ComputeNormHistogram(std::vector(row_count, norm)));
    const bool needs_calibration = NeedsCalibration(manifest, 0.1);
    *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
    return needs_calibration;
  };
  EXPECT_TRUE(add_rows(100'000, 1));
  EXPECT_TRUE(add_rows(1, 100));
  EXPECT_TRUE(add_rows(20, 3));
  EXPECT_FALSE(add_rows(1, 3));
  EXPECT_FALSE(add_rows(1000, 1));
  EXPECT_FALSE(add_rows(1000, 0.5));
  EXPECT_FALSE(add_rows(1000, 0));
}

TEST(CalibrationPolicyTest, RecalibratesIfUnusuallyManyNewRowsAreLong) {
  proto::Manifest manifest = MakeTestManifest();
  const auto add_rows = [&](size_t row_count, size_t long_row_count) {
    std::vector<double> norms(long_row_count, 3);
    norms.resize(row_count, 1);
    *AddTestSegment(manifest, row_count).mutable_norm_bins() =
        EncodeNormBins(ComputeNormHistogram(norms));
    const bool needs_calibration = NeedsCalibration(manifest, 0.1);
    *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
    return needs_calibration;
  };
  EXPECT_TRUE(add_rows(100'000, 5000));
  EXPECT_FALSE(add_rows(2000, 120));
  EXPECT_FALSE(add_rows(1, 1));
  EXPECT_TRUE(add_rows(10, 10));
  EXPECT_TRUE(add_rows(100'000, 100'000));
  EXPECT_TRUE(add_rows(10, 10));
}

TEST(CalibrationPolicyTest, RecalibratesForLongRowsInOtherLists) {
  proto::Manifest manifest = MakeTestManifest();
  const auto add_long_rows = [&](const std::vector<ListId>& list_ids) {
    proto::SegmentInfo& segment = AddTestSegment(manifest, 100);
    for (const ListId list_id : list_ids) {
      proto::ListNorm& entry = *segment.add_list_norms();
      entry.set_list_id(list_id);
      entry.set_max_norm(3);
    }
    const bool needs_calibration = NeedsCalibration(manifest, 0.1);
    *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
    return needs_calibration;
  };
  AddTestSegment(manifest, 100'000);
  EXPECT_TRUE(add_long_rows({0, 1}));
  EXPECT_FALSE(add_long_rows({0, 1}));
  EXPECT_FALSE(add_long_rows({0, 1}));
  EXPECT_TRUE(add_long_rows({2}));
}

TEST(CalibrationPolicyTest, RecalibratesForARowThatIsLongRelativeToItsList) {
  proto::Manifest manifest = MakeTestManifest();
  const auto add_lists = [&](ListId list_count, double relative_norm) {
    proto::SegmentInfo& segment = AddTestSegment(manifest, 100);
    for (ListId list_id = 0; list_id < list_count; ++list_id) {
      proto::ListNorm& entry = *segment.add_relative_list_norms();
      entry.set_list_id(list_id);
      entry.set_max_norm(relative_norm);
    }
    const bool needs_calibration = NeedsCalibration(manifest, 0.1);
    *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
    return needs_calibration;
  };
  AddTestSegment(manifest, 100'000);
  EXPECT_TRUE(add_lists(32, 1.2));
  EXPECT_FALSE(add_lists(32, 1.2));
  EXPECT_TRUE(add_lists(1, 3));
  EXPECT_FALSE(add_lists(1, 3));
}

TEST(CalibrationPolicyTest, RecalibratesForARowThatFarExceedsItsCentroidNorm) {
  proto::Manifest manifest = MakeTestManifest();
  const auto add_lists = [&](ListId list_count, double excess_norm) {
    proto::SegmentInfo& segment = AddTestSegment(manifest, 100);
    for (ListId list_id = 0; list_id < list_count; ++list_id) {
      proto::ListNorm& entry = *segment.add_excess_list_norms();
      entry.set_list_id(list_id);
      entry.set_max_norm(excess_norm);
    }
    const bool needs_calibration = NeedsCalibration(manifest, 0.1);
    *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
    return needs_calibration;
  };
  AddTestSegment(manifest, 100'000);
  EXPECT_TRUE(add_lists(32, 0.4));
  EXPECT_FALSE(add_lists(32, 0.4));
  EXPECT_TRUE(add_lists(1, 2));
  EXPECT_FALSE(add_lists(1, 2));
}

TEST(CalibrationPolicyTest, ProvisionalCalibrationKeepsTheMarginOfEachK) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(4);
  AddTestSegment(manifest, 10'000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {2, 5, {8, 1}});
  *manifest.mutable_calibration() = MakeProvisionalCalibration(manifest, 4);
  EXPECT_THAT(manifest.calibration().replayed_margins(),
              testing::ElementsAre(8, 2));
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
}

TEST(CalibrationPolicyTest, ProvisionalMarginsGrowWithTheListCount) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(16);
  AddTestSegment(manifest, 10'000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {2, 5, {8, 1}});
  const auto get_margins = [&](uint32_t list_count) {
    return MakeProvisionalCalibration(manifest, list_count).replayed_margins();
  };
  EXPECT_THAT(get_margins(4), testing::ElementsAre(8, 2));
  EXPECT_THAT(get_margins(64), testing::ElementsAre(11, 5));
  EXPECT_THAT(get_margins(4096), testing::ElementsAre(kExhaustiveMargin, 10));
}

TEST(CalibrationPolicyTest, ProvisionalMarginsAreHighWithoutAMeasurement) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(16);
  const auto get_margins = [&] {
    return MakeProvisionalCalibration(manifest, 16).replayed_margins();
  };
  const std::vector<float> expected(kReplayedKs.size(), 8);
  EXPECT_THAT(get_margins(), testing::ElementsAreArray(expected));
  AddTestSegment(manifest, kMaxExhaustiveRowCount);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {2, 5, {2, 2}});
  EXPECT_THAT(get_margins(), testing::ElementsAreArray(expected));
}

TEST(CalibrationPolicyTest, MarginOfAFirstDotModelGrowsWithTheListCount) {
  proto::Manifest manifest = MakeTestManifest();
  const auto get_margin = [&](uint32_t list_count) {
    return MakeProvisionalCalibration(manifest, list_count).replayed_margins(0);
  };
  manifest.mutable_settings()->set_metric(proto::METRIC_L2);
  EXPECT_EQ(get_margin(1024), 8);
  manifest.mutable_settings()->set_metric(proto::METRIC_DOT);
  EXPECT_EQ(get_margin(16), 8);
  EXPECT_EQ(get_margin(1024), 11);
  EXPECT_EQ(get_margin(65536), 12);
}

TEST(CalibrationPolicyTest, ProvisionalProbeCountNeverDecreases) {
  proto::Manifest manifest = MakeTestManifest();
  const auto get_probe_count = [&](uint32_t list_count) {
    return MakeProvisionalCalibration(manifest, list_count).probe_count();
  };
  EXPECT_EQ(get_probe_count(4), 4);
  EXPECT_EQ(get_probe_count(1024), 96);
  manifest.mutable_calibration()->set_probe_count(200);
  EXPECT_EQ(get_probe_count(1024), 200);
}

TEST(CalibrationPolicyTest, RecalibratesWhenAQuarterOfTheRowsIsRewritten) {
  proto::Manifest manifest = MakeTestManifest();
  for (int i = 0; i < 8; ++i) AddTestSegment(manifest, 1000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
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

TEST(CalibrationPolicyTest, RecalibratesForAnotherTargetOrWithoutAMargin) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 100'000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 5});
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  manifest.mutable_settings()->set_target_recall(0.99);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  // The further lists are no sign of drift.
  *manifest.mutable_calibration() = MakeCalibration(manifest, {0, 20});
  EXPECT_EQ(manifest.calibration().first_probe_count(), 20);
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  manifest.mutable_calibration()->clear_margin();  // As release 0.1.0 wrote it.
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  EXPECT_EQ(MakeCalibration(manifest, {0, 40}).first_probe_count(), 40);
}

}  // namespace
}  // namespace sivf
