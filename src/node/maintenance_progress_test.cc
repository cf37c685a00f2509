// Flushes and repairs finish beside a series of jobs and an unreadable segment.

#include <algorithm>
#include <map>
#include <string>

#include "base/logging.h"
#include "metadata/job_edits.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

class MaintenanceProgressTest : public testing::Test {
 protected:
  MaintenanceProgressTest() { SetMinimumSeverity(Severity::kError); }

  void ImportRows(size_t row_count) {
    ASSERT_OK(collection_.WaitForJob(collection_.StartImport(
        {collection_.GenerateRows(next_id_, row_count)}, centroids_)));
    next_id_ += row_count;
  }

  // Returns a node that is neither the client nor the controller.
  size_t ChooseVictim() {
    return (collection_.GetClientIndex() + 1) % nodes_.GetNodeCount();
  }

  size_t CountSegments(size_t node_index) {
    return std::ranges::count_if(
        collection_.GetManifest().segments(), [&](const auto& segment) {
          return IsHolder(segment, nodes_.GetNodeId(node_index));
        });
  }

  MaintainedCollection collection_{
      {.segment_rows = 10, .controller = {.repair_delay = 3s}}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const RowBatch centroids_ = collection_.GenerateRows(0, 2);
  RowId next_id_ = 0;
};

TEST_F(MaintenanceProgressTest, FlushFinishesBesideASeriesOfImports) {
  ImportRows(1);
  collection_.UpsertRows(1'000'000, 3000);
  nodes_.GetExecutorDelays().disk = {20ms, 20ms};
  proto::Command command;
  command.mutable_update_settings()->set_auto_compaction(true);
  const size_t client_index = collection_.GetClientIndex();
  ASSERT_OK(nodes_.RunTask(
      client_index,
      collection_.GetCollection().Propose(
          command, nodes_.GetContext(client_index).loop.GetTime() + 10s)));
  // The flush is due after 30 s.
  nodes_.RunFor(28s);
  const MonotonicTime end_time = nodes_.GetTime() + 1min;
  while (collection_.GetManifest().flushed_index() == 0) {
    ASSERT_LT(nodes_.GetTime(), end_time);
    ASSERT_NO_FATAL_FAILURE(ImportRows(1));
  }
  collection_.VerifyRows();
}

TEST_F(MaintenanceProgressTest, RepairFinishesBesideASeriesOfJobs) {
  ImportRows(1000);
  const size_t victim = ChooseVictim();
  ASSERT_OK(collection_.Compact(/*is_full=*/true));
  nodes_.RunFor(20s);  // Garbage collection removes the builder's copies.
  nodes_.GetExecutorDelays().disk = {20ms, 20ms};
  nodes_.CrashNode(victim);
  const MonotonicTime end_time = nodes_.GetTime() + 1min;
  while (CountSegments(victim) > 0) {
    ASSERT_LT(nodes_.GetTime(), end_time);
    // It locks all segments, and rewrites none.
    ASSERT_OK(collection_.Compact(/*is_full=*/true));
  }
  collection_.VerifyRows();
}

TEST_F(MaintenanceProgressTest, RepairSkipsOnlyASegmentWithoutAnIntactCopy) {
  ImportRows(300);
  const size_t victim = ChooseVictim();
  const proto::SegmentInfo corrupt_segment = *std::ranges::find_if(
      collection_.GetManifest().segments(), [&](const auto& segment) {
        return IsHolder(segment, nodes_.GetNodeId(victim));
      });
  nodes_.RunFor(20s);  // Garbage collection removes the builder's copies.
  for (size_t index = 0; index < nodes_.GetNodeCount(); ++index) {
    if (!IsHolder(corrupt_segment, nodes_.GetNodeId(index))) continue;
    const Path path = Path("/data/files") /
                      std::to_string(collection_.GetCollection().GetId()) /
                      GetFileKey(corrupt_segment.file()).GetFileName();
    ASSERT_OK(nodes_.GetFileSystem(index).CorruptByte(path, 200));
  }
  ASSERT_GT(CountSegments(victim), 5);
  nodes_.CrashNode(victim);
  nodes_.RunFor(1min);
  EXPECT_EQ(CountSegments(victim), 1);
}

TEST_F(MaintenanceProgressTest, JobFinishesOnWorkersSlowerThanTheEstimate) {
  ImportRows(1);
  collection_.UpsertRows(100, 5);
  nodes_.GetExecutorDelays().background = {61s, 61s};
  ASSERT_OK(collection_.Call(&Service::StartCompaction,
                             MaintainedCollection::kName, /*is_full=*/false));
  EXPECT_TRUE(collection_.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return manifest.flushed_index() > 0;
      },
      30min));
}

TEST(JobLimitTest, UploadingImportsBlockNoOtherKindOfJob) {
  constexpr const char* kName = MaintainedCollection::kName;
  MaintainedCollection collection({.auto_compaction = true});
  for (size_t i = 0; i < kMaxUnfinishedJobCount; ++i) {
    ASSERT_OK(collection.Call(&Service::StartImport, kName));
  }
  EXPECT_THAT(collection.Call(&Service::StartImport, kName),
              IsError(absl::StatusCode::kResourceExhausted, "unfinished jobs"));
  collection.UpsertRows(0, 10'000);
  collection.UpsertRows(10'000, 10'000);
  EXPECT_TRUE(collection.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return !manifest.segments().empty();
      },
      1min));
  EXPECT_OK(collection.Compact());
  EXPECT_OK(collection.WaitForJob(
      collection.Call(&Service::StartTraining, kName, 4)));
}

TEST(RecordPlacementTest, RecordFilesHaveCopiesInTwoZones) {
  constexpr size_t kNodeCount = 6;
  constexpr int kImportCount = 20;
  const auto get_zone = [](size_t index) { return std::to_string(index % 3); };
  MaintainedCollection collection(
      {.node_count = kNodeCount, .get_zone = get_zone});
  ASSERT_OK(
      collection.Call(&Service::StartImport, MaintainedCollection::kName));
  for (RowId id = 0; id < kImportCount; ++id) {
    ASSERT_OK(collection.WaitForJob(
        collection.StartImport({collection.GenerateRows(id, 1)})));
  }
  std::map<NodeId, std::string> zones;
  for (size_t index = 0; index < kNodeCount; ++index) {
    zones[SimulatedNodes::GetNodeId(index)] = get_zone(index);
  }
  const auto& files = collection.GetManifest().jobs(0).import_record().files();
  ASSERT_EQ(files.size(), kImportCount);
  for (const proto::ImportRecordFile& file : files) {
    EXPECT_NE(zones[file.node_ids(0)], zones[file.node_ids(1)]);
  }
}

}  // namespace
}  // namespace sivf
