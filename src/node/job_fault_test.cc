// Jobs and copies survive the faults of one worker, one link or one disk.

#include <string>
#include <vector>

#include "absl/strings/match.h"
#include "base/logging.h"
#include "controller/policy/placement.h"
#include "controller/policy/training_policy.h"
#include "metadata/import_parts.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

using absl::StatusCode;

constexpr const char* kName = MaintainedCollection::kName;
constexpr size_t kNodeCount = 3;
constexpr size_t kPartCount = 24;
constexpr size_t kPartRowCount = 250;

// The parameter is the seed.
class SingleFaultTest : public testing::TestWithParam<uint64_t> {
 protected:
  SingleFaultTest() { SetMinimumSeverity(Severity::kError); }

  // Starts an import of new rows into shards, with a distributed training if it
  // is the first.
  absl::StatusOr<std::string> StartImport() {
    std::vector<RowBatch> parts;
    for (size_t i = 0; i < kPartCount; ++i) {
      parts.push_back(collection_.GenerateRows(next_id_, kPartRowCount));
      next_id_ += kPartRowCount;
    }
    return collection_.StartImport(parts);
  }

  void RequireAllWorkers() {
    ASSERT_OK(
        collection_.Call(&Service::UpdateCollection, kName,
                         SettingsUpdate{.replication_factor = kNodeCount}));
  }

  bool WaitForProgress(const std::string& text) {
    return collection_.WaitForManifest(
        [&](const proto::Manifest& manifest) {
          const proto::Job* job = FindNextJob(manifest);
          return job != nullptr && absl::StrContains(job->progress(), text);
        },
        5min);
  }

  // Returns the paths of the worker's files whose names end in `suffix`.
  std::vector<std::string> ListWorkerFiles(std::string_view suffix) {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] :
         nodes_.GetFileSystem(worker_).SaveImage()) {
      if (path.ends_with(suffix)) paths.push_back(path);
    }
    return paths;
  }

  NodeIds GetLastPartHolders() {
    nodes_.RunFor(1s);
    return GetPartHolders(collection_.GetManifest().jobs().rbegin()->parts(0));
  }

  MaintainedCollection collection_{
      {.seed = GetParam(),
       .node_count = kNodeCount,
       .auto_compaction = true,
       .controller = {.repair_delay = 100s},
       .worker = {.max_training_sample_bytes = 4096}}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t controller_ = collection_.FindController().value();
  const size_t client_ = collection_.GetClientIndex();
  const size_t worker_ = (controller_ + 2) % kNodeCount;
  RowId next_id_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SingleFaultTest,
                         testing::Range<uint64_t>(1, 3));

TEST_P(SingleFaultTest, RefusesAPartThatOnlyOneWorkerCanStore) {
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.Call(&Service::StartImport, kName));
  // These disks keep room for the log, but not for the part.
  for (const size_t node : {controller_, worker_}) {
    nodes_.GetFileSystem(node).SetCapacity(1 << 20);
  }
  EXPECT_THAT(collection_.Call(&Service::AddImportPart,
                               ImportPart{job_id, 0, false,
                                          collection_.GenerateRows(0, 40'000)}),
              IsError(StatusCode::kResourceExhausted, "disk space"));
}

TEST_P(SingleFaultTest, NodeWithAFullDiskStoresPartsOnTwoOthers) {
  nodes_.GetFileSystem(worker_).SetCapacity(1 << 20);
  ASSERT_OK(
      collection_.UploadParts(worker_, {collection_.GenerateRows(0, 40'000)}));
  EXPECT_THAT(GetLastPartHolders(),
              testing::UnorderedElementsAre(nodes_.GetNodeId(controller_),
                                            nodes_.GetNodeId(client_)));
}

TEST_P(SingleFaultTest, CopiesAPartThroughARelay) {
  nodes_.GetFileSystem(controller_).SetCapacity(1 << 20);
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.Call(&Service::StartImport, kName));
  nodes_.CutLink(client_, worker_);
  const ImportPart part{job_id, 0, false, collection_.GenerateRows(0, 40'000)};
  // The first calls of each node reveal the cut.
  absl::Status status = absl::UnavailableError("not uploaded");
  for (int attempt = 0; attempt < 3 && !status.ok(); ++attempt) {
    status = collection_.Call(&Service::AddImportPart, part);
  }
  ASSERT_OK(status);
  EXPECT_THAT(GetLastPartHolders(), testing::SizeIs(2));
}

TEST_P(SingleFaultTest, ImportsAndRetrainsOnAllWorkersWithoutALinkToOne) {
  RequireAllWorkers();
  nodes_.CutLink(controller_, worker_);
  nodes_.RunFor(10s);
  ASSERT_OK(collection_.WaitForJob(StartImport()));
  EXPECT_FALSE(collection_.GetManifest().shard_map().boundaries().empty());
  ASSERT_OK(collection_.WaitForJob(
      collection_.Call(&Service::StartTraining, kName, 0)));
  collection_.VerifyRows();
}

TEST_P(SingleFaultTest, SeparateOutagesDoNotAddUpToTheRetryTimeout) {
  RequireAllWorkers();
  nodes_.GetExecutorDelays().background = {600ms, 700ms};
  const auto job_id = StartImport();
  for (int outage = 0; outage < 2; ++outage) {
    ASSERT_TRUE(WaitForProgress("ordering them"));
    nodes_.CrashNode(worker_, SimulatedCluster::CrashMode::kProcessKill);
    nodes_.RunFor(90s);
    nodes_.StartNode(worker_);
    ASSERT_TRUE(WaitForProgress("round"));
  }
  nodes_.GetExecutorDelays().background = {};
  ASSERT_OK(collection_.WaitForJob(job_id));
  collection_.VerifyRows();
}

TEST_P(SingleFaultTest, ImportsAlthoughOneWorkerCanReadNoRun) {
  ASSERT_OK(collection_.WaitForJob(StartImport()));
  nodes_.RunFor(20s);
  nodes_.GetExecutorDelays().background = {100ms, 200ms};
  const auto job_id = StartImport();
  size_t unreadable_count = 0;
  const MonotonicTime deadline = nodes_.GetTime() + 1min;
  do {
    nodes_.RunFor(20ms);
    for (const std::string& path : ListWorkerFiles(".run")) {
      ASSERT_OK(nodes_.GetFileSystem(worker_).SetFileUnreadable(path, true));
      ++unreadable_count;
    }
    ASSERT_LT(nodes_.GetTime(), deadline);
  } while (!collection_.GetManifest().jobs().rbegin()->is_published());
  EXPECT_GT(unreadable_count, 0);
  nodes_.GetExecutorDelays().background = {};
  ASSERT_OK(collection_.WaitForJob(job_id));
  collection_.VerifyRows();
}

TEST_P(SingleFaultTest, ReplacesACopyThatItsHolderCannotRewrite) {
  ASSERT_OK(collection_.WaitForJob(StartImport()));
  nodes_.RunFor(20s);
  const std::vector<std::string> paths = ListWorkerFiles(".segment");
  ASSERT_FALSE(paths.empty());
  const std::string name = Path(paths.front()).filename();
  nodes_.CrashNode(worker_);
  MemoryFileSystem& disk = nodes_.GetFileSystem(worker_);
  ASSERT_OK(disk.CorruptByte(paths.front(), 0));
  // As with a corrupt directory entry, the replacement cannot be created.
  ASSERT_OK(disk.CreateDirectories(paths.front() + ".tmp"));
  disk.SetRemovalFailing(true);
  nodes_.StartNode(worker_);
  const auto has_two_intact_copies = [&] {
    return ReadWorkerFiles(nodes_, controller_).contains(name) &&
           ReadWorkerFiles(nodes_, client_).contains(name);
  };
  const auto count_under_replicated_segments = [&] {
    const auto cluster = nodes_.GetService(client_).DescribeCluster();
    return cluster->collections.front().under_replicated_segment_count;
  };

  nodes_.RunFor(90s);
  EXPECT_FALSE(has_two_intact_copies());
  EXPECT_EQ(count_under_replicated_segments(), 1);
  nodes_.RunFor(30s);
  EXPECT_TRUE(has_two_intact_copies());
  EXPECT_EQ(count_under_replicated_segments(), 0);
  collection_.VerifyRows();
}

TEST(AbsentWorkerTest, UpsertsContinueBeyondTheLimitOfTheTail) {
  constexpr size_t kBatchRowCount = 200;
  MaintainedCollection::Options options{.node_count = kNodeCount,
                                        .auto_compaction = true};
  // About 30 batches, far below the nodes' memory budget.
  options.controller.state_limits.set_max_tail_bytes(600'000);
  MaintainedCollection collection(options);
  SimulatedNodes& nodes = collection.GetNodes();
  ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                            SettingsUpdate{.replication_factor = kNodeCount}));
  collection.UpsertRows(0, kBatchRowCount);
  ASSERT_OK(collection.Compact());
  nodes.CrashNode((collection.GetClientIndex() + 1) % kNodeCount);
  nodes.RunFor(15s);
  for (size_t batch = 1; batch < 60 && !HasFailure(); ++batch) {
    collection.UpsertRows(batch * kBatchRowCount, kBatchRowCount);
    nodes.RunFor(5s);
  }
  collection.VerifyRows();
}

TEST(AbsentWorkerTest, DeletesContinueWithFewerWorkersThanReplicationFactor) {
  constexpr size_t kRowCount = 6000;
  constexpr size_t kDeletedRowCount = 100;  // Per request.
  MaintainedCollection::Options options{.node_count = kNodeCount};
  options.controller.state_limits.set_max_change_count(1000);
  MaintainedCollection collection(options);
  SimulatedNodes& nodes = collection.GetNodes();
  ASSERT_OK(collection.Call(&Service::UpdateCollection, kName,
                            SettingsUpdate{.replication_factor = kNodeCount}));
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, kRowCount)})));
  const size_t worker = (collection.GetClientIndex() + 1) % kNodeCount;
  nodes.CrashNode(worker);
  nodes.RunFor(15s);
  for (RowId id = 0; id < kRowCount; id += 2 * kDeletedRowCount) {
    collection.DeleteRows(id, kDeletedRowCount);
    nodes.RunFor(2s);
  }
  nodes.StartNode(worker);
  nodes.RunFor(30s);
  for (const proto::SegmentInfo& segment :
       collection.GetManifest().segments()) {
    EXPECT_EQ(segment.node_ids_size(), kNodeCount);
  }
  collection.VerifyRows();
}

}  // namespace
}  // namespace sivf
