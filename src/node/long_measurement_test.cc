// Measurements of recall that outlast the timeout of a search, in a simulation.

#include "metadata/manifest.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

// The import of more rows would run a calibration.
constexpr size_t kRowCount = 2000;

// Returns a collection with segments, deleted rows and a tail.
std::unique_ptr<MaintainedCollection> CreateCollection(
    Duration step_work, WorkerOptions worker = {}) {
  auto collection = std::make_unique<MaintainedCollection>(
      MaintainedCollection::Options{.segment_rows = 100,
                                    .recall_step_work = step_work,
                                    .worker = worker});
  EXPECT_OK(collection->WaitForJob(
      collection->StartImport({collection->GenerateRows(0, kRowCount)})));
  collection->DeleteRows(0, 300);
  collection->UpsertRows(kRowCount - 100, 500);
  return collection;
}

absl::StatusOr<RecallResult> MeasureRecall(MaintainedCollection& collection) {
  const RowBatch queries = collection.GenerateRows(0, 8);
  return collection.Call(
      &Service::MeasureRecall, MaintainedCollection::kName,
      RecallRequest{.queries = MakeRequestVectors(queries.GetVectors()),
                    .probe_count = 2});
}

MonotonicTime GetTime(MaintainedCollection& collection) {
  return collection.GetNodes().GetContext(0).loop.GetTime();
}

TEST(LongMeasurementTest, RecallInManySlowStepsEqualsThatOfOneStep) {
  ASSERT_OK_AND_ASSIGN(const RecallResult expected,
                       MeasureRecall(*CreateCollection(kMeasurementStepWork)));
  ASSERT_LT(expected.mean_recall, 0.9);
  const auto collection = CreateCollection(/*step_work=*/20us);
  collection->GetNodes().GetExecutorDelays().query = {2s, 2s};
  const MonotonicTime start_time = GetTime(*collection);

  ASSERT_OK_AND_ASSIGN(const RecallResult result, MeasureRecall(*collection));

  EXPECT_GT(GetTime(*collection) - start_time, kMaxSearchTimeout);
  EXPECT_EQ(result.query_count, expected.query_count);
  EXPECT_EQ(result.mean_recall, expected.mean_recall);
  EXPECT_EQ(result.min_recall, expected.min_recall);
}

TEST(LongMeasurementTest, BruteForceScansRunOnTheBackgroundThreads) {
  const auto collection = CreateCollection(
      kMeasurementStepWork, {.min_background_calibration_row_count = 0});
  collection->GetNodes().GetExecutorDelays().background = {2s, 2s};
  const MonotonicTime start_time = GetTime(*collection);

  ASSERT_OK(MeasureRecall(*collection));

  EXPECT_GE(GetTime(*collection) - start_time, 2s);
}

TEST(LongMeasurementTest, CalibrationBatchOutlastsTheTimeoutOfASearch) {
  const auto collection = CreateCollection(kMeasurementStepWork);
  SimulatedNodes& nodes = collection->GetNodes();
  const size_t client = collection->GetClientIndex();
  auto& coordinator = dynamic_cast<Coordinator&>(nodes.GetService(client));
  nodes.GetExecutorDelays().query = {8s, 8s};
  const MonotonicTime start_time = GetTime(*collection);

  ASSERT_OK(nodes.RunTask(
      client,
      coordinator.MeasureCalibrationTrials(
          nodes.GetNode(client).GetRegistry().GetCollections().begin()->second,
          {.queries = collection->GenerateRows(0, 16),
           .max_k = kTypicalK,
           .target_recall =
               GetTargetRecall(collection->GetManifest().settings())})));

  EXPECT_GT(GetTime(*collection) - start_time, kMaxSearchTimeout);
}

}  // namespace
}  // namespace sivf
