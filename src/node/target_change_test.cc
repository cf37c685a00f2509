// Changes of `target_recall` before and during a calibration, in a simulation.

#include <cstdint>
#include <vector>

#include "metadata/recall_methods.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kRowCount = 5000;

class TargetChange {
 public:
  // Calibrates for 0.99. Each later batch of trials takes simulated seconds.
  TargetChange() : collection_({.node_count = 3}) {
    SetTarget(0.99);
    EXPECT_OK(collection_.WaitForJob(
        collection_.StartImport({collection_.GenerateRows(0, kRowCount)})));
    collection_.GetNodes().GetExecutorDelays().query = {20ms, 20ms};
  }

  void SetTarget(double target_recall) {
    EXPECT_OK(collection_.Call(&Service::UpdateCollection,
                               MaintainedCollection::kName,
                               SettingsUpdate{.target_recall = target_recall}));
  }

  double GetCalibratedTarget() {
    return collection_.GetManifest().calibration().target_recall();
  }

  // Audits under other conditions are discarded.
  double GetAuditedTarget() {
    return GetRecallConditions(collection_.GetManifest()).target_recall();
  }

  void RunFor(Duration duration) {
    EXPECT_FALSE(
        collection_.GetNodes().RunUntil([] { return false; }, duration));
  }

  // Returns the levels of the next calibration.
  std::vector<uint32_t> WaitForLevels() {
    const double previous_target = GetCalibratedTarget();
    EXPECT_TRUE(collection_.GetNodes().RunUntil(
        [&] { return GetCalibratedTarget() != previous_target; }, 10min));
    const auto& levels =
        collection_.GetManifest().calibration().stored_row_levels();
    return {levels.begin(), levels.end()};
  }

  uint64_t CountProbes() {
    const std::vector<float> queries = GenerateTestRows(
        Distribution::kNormal, 8, MaintainedCollection::kDimension, 100);
    const auto results = collection_.GetNodes().Search(
        collection_.GetClientIndex(), MaintainedCollection::kName,
        {queries, MaintainedCollection::kDimension}, {.k = 50, .timeout = 30s});
    uint64_t probe_count = 0;
    for (const SearchResult& result : results.value()) {
      probe_count += result.stats.probe_count;
    }
    return probe_count;
  }

 private:
  MaintainedCollection collection_;
};

TEST(TargetChangeTest, LowerTargetAppliesFromItsCalibration) {
  TargetChange test;
  const uint64_t probe_count = test.CountProbes();
  test.SetTarget(0.7);
  EXPECT_EQ(test.CountProbes(), probe_count);
  ASSERT_EQ(test.GetCalibratedTarget(), 0.99);
  EXPECT_EQ(test.GetAuditedTarget(), 0.99);
  test.WaitForLevels();
  EXPECT_LT(test.CountProbes(), probe_count);
  EXPECT_EQ(test.GetAuditedTarget(), 0.7);
}

TEST(TargetChangeTest, CalibrationUsesNoTrialOfAnotherTarget) {
  TargetChange reference;
  reference.SetTarget(0.7);
  TargetChange test;
  test.SetTarget(0.7);
  test.RunFor(2s);
  test.SetTarget(0.98);
  test.RunFor(3s);
  test.SetTarget(0.7);
  ASSERT_EQ(test.GetCalibratedTarget(), 0.99);
  EXPECT_EQ(test.WaitForLevels(), reference.WaitForLevels());
  EXPECT_EQ(test.GetCalibratedTarget(), 0.7);
}

}  // namespace
}  // namespace sivf
