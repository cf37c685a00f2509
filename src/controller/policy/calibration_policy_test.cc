#include "controller/policy/calibration_policy.h"

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"
#include "metadata/probe_inputs.h"

namespace sivf {
namespace {

TEST(CalibrationPolicyTest, RecalibratesWhenRowsOrModelsChange) {
  proto::Manifest manifest = MakeTestManifest();
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  proto::SegmentInfo& segment = AddTestSegment(manifest, 1000);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0}, {}, 5});
  for (const auto& [row_count, expected] :
       {std::pair(750, true), {751, false}}) {
    segment.set_row_count(row_count);
    EXPECT_EQ(NeedsCalibration(manifest, 0.1), expected) << row_count;
  }
  manifest.set_added_row_count(99);
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  manifest.set_added_row_count(100);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0}, {}, 9});
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  EXPECT_EQ(manifest.calibration().first_probe_count(), 5);
  segment.set_fingerprint("b");
  EXPECT_EQ(MakeCalibration(manifest, {{0}, {}, 7}).first_probe_count(), 7);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
}

TEST(CalibrationPolicyTest, ProvisionalLevelsGrowWithTheListCount) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(16);
  const auto get_levels = [&](uint32_t list_count) {
    return MakeProvisionalCalibration(manifest, list_count).stored_row_levels();
  };
  EXPECT_THAT(get_levels(16), testing::IsEmpty());
  AddTestSegment(manifest, 10'000);
  *manifest.mutable_calibration() =
      MakeCalibration(manifest, {{40, 4, kExactLevel}, {}, 5});
  EXPECT_THAT(get_levels(4), testing::ElementsAre(40, 4, kExactLevel));
  EXPECT_THAT(get_levels(64), testing::ElementsAre(52, 16, kExactLevel));
  EXPECT_THAT(get_levels(4096),
              testing::ElementsAre(kAllListsLevel, 36, kExactLevel));
  *manifest.mutable_calibration() = MakeProvisionalCalibration(manifest, 4);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
}

TEST(CalibrationPolicyTest, ProvisionalLevelsExceedThoseOfSeveralModels) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(1000);
  AddTestSegment(manifest, 2'000'000);
  AddTestSegment(manifest, 1000).set_fingerprint("b");
  *manifest.mutable_calibration() =
      MakeCalibration(manifest, {{3}, {}, 5, ListPruning{1, 0}});
  const auto calibration = MakeProvisionalCalibration(manifest, 1000);
  EXPECT_THAT(calibration.stored_row_levels(), testing::ElementsAre(9));
  EXPECT_EQ(calibration.cutoff_increase(), kWidestPruning.cutoff_increase);
}

TEST(CalibrationPolicyTest, ProvisionalLevelsRiseIfTheModelGainsAListLimit) {
  for (const auto& [old_list_count, expected_level] :
       {std::pair(4000, 12), {4100, 4}}) {
    proto::Manifest manifest = MakeTestManifest();
    manifest.mutable_models(0)->set_list_count(old_list_count);
    AddTestSegment(manifest, 18'000'000);
    *manifest.mutable_calibration() = MakeCalibration(manifest, {{3}, {}, 5});
    EXPECT_THAT(MakeProvisionalCalibration(manifest, 4200).stored_row_levels(),
                testing::ElementsAre(expected_level));
  }
}

TEST(CalibrationPolicyTest, RetrainingKeepsTheRuleAndThePreviousCalibration) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(8000);
  AddTestSegment(manifest, 300'000'000);
  proto::Calibration& previous = *manifest.mutable_calibration();
  previous = MakeCalibration(manifest, {{8}, {}, 100});
  previous.set_summary_fingerprint("a");
  previous.set_selected_shard_count(320);
  proto::ModelInfo model;
  model.set_fingerprint("b");
  for (const auto& [list_count, expected_level] :
       {std::pair(8000, 9), {16'000, 12}}) {
    model.set_list_count(list_count);
    const auto calibration = MakeRetrainingCalibration(manifest, model, "s");
    EXPECT_THAT(calibration.stored_row_levels(),
                testing::ElementsAre(expected_level));
    EXPECT_EQ(calibration.selected_shard_count(), 320);
    EXPECT_LT(calibration.probe_count(), list_count / 64);
    EXPECT_EQ(calibration.previous().SerializeAsString(),
              previous.SerializeAsString());
  }
  manifest.add_models()->set_fingerprint("c");
  EXPECT_FALSE(MakeRetrainingCalibration(manifest, model, "s").has_previous());
}

TEST(CalibrationPolicyTest, FirstPruningShowsNoDriftAndOutlastsTheModel) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 2'000'000);
  proto::Calibration& calibration = *manifest.mutable_calibration();
  calibration = MakeCalibration(manifest, {{8}, {}, 50});
  EXPECT_EQ(GetPruning(calibration), std::nullopt);

  constexpr ListPruning kPruning = {1.2, 0.04};
  for (const uint32_t probe_count : {90, 150}) {
    manifest.set_added_row_count(manifest.added_row_count() + 1'000'000);
    calibration = MakeCalibration(manifest, {{8}, {}, probe_count, kPruning});
    EXPECT_EQ(calibration.first_probe_count(), 90);
  }
  EXPECT_EQ(GetPruning(MakeProvisionalCalibration(manifest, 16)), kPruning);
  EXPECT_EQ(GetPruning(MakeCalibration(manifest, {{8}, {}, 50})), std::nullopt);
}

TEST(CalibrationPolicyTest, LevelsOfASelectionOfShardsRiseWithASecondModel) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(4100);
  AddTestSegment(manifest, 18'000'000);
  proto::ShardMap& shards = *manifest.mutable_shard_map();
  shards.set_fingerprint(manifest.models(0).fingerprint());
  for (uint32_t list_id = 0; list_id <= 4100; list_id += 10) {
    shards.add_boundaries(list_id);
  }
  const FittedLevels fitted = {{3}, {}, 5, ListPruning{}};
  EXPECT_EQ(MakeCalibration(manifest, {{3}, {}, 5}).selected_shard_count(), 0);
  *manifest.mutable_calibration() = MakeCalibration(manifest, fitted);
  EXPECT_EQ(manifest.calibration().selected_shard_count(), 410);
  manifest.set_added_row_count(9'000'000);
  manifest.mutable_calibration()->set_selected_shard_count(300);
  EXPECT_EQ(MakeCalibration(manifest, {{3}, {}, 9, ListPruning{}})
                .first_probe_count(),
            9);

  const proto::Calibration provisional =
      MakeProvisionalCalibration(manifest, 4100);
  EXPECT_EQ(provisional.selected_shard_count(), 0);
  EXPECT_THAT(provisional.stored_row_levels(), testing::ElementsAre(12));
  manifest.add_models()->set_fingerprint("b");
  EXPECT_EQ(MakeCalibration(manifest, fitted).selected_shard_count(), 0);
}

TEST(CalibrationPolicyTest, ProvisionalDotLevelsGetHeadroomOnce) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_settings()->set_metric(proto::METRIC_DOT);
  manifest.mutable_models(0)->set_list_count(16);
  AddTestSegment(manifest, 10'000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0, 8}, {}, 5});
  for (int commit = 0; commit < 2; ++commit) {
    *manifest.mutable_calibration() = MakeProvisionalCalibration(manifest, 16);
    EXPECT_THAT(manifest.calibration().stored_row_levels(),
                testing::ElementsAre(0, 12));
  }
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
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0}, {}, 5});
  for (const bool expected : {false, true}) {
    manifest.mutable_segments()->DeleteSubrange(0, 1);
    AddTestSegment(manifest, 1000);
    EXPECT_EQ(NeedsCalibration(manifest, 0.1), expected);
  }
}

TEST(CalibrationPolicyTest,
     NearlyExhaustiveSearchesScanManyAndAQuarterOfTheLists) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 1000);
  manifest.mutable_models(0)->set_list_count(8192);
  EXPECT_FALSE(IsNearlyExhaustive(manifest, 2047));
  EXPECT_TRUE(IsNearlyExhaustive(manifest, 2048));
  manifest.mutable_models(0)->set_list_count(500);
  EXPECT_FALSE(IsNearlyExhaustive(manifest, 500));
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

TEST(CalibrationPolicyTest, RewriteOfUnchangedRowsShowsNoDrift) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 100'000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0}, {}, 90});
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0}, {}, 146});
  EXPECT_EQ(manifest.calibration().first_probe_count(), 146);
  manifest.set_added_row_count(manifest.added_row_count() + 5000);
  EXPECT_EQ(MakeCalibration(manifest, {{0}, {}, 300}).first_probe_count(), 146);
}

TEST(CalibrationPolicyTest, RecalibratesForAnotherTargetOrWithoutLevels) {
  proto::Manifest manifest = MakeTestManifest();
  AddTestSegment(manifest, 100'000);
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0}, {}, 5});
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  manifest.mutable_settings()->set_target_recall(0.99);
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  // The further lists are no sign of drift.
  *manifest.mutable_calibration() = MakeCalibration(manifest, {{0}, {}, 20});
  EXPECT_EQ(manifest.calibration().first_probe_count(), 20);
  EXPECT_FALSE(NeedsCalibration(manifest, 0.1));
  // As releases up to 0.3.0 wrote it.
  manifest.mutable_calibration()->clear_stored_row_levels();
  EXPECT_TRUE(NeedsCalibration(manifest, 0.1));
  EXPECT_EQ(MakeCalibration(manifest, {{0}, {}, 40}).first_probe_count(), 40);
}

}  // namespace
}  // namespace sivf
