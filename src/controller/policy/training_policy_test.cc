#include "controller/policy/training_policy.h"

#include "base/test_support.h"
#include "controller/policy/test_manifest.h"

namespace sivf {
namespace {

proto::Manifest MakeGrownManifest(uint32_t list_count,
                                  uint64_t trained_row_count,
                                  uint64_t row_count) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.mutable_models(0)->set_list_count(list_count);
  manifest.mutable_models(0)->set_trained_row_count(trained_row_count);
  AddTestSegment(manifest, row_count);
  return manifest;
}

TEST(TrainingPolicyTest, ChoosesTheRequestThenTheSettingThenADefault) {
  proto::CollectionSettings settings;
  EXPECT_EQ(ChooseListCount(settings, 0, 1), 1);
  EXPECT_EQ(ChooseListCount(settings, 0, 1000), 25);
  EXPECT_EQ(ChooseListCount(settings, 0, 1'000'000), 1000);
  settings.set_list_count(7);
  EXPECT_EQ(ChooseListCount(settings, 0, 1000), 7);
  EXPECT_EQ(ChooseListCount(settings, 9, 1000), 9);
}

TEST(TrainingPolicyTest, TrainsTheFirstModelAtTwentyThousandRows) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.clear_current_fingerprint();
  EXPECT_FALSE(PlanTrainingJob(manifest, 19'999));
  EXPECT_EQ(PlanTrainingJob(manifest, 20'000).value().kind(),
            proto::Job::COMPACT);

  manifest.mutable_settings()->set_auto_compaction(false);
  EXPECT_FALSE(PlanTrainingJob(manifest, 20'000));
}

TEST(TrainingPolicyTest, TrainsAnIdleTailOfEightMebibytes) {
  proto::Manifest manifest = MakeTestManifest();
  manifest.clear_current_fingerprint();
  EXPECT_TRUE(PlanTrainingJob(manifest, 16'384, 5min));
  EXPECT_FALSE(PlanTrainingJob(manifest, 16'383, 1h));
  EXPECT_FALSE(PlanTrainingJob(manifest, 16'384, 299s));
  manifest.mutable_settings()->set_list_count(1000);
  EXPECT_FALSE(PlanTrainingJob(manifest, 16'384, 1h));
}

TEST(TrainingPolicyTest, RetrainsAfterEightfoldGrowth) {
  EXPECT_FALSE(PlanTrainingJob(MakeGrownManifest(141, 20'000, 159'999), 0));
  EXPECT_EQ(PlanTrainingJob(MakeGrownManifest(141, 20'000, 160'000), 0)
                .value()
                .kind(),
            proto::Job::TRAIN);
}

TEST(TrainingPolicyTest, RetrainsWhenTheCalibratedProbeCountRisesByHalf) {
  for (const auto& [trained_row_count, probe_count, expected] :
       {std::tuple(20'000, 30, true), {20'000, 29, false}, {0, 30, false}}) {
    proto::Manifest manifest =
        MakeGrownManifest(141, trained_row_count, 22'000);
    manifest.mutable_calibration()->set_first_probe_count(20);
    manifest.mutable_calibration()->set_probe_count(probe_count);
    EXPECT_EQ(PlanTrainingJob(manifest, 0).has_value(), expected);
  }
}

// Calibrates 100 lists of 600 rows, of which one has `extra_row_count` more.
void CalibrateLists(proto::Manifest& manifest, float extra_row_count,
                    uint64_t added_row_count) {
  std::vector<ListSummary> lists(100, {.row_count = 600});
  lists.front().row_count += extra_row_count;
  proto::Calibration& calibration = *manifest.mutable_calibration();
  RecordListImbalance("a", lists, calibration);
  calibration.set_summary_fingerprint("a");
  calibration.set_first_probe_count(10);
  calibration.set_probe_count(10);
  calibration.set_row_count(60'000 + static_cast<uint64_t>(extra_row_count));
  calibration.set_added_row_count(added_row_count);
}

TEST(TrainingPolicyTest, RetrainsWhenNewRowsFillOneList) {
  proto::Manifest manifest = MakeGrownManifest(100, 60'000, 75'000);
  CalibrateLists(manifest, 0, 60'000);
  CalibrateLists(manifest, 5'000, 65'000);
  EXPECT_FALSE(PlanTrainingJob(manifest, 0));
  CalibrateLists(manifest, 15'000, 75'000);
  EXPECT_TRUE(PlanTrainingJob(manifest, 0));
}

TEST(TrainingPolicyTest, RetrainsUnevenListsOnceHalfOfTheRowsAreNew) {
  proto::Manifest manifest = MakeGrownManifest(100, 120'000, 120'000);
  CalibrateLists(manifest, 60'000, 120'000);
  CalibrateLists(manifest, 60'000, 170'000);
  EXPECT_FALSE(PlanTrainingJob(manifest, 0));
  CalibrateLists(manifest, 60'000, 190'000);
  EXPECT_TRUE(PlanTrainingJob(manifest, 0));
  manifest.mutable_models(0)->set_added_row_count(190'000);
  EXPECT_FALSE(PlanTrainingJob(manifest, 0));
}

TEST(TrainingPolicyTest, KeepsSuppliedCentroids) {
  EXPECT_FALSE(PlanTrainingJob(MakeGrownManifest(4, 0, 1'000'000), 0));
}

TEST(TrainingPolicyTest, KeepsSuppliedCentroidsBesideAnOutgrownModel) {
  proto::Manifest manifest = MakeGrownManifest(45, 2000, 2000);
  proto::ModelInfo& imported_model = *manifest.add_models();
  imported_model.set_fingerprint("b");
  AddTestSegment(manifest, 40'000).set_fingerprint("b");
  EXPECT_FALSE(PlanTrainingJob(manifest, 0));
  imported_model.set_trained_row_count(40'000);
  EXPECT_TRUE(PlanTrainingJob(manifest, 0));
}

TEST(TrainingPolicyTest, RetrainsWithAFixedListCountOnlyToReachIt) {
  proto::Manifest manifest = MakeGrownManifest(64, 64, 1'000'000);
  manifest.mutable_settings()->set_list_count(64);
  EXPECT_FALSE(PlanTrainingJob(manifest, 0));
  manifest.mutable_settings()->set_list_count(2048);
  EXPECT_TRUE(PlanTrainingJob(manifest, 0));
}

TEST(TrainingPolicyTest, WaitsForARunningJobButNotForAnUpload) {
  proto::Manifest manifest = MakeGrownManifest(141, 20'000, 160'000);
  manifest.add_jobs()->set_state(proto::Job::UPLOADING);
  EXPECT_TRUE(PlanTrainingJob(manifest, 0));
  manifest.add_jobs()->set_state(proto::Job::RUNNING);
  EXPECT_FALSE(PlanTrainingJob(manifest, 0));
  EXPECT_EQ(FindNextJob(manifest), &manifest.jobs(1));
}

}  // namespace
}  // namespace sivf
