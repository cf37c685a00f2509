#include "controller/policy/training_policy.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

TEST(SuppliedCentroidsTest, ResumedAutomaticTrainingKeepsThem) {
  MaintainedCollection collection(
      {.segment_rows = 10'000, .auto_compaction = true});
  SimulatedNodes& nodes = collection.GetNodes();
  collection.UpsertRows(0, 100);
  ASSERT_OK(collection.Compact());
  const RowBatch rows = collection.GenerateRows(100'000, 100);
  ASSERT_OK_AND_ASSIGN(
      const std::string job_id,
      collection.UploadParts(collection.GetClientIndex(), {rows},
                             collection.GenerateRows(0, 4)));

  nodes.GetExecutorDelays().background = {200ms, 200ms};
  collection.UpsertRows(100, 10'000);
  collection.UpsertRows(10'100, 10'000);
  ASSERT_TRUE(collection.WaitForManifest(
      [](const auto& manifest) { return FindNextJob(manifest) != nullptr; },
      5min));
  ASSERT_OK(
      collection.Call(&Service::CommitImport, job_id, ImportOptions{1, true}));
  nodes.RestartNode(collection.FindController().value_or(0));

  ASSERT_OK(collection.WaitForJob(job_id));
  ASSERT_TRUE(collection.WaitForManifest(
      [](const auto& manifest) { return FindNextJob(manifest) == nullptr; },
      5min));
  EXPECT_TRUE(HasSuppliedCentroids(collection.GetManifest()));
}

}  // namespace
}  // namespace sivf
