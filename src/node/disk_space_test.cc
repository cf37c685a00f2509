// Maintenance and upserts leave the disk space that is needed to free space.

#include <algorithm>
#include <string>
#include <vector>

#include "base/logging.h"
#include "controller/policy/repair_policy.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

using absl::StatusCode;

constexpr const char* kName = MaintainedCollection::kName;
constexpr size_t kNodeCount = 3;
constexpr size_t kRowCount = 10'000;
constexpr uint64_t kMaxChangeCount = 16'000;

MaintainedCollection::Options MakeOptions() {
  MaintainedCollection::Options options{.node_count = kNodeCount,
                                        .segment_rows = 250,
                                        .controller = {.repair_delay = 3s}};
  options.controller.state_limits.set_max_change_count(kMaxChangeCount);
  return options;
}

class DiskSpaceTest : public testing::Test {
 protected:
  DiskSpaceTest() {
    SetMinimumSeverity(Severity::kError);
    EXPECT_OK(collection_.WaitForJob(
        collection_.StartImport({collection_.GenerateRows(0, kRowCount)},
                                collection_.GenerateRows(0, 2))));
    nodes_.RunFor(10s);
  }

  uint64_t CountUsedBytes(size_t node) {
    uint64_t byte_count = 0;
    for (const auto& [path, bytes] : nodes_.GetFileSystem(node).SaveImage()) {
      byte_count += bytes.value_or("").size();
    }
    return byte_count;
  }

  void SetUsedPercentage(size_t node, uint64_t percentage) {
    nodes_.GetFileSystem(node).SetCapacity(CountUsedBytes(node) * 100 /
                                           percentage);
  }

  void SetUsedPercentages(uint64_t percentage) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      SetUsedPercentage(node, percentage);
    }
    nodes_.RunFor(3s);
  }

  absl::Status TryUpsertRows(size_t row_count) {
    const RowBatch rows = collection_.GenerateRows(next_id_, row_count);
    next_id_ += row_count;
    SIVF_RETURN_IF_ERROR(
        nodes_.UpsertRows(collection_.GetClientIndex(), kName, rows));
    collection_.ExpectRows(rows);
    return absl::OkStatus();
  }

  void UpsertUntilRefused() {
    absl::Status status;
    while (status.ok()) status = TryUpsertRows(20);
    ASSERT_THAT(status, IsError(StatusCode::kResourceExhausted, "disk space"));
  }

  void UpdateSettings(const SettingsUpdate& update) {
    ASSERT_OK(collection_.Call(&Service::UpdateCollection, kName, update));
  }

  void ExpectNoGarbage() {
    nodes_.RunFor(10s);
    for (size_t node = 0; node < kNodeCount; ++node) {
      EXPECT_EQ(
          AuditFiles(nodes_, node, collection_.GetManifest()).unassigned_count,
          0);
    }
  }

  // Deletes 100 of the 250 rows of each segment.
  void DeleteScatteredRows() {
    for (RowId first_id = 0; first_id < kRowCount; first_id += 250) {
      collection_.DeleteRows(first_id, 100);
    }
  }

  MaintainedCollection collection_{MakeOptions()};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t victim_ = (collection_.GetClientIndex() + 1) % kNodeCount;
  RowId next_id_ = kRowCount;
};

TEST_F(DiskSpaceTest, TrainingThatDoesNotFitFailsBesideUpserts) {
  SetUsedPercentages(60);
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.Call(&Service::StartTraining, kName, 4));
  for (int i = 0; i < 20; ++i) {
    nodes_.RunFor(300ms);
    ASSERT_OK(TryUpsertRows(20));
  }
  EXPECT_THAT(collection_.WaitForJob(job_id),
              IsError(StatusCode::kResourceExhausted, "no disk space"));
  ExpectNoGarbage();
  collection_.VerifyRows();
}

TEST_F(DiskSpaceTest, RepairCopiesWhatFitsAndLeavesSpaceForUpserts) {
  const auto count_lost_copies = [&] {
    return std::ranges::count_if(
        collection_.GetManifest().segments(), [&](const auto& segment) {
          return IsHolder(segment, nodes_.GetNodeId(victim_));
        });
  };
  const auto initial_count = count_lost_copies();
  SetUsedPercentages(75);
  nodes_.CrashNode(victim_);
  nodes_.RunFor(20s);
  EXPECT_LT(count_lost_copies(), initial_count);
  EXPECT_GT(count_lost_copies(), 0);
  ASSERT_OK(TryUpsertRows(400));
  collection_.VerifyRows();
}

TEST_F(DiskSpaceTest, DropSucceedsAfterUpsertsHaveFilledTheDisks) {
  SetUsedPercentages(90);
  ASSERT_NO_FATAL_FAILURE(UpsertUntilRefused());
  collection_.DeleteRows(0, 100);
  collection_.VerifyRows();
  ASSERT_OK(collection_.Call(&Service::DropCollection, kName));
  nodes_.RunFor(10s);
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_TRUE(ReadWorkerFiles(nodes_, node).empty());
  }
}

TEST_F(DiskSpaceTest, FullCompactionFreesNearlyFullDisks) {
  DeleteScatteredRows();
  SetUsedPercentages(95);
  ASSERT_FALSE(TryUpsertRows(1).ok());
  const SegmentId last_segment_id = collection_.GetManifest().last_segment_id();
  // The merges that follow the rewrites need not fit.
  collection_.Compact(/*is_full=*/true).IgnoreError();
  for (const proto::SegmentInfo& segment :
       collection_.GetManifest().segments()) {
    EXPECT_GT(segment.segment_id(), last_segment_id);
  }
  nodes_.RunFor(10s);
  ASSERT_OK(TryUpsertRows(100));
  collection_.VerifyRows();
}

TEST_F(DiskSpaceTest, BackgroundMergesFreeNearlyFullDisks) {
  DeleteScatteredRows();
  SetUsedPercentages(95);
  UpdateSettings({.auto_compaction = true});
  nodes_.RunFor(5min);
  ASSERT_OK(TryUpsertRows(100));
  collection_.VerifyRows();
}

TEST_F(DiskSpaceTest, LogShrinksWhenSpaceIsScarce) {
  SetUsedPercentages(70);
  for (int i = 0; i < 30; ++i) {
    collection_.UpsertRows(kRowCount, 400);
    nodes_.RunFor(1s);
  }
  collection_.VerifyRows();
}

TEST_F(DiskSpaceTest, FoldsAndFlushesLeaveOutTheOnlyFullDisk) {
  UpdateSettings({.replication_factor = kNodeCount});
  nodes_.RunFor(20s);
  // The open import makes the history depend on its record, too.
  ASSERT_OK(collection_.Call(&Service::StartImport, kName));
  nodes_.GetFileSystem(victim_).SetDiskFull(true);
  for (RowId i = 0; i < 2 * kMaxChangeCount / 2000; ++i) {
    collection_.DeleteRows(i, 1);
    collection_.DeleteRows(1'000'000 + (2000 * i), 2000);
    nodes_.RunFor(5s);
  }
  ASSERT_OK(TryUpsertRows(10));
  ASSERT_OK(collection_.Compact());
  collection_.VerifyRows();

  nodes_.GetFileSystem(victim_).SetDiskFull(false);
  EXPECT_TRUE(collection_.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return std::ranges::all_of(
            manifest.segments(), [](const auto& segment) {
              return segment.node_ids_size() == kNodeCount;
            });
      },
      1min));
}

TEST_F(DiskSpaceTest, DeletingAllRowsRemovesTheSegmentsBesideAFullDisk) {
  UpdateSettings({.auto_compaction = true});
  nodes_.GetFileSystem(victim_).SetDiskFull(true);
  collection_.DeleteRows(0, kRowCount);
  EXPECT_TRUE(collection_.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return manifest.segments().empty();
      },
      1min));
}

TEST_F(DiskSpaceTest, DeletedRowsAreDroppedBesideAFullDisk) {
  UpdateSettings({.auto_compaction = true});
  nodes_.GetFileSystem(victim_).SetDiskFull(true);
  DeleteScatteredRows();
  EXPECT_TRUE(collection_.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        uint64_t row_count = 0;
        for (const proto::SegmentInfo& segment : manifest.segments()) {
          row_count += segment.row_count();
        }
        return row_count == collection_.GetExpectedRows().size();
      },
      5min));
  collection_.VerifyRows();
}

TEST_F(DiskSpaceTest, RepeatedImportRemovesTheFilesOfEarlierAttempts) {
  const RowBatch rows = collection_.GenerateRows(kRowCount, kRowCount / 2);
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.UploadParts(victim_, {rows}));
  const std::string prefix = absl::StrFormat(
      "%d-", collection_.GetManifest().jobs().rbegin()->job_id());
  const auto has_segment_of_first_attempt = [&] {
    return std::ranges::any_of(ReadWorkerFiles(nodes_, victim_),
                               [&](const auto& file) {
                                 return file.first.starts_with(prefix) &&
                                        file.first.ends_with(".segment");
                               });
  };
  SetUsedPercentages(80);
  ASSERT_OK(collection_.Call(&Service::CommitImport, job_id, ImportOptions{1}));
  nodes_.RunFor(2s);
  ASSERT_TRUE(has_segment_of_first_attempt());
  nodes_.RunFor(30s);
  EXPECT_FALSE(has_segment_of_first_attempt());

  SetUsedPercentages(10);
  ASSERT_OK(collection_.WaitForJob(job_id));
  collection_.ExpectRows(rows);
  // A rebalancing may follow the job, and leaves garbage of its own.
  NodeIds workers;
  for (size_t node = 0; node < kNodeCount; ++node) {
    workers.push_back(nodes_.GetMachineNodeId(node));
  }
  ASSERT_TRUE(collection_.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        return PlanRebalancing(manifest, {.live_node_ids = workers,
                                          .destination_node_ids = workers})
            .empty();
      },
      1min));
  ExpectNoGarbage();
  collection_.VerifyRows();
}

TEST_F(DiskSpaceTest, NodeThatRestartsOnAFullDiskRemovesCancelledParts) {
  ASSERT_OK_AND_ASSIGN(
      const std::string job_id,
      collection_.UploadParts(victim_, {collection_.GenerateRows(0, 2000)}));
  SetUsedPercentage(victim_, 100);
  ASSERT_OK(TryUpsertRows(10));
  nodes_.RestartNode(victim_, SimulatedCluster::CrashMode::kProcessKill);
  nodes_.RunFor(10s);
  EXPECT_FALSE(nodes_.GetService(victim_).CheckReadiness().ok());
  ASSERT_OK(collection_.Call(&Service::CancelJob, job_id));
  EXPECT_TRUE(nodes_.WaitUntilReady());
  ExpectNoGarbage();
}

TEST_F(DiskSpaceTest, FullDiskFailsReadinessOnlyWhileOthersHaveSpace) {
  SetUsedPercentage(victim_, 100);
  nodes_.RunFor(3s);
  EXPECT_THAT(nodes_.GetService(victim_).CheckReadiness(),
              IsError(StatusCode::kUnavailable, "disk is full"));
  ASSERT_OK(TryUpsertRows(10));
  nodes_.RunFor(10s);

  SetUsedPercentages(100);
  EXPECT_THAT(TryUpsertRows(1),
              IsError(StatusCode::kResourceExhausted, "disk space"));
  nodes_.RunFor(10s);
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_OK(nodes_.GetService(node).CheckReadiness());
    EXPECT_THAT(nodes_.Call(node, &Service::CheckRestartSafety),
                IsError(StatusCode::kUnavailable, "full or failing"));
  }
  collection_.VerifyRows();
}

TEST(FullHoldersTest, SegmentsWithoutLiveRowsAreRemovedFromFullHolders) {
  SetMinimumSeverity(Severity::kError);
  MaintainedCollection collection(
      {.node_count = 5, .segment_rows = 100, .auto_compaction = true});
  SimulatedNodes& nodes = collection.GetNodes();
  ASSERT_OK(collection.WaitForJob(collection.StartImport(
      {collection.GenerateRows(0, 4000)}, collection.GenerateRows(0, 2))));
  nodes.RunFor(10s);
  const std::vector<NodeId> replica_ids =
      collection.GetCollection().GetLog().GetStatus().replica_node_ids;
  std::vector<NodeId> full_ids;
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
    if (std::ranges::count(replica_ids, nodes.GetNodeId(node)) > 0) continue;
    nodes.GetFileSystem(node).SetDiskFull(true);
    full_ids.push_back(nodes.GetNodeId(node));
  }
  ASSERT_TRUE(std::ranges::any_of(
      collection.GetManifest().segments(), [&](const auto& segment) {
        return std::ranges::is_permutation(segment.node_ids(), full_ids);
      }));
  // Half of the segments keep live rows, so their folds may keep failing.
  collection.DeleteRows(0, 2000);
  for (RowId first_id = 2000; first_id < 4000; first_id += 100) {
    collection.DeleteRows(first_id, 1);
  }
  EXPECT_TRUE(collection.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return std::ranges::none_of(
            manifest.segments(),
            [](const auto& segment) { return segment.max_row_id() < 2000; });
      },
      2min));
  collection.VerifyRows();
}

TEST(FailingDisksTest,
     HealthyNodesStayReadyBesideAReplacementThatCannotCommit) {
  SetMinimumSeverity(Severity::kError);
  MaintainedCollection collection(
      {.node_count = 5, .controller = {.repair_delay = 3s}});
  SimulatedNodes& nodes = collection.GetNodes();
  const std::vector<NodeId> replica_ids =
      collection.GetCollection().GetLog().GetStatus().replica_node_ids;
  std::vector<size_t> healthy_nodes;
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
    const bool is_failing = nodes.GetNodeId(node) == replica_ids[1] ||
                            nodes.GetNodeId(node) == replica_ids[2];
    nodes.GetFileSystem(node).SetSyncFailing(is_failing);
    if (!is_failing) healthy_nodes.push_back(node);
  }
  nodes.RunFor(30s);
  for (const size_t node : healthy_nodes) {
    EXPECT_OK(nodes.GetService(node).CheckReadiness());
  }
}

}  // namespace
}  // namespace sivf
