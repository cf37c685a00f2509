// What a node reports to a load balancer and to an operator who restarts nodes.

#include <algorithm>
#include <string>
#include <vector>

#include "base/logging.h"
#include "metadata/worker_methods.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

using absl::StatusCode;

// Returns how the readiness of `node_index` refers to the collection `name`.
std::string FormatCollectionId(SimulatedNodes& nodes, size_t node_index,
                               const std::string& name) {
  for (const auto& [id, collection] :
       nodes.GetNode(node_index).GetRegistry().GetCollections()) {
    if (collection->GetName() != name) continue;
    return absl::StrFormat("collection %016x", id);
  }
  return "an unknown collection";
}

class ReadinessTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 4;

  ReadinessTest() {
    SetMinimumSeverity(Severity::kError);
    collection_.UpsertRows(0, 100);
    nodes_.RunFor(1s);
  }

  // Returns the nodes of the log's replicas, the leader first.
  std::vector<size_t> GetReplicaIndexes() {
    std::vector<size_t> indexes;
    for (const NodeId& node_id :
         collection_.GetCollection().GetLog().GetStatus().replica_node_ids) {
      indexes.push_back(std::stoul(node_id.substr(1)));
    }
    return indexes;
  }

  void ImportRowsThrough(size_t node_index) {
    const RowBatch rows = collection_.GenerateRows(100, 100);
    ASSERT_OK_AND_ASSIGN(const std::string job_id,
                         collection_.UploadParts(node_index, {rows}));
    ASSERT_OK(collection_.Call(&Service::CommitImport, job_id,
                               ImportOptions{1, false}));
    ASSERT_OK(collection_.WaitForJob(job_id));
    collection_.ExpectRows(rows);
    collection_.VerifyRows();
  }

  MaintainedCollection collection_{{GetParam(), kNodeCount}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
};

TEST_P(ReadinessTest, IdleReplicaWhoseSyncsFailIsUnreadyAndThenReplaced) {
  const size_t failed = GetReplicaIndexes()[1];
  nodes_.GetFileSystem(failed).SetSyncFailing(true);
  nodes_.RunFor(6s);
  EXPECT_FALSE(nodes_.GetService(failed).CheckReadiness().ok());
  nodes_.RunFor(2min);
  EXPECT_THAT(GetReplicaIndexes(), testing::Not(testing::Contains(failed)));
  EXPECT_THAT(nodes_.GetService(failed).CheckReadiness(),
              IsError(StatusCode::kUnavailable, "the disk is stalled"));
}

TEST_P(ReadinessTest, ImportSucceedsThroughANodeWhoseDiskIsStalled) {
  const size_t failed = (collection_.GetClientIndex() + 1) % kNodeCount;
  nodes_.GetFileSystem(failed).SetSyncFailing(true);
  nodes_.RunFor(2min);
  ImportRowsThrough(failed);
}

TEST_P(ReadinessTest, ImportSucceedsThroughANodeWithoutALease) {
  const size_t failed = (collection_.GetClientIndex() + 1) % kNodeCount;
  nodes_.GetStore().SetReachable(nodes_.GetHostName(failed), false);
  nodes_.RunFor(2min);
  ImportRowsThrough(failed);
}

TEST_P(ReadinessTest, PartsAvoidADeadNodeDuringAnOutageOfTheStore) {
  const size_t client = collection_.GetClientIndex();
  const std::vector<size_t> replicas = GetReplicaIndexes();
  for (size_t i = 0; i < kNodeCount; ++i) {
    nodes_.GetStore().SetReachable(nodes_.GetHostName(i), false);
  }
  nodes_.CrashNode(replicas[replicas[1] == client ? 2 : 1]);
  nodes_.RunFor(10s);
  EXPECT_OK(collection_.UploadParts(
      client, std::vector(20, collection_.GenerateRows(100, 1))));
}

TEST_P(ReadinessTest, NewInstanceIsUnreadyUntilTheStoreNamesIt) {
  const std::vector<size_t> replicas = GetReplicaIndexes();
  nodes_.GetStore().SetReachable(nodes_.GetHostName(replicas[0]), false);
  nodes_.RestartNode(replicas[1]);
  nodes_.RunFor(20s);
  EXPECT_THAT(nodes_.GetService(replicas[1]).CheckReadiness(),
              IsError(StatusCode::kUnavailable, "recorded this process"));
  nodes_.HealPartitions();
  EXPECT_TRUE(nodes_.WaitUntilReady(10s));
}

TEST_P(ReadinessTest, NodesStayReadyButRefuseRestartsDuringACreation) {
  proto::CollectionSettings settings;
  settings.set_dimension(2);
  nodes_.GetExecutorDelays().disk = {50ms, 100ms};
  Spawn(nodes_.GetContext(0).loop,
        nodes_.GetService(0).CreateCollection("second", settings),
        [](const auto& description) { EXPECT_OK(description); });
  ASSERT_TRUE(nodes_.RunUntil(
      [&] {
        return nodes_.GetService(1).DescribeCluster()->collections.size() == 2;
      },
      5s));
  EXPECT_THAT(nodes_.Call(1, &Service::CheckRestartSafety),
              IsError(StatusCode::kUnavailable,
                      FormatCollectionId(nodes_, 1, "second")));
  absl::Status status;
  EXPECT_FALSE(nodes_.RunUntil(
      [&] {
        for (size_t i = 0; i < kNodeCount; ++i) {
          status.Update(nodes_.GetService(i).CheckReadiness());
        }
        return !status.ok();
      },
      15s))
      << status;
}

TEST_P(ReadinessTest, CutOffReplicaIsUnreadyOnceACreationIsAcknowledged) {
  SimulatedNodes nodes(GetParam(), 3);
  ASSERT_TRUE(nodes.WaitUntilReady());
  nodes.RunFor(1s);
  for (const size_t peer : {0, 1}) nodes.CutLink(2, peer);
  proto::CollectionSettings settings;
  settings.set_dimension(2);
  ASSERT_OK(nodes.Call(0, &Service::CreateCollection, "items", settings));
  EXPECT_THAT(
      nodes.GetService(2).CheckReadiness(),
      IsError(StatusCode::kUnavailable, FormatCollectionId(nodes, 2, "items")));
  for (const size_t peer : {0, 1}) {
    EXPECT_OK(nodes.GetService(peer).CheckReadiness());
  }
  nodes.HealPartitions();
  EXPECT_TRUE(nodes.WaitUntilReady());
}

TEST_P(ReadinessTest, NodesStayReadyDuringConcurrentCreationsOnSlowDisks) {
  constexpr size_t kCollectionCount = 30;
  SimulatedNodes nodes(GetParam(), 3);
  ASSERT_TRUE(nodes.WaitUntilReady());
  nodes.RunFor(1s);
  nodes.GetExecutorDelays().disk = {10ms, 1200ms};
  proto::CollectionSettings settings;
  settings.set_dimension(2);
  for (size_t i = 0; i < kCollectionCount; ++i) {
    Spawn(nodes.GetContext(i % 3).loop,
          nodes.GetService(i % 3).CreateCollection(
              absl::StrFormat("items%d", i), settings),
          [](const auto& /*description*/) {});
  }
  for (Duration elapsed = 0s; elapsed < 20s; elapsed += 50ms) {
    nodes.RunFor(50ms);
    for (size_t i = 0; i < 3; ++i) {
      ASSERT_OK(nodes.GetService(i).CheckReadiness()) << "node " << i;
    }
  }
  EXPECT_EQ(nodes.GetService(0).DescribeCluster()->collections.size(),
            kCollectionCount);
}

TEST_P(ReadinessTest, UnwritableReplicaIsUnreadyOnceACreationIsAcknowledged) {
  SimulatedNodes nodes(GetParam(), 3);
  ASSERT_TRUE(nodes.WaitUntilReady());
  nodes.RunFor(1s);
  nodes.GetFileSystem(2).SetSyncFailing(true);
  proto::CollectionSettings settings;
  settings.set_dimension(2);
  ASSERT_OK(nodes.Call(0, &Service::CreateCollection, "items", settings));
  EXPECT_FALSE(nodes.GetService(2).CheckReadiness().ok());
}

TEST_P(ReadinessTest, NewLogSurvivesALostDiskIfAReplicaMissedTheCreation) {
  for (const bool is_paused : {false, true}) {
    SimulatedNodes nodes(GetParam(), 3);
    ASSERT_TRUE(nodes.WaitUntilReady());
    nodes.RunFor(1s);
    is_paused ? nodes.PauseNode(2) : nodes.CrashNode(2);
    proto::CollectionSettings settings;
    settings.set_dimension(2);
    ASSERT_OK(nodes.Call(0, &Service::CreateCollection, "items", settings));
    RowBatch rows;
    rows.dimension = 2;
    rows.ids = {7};
    rows.values = {1, 2};
    ASSERT_OK(nodes.UpsertRows(0, "items", rows));
    ASSERT_OK_AND_ASSIGN(CollectionDescription description,
                         nodes.Call(0, &Service::DescribeCollection, "items"));
    const size_t leader = std::stoul(description.log_node_ids[0].substr(1));

    nodes.CrashNode(leader);
    nodes.GetFileSystem(leader).Wipe();
    nodes.StartNode(leader);
    nodes.RestartNode(2);
    ASSERT_TRUE(nodes.WaitUntilReady(30s)) << "is_paused=" << is_paused;
    ASSERT_OK_AND_ASSIGN(description,
                         nodes.Call(2, &Service::DescribeCollection, "items"));
    EXPECT_EQ(description.row_count, 1);
  }
}

TEST_P(ReadinessTest, RestartedNodeIsUnreadyWhilePeersHaveAStaleAddress) {
  const std::vector<size_t> replicas = GetReplicaIndexes();
  size_t restarted = 0;
  while (std::ranges::count(replicas, restarted) > 0) ++restarted;
  const NodeId node_id = nodes_.GetNodeId(restarted);
  const auto set_address = [&](size_t machine_index) {
    for (const size_t peer : replicas) {
      nodes_.GetContext(peer).transport.SetAddress(
          node_id, nodes_.GetAddress(machine_index));
    }
  };
  const size_t stopped_machine = nodes_.AddMachine(node_id);
  nodes_.RestartNode(restarted);
  EXPECT_FALSE(nodes_.RunUntil(
      [&] {
        set_address(stopped_machine);
        return nodes_.GetService(restarted).CheckReadiness().ok();
      },
      20s));
  EXPECT_THAT(nodes_.GetService(restarted).CheckReadiness(),
              IsError(StatusCode::kUnavailable, "its advertised address"));
  set_address(restarted);
  EXPECT_TRUE(nodes_.WaitUntilReady(10s));
}

TEST_P(ReadinessTest, CutOffNodeWithoutAReplicaRefusesRestarts) {
  const std::vector<size_t> replicas = GetReplicaIndexes();
  size_t worker = 0;
  while (std::ranges::count(replicas, worker) > 0) ++worker;
  EXPECT_OK(nodes_.Call(worker, &Service::CheckRestartSafety));
  for (const size_t peer : replicas) nodes_.CutLink(worker, peer);
  EXPECT_THAT(nodes_.Call(worker, &Service::CheckRestartSafety),
              IsError(StatusCode::kUnavailable, "cannot read its log"));
  for (const size_t peer : replicas) {
    EXPECT_OK(nodes_.GetService(peer).CheckReadiness());
  }
  nodes_.HealPartitions();
  nodes_.RunFor(10s);
  EXPECT_OK(nodes_.Call(worker, &Service::CheckRestartSafety));
}

TEST_P(ReadinessTest, ConcurrentRestartChecksSucceedAndShareReads) {
  constexpr size_t kCallCount = 100;
  const uint64_t initial_count = nodes_.GetStore().GetRequestCount();
  std::vector<Task<absl::Status>> calls;
  calls.reserve(kCallCount);
  for (size_t i = 0; i < kCallCount; ++i) {
    calls.push_back(nodes_.GetService(0).CheckRestartSafety());
  }
  EXPECT_THAT(nodes_.RunTask(
                  0, WaitForAll(nodes_.GetContext(0).loop, std::move(calls))),
              testing::Each(absl::OkStatus()));
  EXPECT_LT(nodes_.GetStore().GetRequestCount() - initial_count, 16);
}

TEST_P(ReadinessTest, DiskIsStalledOnceAllItsSyncsHaveBeenSlowForLong) {
  const auto is_stalled = [&] {
    const NodeContext& context = nodes_.GetContext(0);
    return nodes_
        .RunTask(0, context.GetRpc().Call(nodes_.GetNodeId(1), kPing, {},
                                          context.loop.GetTime() + 1s))
        .value()
        .is_disk_stalled();
  };
  nodes_.GetExecutorDelays().disk = {3500ms, 3900ms};
  nodes_.RunFor(10s);
  EXPECT_FALSE(is_stalled());
  nodes_.RunFor(20s);
  EXPECT_TRUE(is_stalled());
  EXPECT_OK(nodes_.GetService(1).CheckReadiness());  // All disks are slow.
  nodes_.GetExecutorDelays().disk = {1ms, 1ms};
  nodes_.RunFor(10s);
  EXPECT_FALSE(is_stalled());
}

TEST_P(ReadinessTest, NodeIsUnreadyWhileItsDiskFailsOnlyReads) {
  MemoryFileSystem& disk = nodes_.GetFileSystem(1);
  const Path path = nodes_.GetContext(1).data_directory / "disk_probe";
  ASSERT_OK(disk.SetFileUnreadable(path, true));
  nodes_.RunFor(10s);
  EXPECT_THAT(nodes_.GetService(1).CheckReadiness(),
              IsError(absl::StatusCode::kUnavailable, "the disk is stalled"));
  ASSERT_OK(disk.SetFileUnreadable(path, false));
  nodes_.RunFor(10s);
  EXPECT_OK(nodes_.GetService(1).CheckReadiness());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadinessTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace sivf
