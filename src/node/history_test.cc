// The rank of imports and the bound on the change history, on whole nodes in a
// simulation with scaled-down limits.

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "cluster/cluster_keys.h"
#include "metadata/manifest.h"
#include "metadata/state_limits.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

constexpr const char* kName = MaintainedCollection::kName;
constexpr uint64_t kMaxChangeCount = 800;

MaintainedCollection::Options MakeOptions(uint64_t seed = 1) {
  MaintainedCollection::Options options{.seed = seed};
  options.controller.state_limits.set_max_change_count(kMaxChangeCount);
  return options;
}

// Creates an import and uploads `rows`, which are expected from now on. Since
// the expected rows are overwritten in call order, they model the ranks.
std::string UploadImport(MaintainedCollection& collection,
                         const RowBatch& rows) {
  collection.ExpectRows(rows);
  return collection.UploadParts(collection.GetClientIndex(), {rows}).value();
}

absl::Status PublishImport(MaintainedCollection& collection,
                           const std::string& job_id) {
  SIVF_RETURN_IF_ERROR(collection.Call(&Service::CommitImport, job_id,
                                       ImportOptions{.part_count = 1}));
  return collection.WaitForJob(job_id);
}

// Deletes 20 IDs that no test stores.
absl::Status DeleteAbsentRows(MaintainedCollection& collection) {
  std::vector<RowId> ids(20);
  std::iota(ids.begin(), ids.end(), 1'000'000);
  return collection.Call(&Service::DeleteRows, kName, ids, std::nullopt)
      .status();
}

// Writes `change_count` changes at a rate that maintenance keeps up with.
void WriteSlowly(MaintainedCollection& collection, size_t change_count) {
  for (size_t count = 0; count < change_count; count += 20) {
    ASSERT_OK(DeleteAbsentRows(collection));
    collection.GetNodes().RunFor(200ms);
  }
}

void FillHistory(MaintainedCollection& collection) {
  for (size_t count = 0; count < 2 * kMaxChangeCount; count += 20) {
    const absl::Status status = DeleteAbsentRows(collection);
    if (status.ok()) continue;
    ASSERT_THAT(status,
                IsError(absl::StatusCode::kResourceExhausted, "history"));
    return;
  }
  FAIL() << "no write was refused";
}

size_t CountRecordFiles(SimulatedNodes& nodes, size_t node_index) {
  return std::ranges::count_if(
      ReadWorkerFiles(nodes, node_index),
      [](const auto& entry) { return entry.first.ends_with(".record"); });
}

size_t CountRecordFiles(SimulatedNodes& nodes) {
  size_t count = 0;
  for (size_t i = 0; i < nodes.GetNodeCount(); ++i) {
    count += CountRecordFiles(nodes, i);
  }
  return count;
}

TEST(ImportRankTest, WritesAfterTheCreationWinEvenOfAbsentIds) {
  MaintainedCollection collection({});
  const std::string job_id =
      UploadImport(collection, collection.GenerateRows(0, 2500));
  collection.DeleteRows(100, 50);
  collection.UpsertRows(140, 50);
  collection.DeleteRows(1500, 1000);
  ASSERT_OK(PublishImport(collection, job_id));
  collection.VerifyRows();
}

TEST(ImportRankTest, LaterImportWinsWhicheverIsPublishedFirst) {
  std::vector<size_t> order = {0, 1, 2};
  do {
    MaintainedCollection collection({});
    collection.UpsertRows(0, 600);
    std::vector<std::string> job_ids;
    for (const RowId first_id : {0, 100, 200}) {
      job_ids.push_back(
          UploadImport(collection, collection.GenerateRows(first_id, 300)));
      collection.DeleteRows(first_id + 95, 10);
      collection.UpsertRows(first_id + 195, 10);
    }
    for (const size_t index : order) {
      ASSERT_OK(PublishImport(collection, job_ids[index]));
    }
    collection.VerifyRows();
  } while (std::ranges::next_permutation(order).found);
}

class RandomImportRankTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomImportRankTest,
                         testing::Range<uint64_t>(1, 7));

TEST_P(RandomImportRankTest, RanksSurviveSpillsMaintenanceAndFailovers) {
  MaintainedCollection collection(MakeOptions(GetParam()));
  SimulatedNodes& nodes = collection.GetNodes();
  std::mt19937_64 random(GetParam());
  const auto write_rows = [&] {
    collection.UpsertRows(random() % 2000, 15);
    collection.DeleteRows(random() % 2000, 15);
  };
  collection.UpsertRows(0, 1500);
  std::vector<std::string> job_ids;
  for (int round = 0; round < 4; ++round) {
    job_ids.push_back(UploadImport(
        collection, collection.GenerateRows(random() % 800, 1200)));
    for (int step = 0; step < 12; ++step) {
      write_rows();
      nodes.RunFor(300ms);
    }
    ASSERT_OK(round == 2 ? collection.WaitForJob(collection.Call(
                               &Service::StartTraining, kName, 0))
                         : collection.Compact(/*is_full=*/round == 1));
    // The client's node holds the parts.
    const size_t controller = *collection.FindController();
    if (controller == collection.GetClientIndex()) continue;
    nodes.CrashNode(controller);
    nodes.RunFor(15s);
    nodes.StartNode(controller);
    ASSERT_TRUE(nodes.WaitUntilReady());
  }
  ASSERT_GT(CountRecordFiles(nodes), 0);

  std::ranges::shuffle(job_ids, random);
  for (const std::string& job_id : job_ids) {
    ASSERT_OK(collection.Call(&Service::CommitImport, job_id,
                              ImportOptions{.part_count = 1}));
    for (int step = 0; step < 8; ++step) {
      write_rows();
      nodes.RunFor(random() % 40 * 1ms);
    }
    ASSERT_OK(collection.WaitForJob(job_id));
    nodes.RunFor(1s);
  }
  collection.VerifyRows();
  EXPECT_TRUE(
      nodes.RunUntil([&] { return CountRecordFiles(nodes) == 0; }, 20s));
}

TEST(ImportRankTest, RecordIsRestoredAfterTheLossOfADisk) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  const std::string job_id =
      UploadImport(collection, collection.GenerateRows(0, 500));
  collection.DeleteRows(100, 100);
  ASSERT_TRUE(nodes.RunUntil(
      [&] {
        return CountRetainedChanges(
                   collection.GetCollection().GetLatestSnapshot()) == 0;
      },
      10s));
  size_t holder = 0;
  while (holder == collection.GetClientIndex() ||
         CountRecordFiles(nodes, holder) == 0) {
    ++holder;
  }
  nodes.CrashNode(holder);
  nodes.GetFileSystem(holder).Wipe();
  nodes.StartNode(holder);
  ASSERT_TRUE(nodes.WaitUntilReady());
  nodes.RunFor(10s);
  EXPECT_EQ(CountRecordFiles(nodes, holder), 1);

  ASSERT_OK(PublishImport(collection, job_id));
  collection.VerifyRows();
}

TEST(ImportRankTest, AbandonedUploadFailsNoWriteAndFailsAtTheFileLimit) {
  MaintainedCollection::Options options = MakeOptions();
  options.controller.state_limits.set_max_record_file_count(40);
  MaintainedCollection collection(options);
  collection.UpsertRows(0, 100);
  ASSERT_OK(collection.Compact());
  const auto job_id = collection.UploadParts(collection.GetClientIndex(),
                                             {collection.GenerateRows(0, 10)});
  WriteSlowly(collection, 2 * kMaxChangeCount);
  EXPECT_EQ(collection.Call(&Service::DescribeJob, *job_id, 0s)->state,
            "uploading");
  EXPECT_LT(
      CountRetainedChanges(collection.GetCollection().GetLatestSnapshot()),
      kMaxChangeCount / 2);

  WriteSlowly(collection, 3 * kMaxChangeCount);
  EXPECT_THAT(collection.WaitForJob(job_id),
              IsError(absl::StatusCode::kResourceExhausted, "at most 40"));
  collection.VerifyRows();
}

TEST(ImportRankTest, RenewalPostponesTheExpiryButSpillsDoNot) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  const auto job_id = collection.Call(&Service::StartImport, kName);
  nodes.RunFor(2min);
  ASSERT_OK(collection.Call(&Service::RenewJob, *job_id));
  const MonotonicTime renewal_time = nodes.GetTime();
  nodes.RunFor(55min);
  WriteSlowly(collection, kMaxChangeCount);
  EXPECT_THAT(collection.WaitForJob(job_id),
              IsError(absl::StatusCode::kDeadlineExceeded, "for 3600 s"));
  EXPECT_EQ((nodes.GetTime() - renewal_time + 1s) / 1min, 60);
}

TEST(StateLimitsTest, ApplyWhileANodeOfAnEarlierReleaseIsDown) {
  SimulatedNodes nodes(/*seed=*/1, 3);
  proto::NodeRegistration registration;
  registration.set_node_id("outdated");
  const NodeContext& context = nodes.GetContext(0);
  ASSERT_OK(nodes.RunTask(
      0, context.store.CompareAndSwap(
             MakeClusterKey(KeyKind::kMember, registration.node_id()),
             /*expected_revision=*/0, registration.SerializeAsString(),
             /*lease_id=*/0, context.loop.GetTime() + 1s)));
  ASSERT_TRUE(nodes.WaitUntilReady());
  proto::CollectionSettings settings;
  settings.set_dimension(2);
  ASSERT_OK(nodes.Call(0, &Service::CreateCollection, kName, settings));
  const auto& collections = nodes.GetNode(0).GetRegistry().GetCollections();
  EXPECT_TRUE(nodes.RunUntil(
      [&] {
        return collections.begin()
            ->second->GetLatestSnapshot()
            .manifest->has_limits();
      },
      10s));
  EXPECT_OK(nodes.Call(0, &Service::StartImport, kName));
}

TEST(ImportRankTest, FailsWithoutPublishingIfEveryCopyOfItsRecordIsLost) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  const auto job_id = collection.UploadParts(collection.GetClientIndex(),
                                             {collection.GenerateRows(0, 500)});
  collection.DeleteRows(100, 100);
  ASSERT_TRUE(
      nodes.RunUntil([&] { return CountRecordFiles(nodes) == 2; }, 10s));
  nodes.RunFor(1s);
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
    for (const auto& [path, bytes] : nodes.GetFileSystem(node).SaveImage()) {
      if (!std::string(path).ends_with(".record")) continue;
      ASSERT_OK(nodes.GetFileSystem(node).RemovePath(path));
    }
  }
  EXPECT_THAT(PublishImport(collection, *job_id).message(),
              testing::HasSubstr(".record"));
  collection.VerifyRows();
}

// Uploads an import whose record gets one file. Returns the job's ID, and the
// index of a holder of that file other than the client.
std::pair<std::string, size_t> UploadImportWithRecordFile(
    MaintainedCollection& collection) {
  SimulatedNodes& nodes = collection.GetNodes();
  const std::string job_id =
      UploadImport(collection, collection.GenerateRows(0, 500));
  collection.DeleteRows(100, 100);
  nodes.RunFor(5s);
  size_t holder = 0;
  while (holder == collection.GetClientIndex() ||
         CountRecordFiles(nodes, holder) == 0) {
    SIVF_CHECK(++holder < nodes.GetNodeCount());
  }
  return {job_id, holder};
}

TEST(ImportRankTest, WipedNodeIsNotReadyWithoutItsRecordFile) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t holder = UploadImportWithRecordFile(collection).second;
  nodes.CrashNode(holder);
  nodes.GetFileSystem(holder).Wipe();
  std::map<size_t, MemoryFileSystem::Image> disks;
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
    disks[node] = nodes.GetFileSystem(node).SaveImage();
    for (const auto& [path, bytes] : disks[node]) {
      if (!path.ends_with(".record")) continue;
      ASSERT_OK(nodes.GetFileSystem(node).CorruptByte(path, 0));
    }
  }
  nodes.StartNode(holder);
  nodes.RunFor(10s);
  EXPECT_THAT(nodes.GetService(holder).CheckReadiness(),
              IsError(absl::StatusCode::kUnavailable, ".record"));

  for (const auto& [node, disk] : disks) {
    if (CountRecordFiles(nodes, node) == 0) continue;
    nodes.CrashNode(node);
    nodes.GetFileSystem(node).RestoreImage(disk);
    nodes.StartNode(node);
  }
  ASSERT_TRUE(nodes.WaitUntilReady());
  EXPECT_EQ(CountRecordFiles(nodes, holder), 1);
}

TEST(ImportRankTest, ForcedRecoveryDiscardsTheLostRecordFilesOfARestore) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  const auto start_restore = [&] {
    return collection.Call(&Service::StartConditionalImport, kName,
                           ImportConditions{.restore_token = "backup"});
  };
  const auto count_lost_files = [&] {
    const auto recoveries = collection.Call(&Service::RecoverCluster, false);
    EXPECT_OK(recoveries.value().front().error);
    return recoveries.value().front().lost_record_file_count;
  };
  const auto first_job_id = start_restore();
  collection.UpsertRows(0, 100);
  nodes.RunFor(5s);
  EXPECT_EQ(count_lost_files(), 0);
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
    for (const auto& [path, bytes] : nodes.GetFileSystem(node).SaveImage()) {
      if (!std::string(path).ends_with(".record")) continue;
      ASSERT_OK(nodes.GetFileSystem(node).RemovePath(path));
    }
  }

  EXPECT_EQ(count_lost_files(), 1);
  EXPECT_TRUE(absl::IsDataLoss(collection.WaitForJob(first_job_id)));
  EXPECT_EQ(count_lost_files(), 1);

  // The backup replaces the unrecorded rows, and leaves no duplicate.
  const RowBatch rows = collection.GenerateRows(50, 100);
  collection.ExpectRows(rows);
  collection.DeleteRows(120, 5);
  ASSERT_OK_AND_ASSIGN(const std::string job_id, start_restore());
  ASSERT_OK(collection.Call(&Service::AddImportPart,
                            ImportPart{job_id, 0, false, rows}));
  ASSERT_OK(PublishImport(collection, job_id));
  collection.VerifyRows();
}

TEST(ImportRankTest, RecordFileMovesAwayFromALostNode) {
  MaintainedCollection::Options options = MakeOptions();
  options.controller.repair_delay = 5s;
  MaintainedCollection collection(options);
  SimulatedNodes& nodes = collection.GetNodes();
  const auto [job_id, holder] = UploadImportWithRecordFile(collection);
  nodes.CrashNode(holder);
  nodes.GetFileSystem(holder).Wipe();
  ASSERT_TRUE(collection.WaitForManifest(
      [&, node_id = nodes.GetNodeId(holder)](const proto::Manifest& manifest) {
        return !HoldsRecordFile(manifest, node_id);
      },
      30s));
  EXPECT_EQ(CountRecordFiles(nodes), 2);
  ASSERT_OK(PublishImport(collection, job_id));
  collection.VerifyRows();
}

TEST(ImportRankTest, FormerHolderRemovesItsRecordFileBesideOtherTransactions) {
  MaintainedCollection::Options options = MakeOptions();
  options.controller.repair_delay = 5s;
  MaintainedCollection collection(options);
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t holder = UploadImportWithRecordFile(collection).second;
  nodes.CrashNode(holder);
  ASSERT_TRUE(collection.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        return !HoldsRecordFile(manifest, nodes.GetNodeId(holder));
      },
      30s));
  nodes.StartNode(holder);
  for (RowId id = 1000; id < 1015; ++id) {
    collection.UpsertRows(id, 1);
    ASSERT_OK(collection.Compact());
    nodes.RunFor(1s);
  }
  EXPECT_EQ(CountRecordFiles(nodes, holder), 0);
}

TEST(HistoryLimitTest, FoldsAroundADeadHolderLongBeforeItsRepair) {
  MaintainedCollection::Options options = MakeOptions();
  options.controller.repair_delay = 24h;
  MaintainedCollection collection(options);
  collection.UpsertRows(0, 4000);
  ASSERT_OK(collection.Compact());
  collection.GetNodes().CrashNode((collection.GetClientIndex() + 1) % 4);
  collection.GetNodes().RunFor(15s);
  for (RowId id = 0; id < 4000; id += 40) {
    collection.DeleteRows(id, 20);
    collection.GetNodes().RunFor(200ms);
  }
  collection.VerifyRows();
}

TEST(HistoryLimitTest, RefusesWritesWhileFoldsStallAndThenResumes) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  collection.UpsertRows(0, 500);
  ASSERT_OK(collection.Compact());
  const DurationRange delay = nodes.GetExecutorDelays().background;
  nodes.GetExecutorDelays().background = {30s, 30s};
  FillHistory(collection);
  EXPECT_EQ(
      CountRetainedChanges(collection.GetCollection().GetLatestSnapshot()),
      kMaxChangeCount);

  nodes.GetExecutorDelays().background = delay;
  nodes.RunFor(1min);
  collection.DeleteRows(0, 100);
  collection.VerifyRows();
}

TEST(HistoryLimitTest, RepeatsAStepThatLocksSegmentsUntilTheHistoryIsFull) {
  MaintainedCollection collection(MakeOptions());
  SimulatedNodes& nodes = collection.GetNodes();
  collection.UpsertRows(0, 3000);
  ASSERT_OK(collection.Compact());
  const DurationRange delay = nodes.GetExecutorDelays().background;
  nodes.GetExecutorDelays().background = {20s, 20s};
  const auto job_id = collection.Call(&Service::StartTraining, kName, 0);
  ASSERT_TRUE(collection.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return manifest.jobs().rbegin()->progress().starts_with("building");
      },
      10min));
  const LogIndex step_id =
      collection.GetManifest().transactions(0).transaction_id();
  const std::string old_fingerprint =
      collection.GetManifest().current_fingerprint();
  FillHistory(collection);

  ASSERT_TRUE(collection.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        return FindTransaction(manifest, step_id) == nullptr;
      },
      15s));
  EXPECT_EQ(collection.GetManifest().current_fingerprint(), old_fingerprint);
  nodes.GetExecutorDelays().background = delay;
  nodes.RunFor(30s);
  collection.DeleteRows(0, 100);
  EXPECT_OK(collection.WaitForJob(job_id));
  EXPECT_NE(collection.GetManifest().current_fingerprint(), old_fingerprint);
  collection.VerifyRows();
}

}  // namespace
}  // namespace sivf
