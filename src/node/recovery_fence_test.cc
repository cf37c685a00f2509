// Forced recoveries beside log replicas that are cut off but still run.

#include <gtest/gtest-spi.h>

#include "base/logging.h"
#include "cluster/cluster_keys.h"
#include "log/recovery_lease.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

using replication::RecoveryLease;
using testing::HasSubstr;

constexpr const char* kName = MaintainedCollection::kName;

// All five nodes are voters. Nodes 0 to 2 are the log's replicas.
class RecoveryFenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 5;

  RecoveryFenceTest() {
    SetMinimumSeverity(Severity::kFatal);
    collection_.UpsertRows(0, 10);
    nodes_.RunFor(2s);
    for (const NodeId& node_id :
         collection_.GetCollection().GetLog().GetStatus().replica_node_ids) {
      replicas_.push_back(std::stoul(node_id.substr(1)));
    }
  }

  // Cuts `node_indexes` off from the other nodes and from the store, and waits
  // until they are no longer live.
  void CutOff(const std::vector<size_t>& node_indexes) {
    nodes_.PartitionNodes(node_indexes);
    for (const size_t node : node_indexes) {
      nodes_.GetStore().SetReachable(nodes_.GetHostName(node), false);
    }
    nodes_.RunFor(4s);
  }

  absl::Status Recover(size_t node, bool are_nodes_stopped = false) {
    SIVF_ASSIGN_OR_RETURN(
        const auto recoveries,
        nodes_.Call(node, &Service::RecoverCluster, are_nodes_stopped));
    absl::Status status;
    for (const auto& recovery : recoveries) status.Update(recovery.error);
    return status;
  }

  absl::Status UpsertRow(size_t node) {
    return nodes_.UpsertRows(node, kName,
                             collection_.GenerateRows(next_row_id_++, 1));
  }

  absl::Status GetRow(size_t node) {
    return nodes_.Call(node, &Service::GetRows, kName, std::vector<RowId>{1})
        .status();
  }

  ReplicatedLog& GetLog(size_t node) {
    auto& registry = nodes_.GetNode(node).GetRegistry();
    return registry.GetCollections().begin()->second->GetLog();
  }

  void ExpectPairRefusesRequests() {
    for (int attempt = 0; attempt < 3; ++attempt) {
      nodes_.RunFor(3s);
      EXPECT_FALSE(GetRow(replicas_[1]).ok());
      EXPECT_FALSE(UpsertRow(replicas_[0]).ok());
    }
  }

  MaintainedCollection collection_{{GetParam(), kNodeCount}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  std::vector<size_t> replicas_;  // The leader first.
  RowId next_row_id_ = 100;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryFenceTest, testing::Values(1, 2, 3));

TEST_P(RecoveryFenceTest, MajorityFencesAPairThatIsCutOff) {
  CutOff({replicas_[0], replicas_[1]});
  ASSERT_OK(UpsertRow(replicas_[0]));
  ASSERT_OK(Recover(3));
  EXPECT_FALSE(GetRow(replicas_[1]).ok());
  EXPECT_FALSE(UpsertRow(replicas_[0]).ok());
  EXPECT_THAT(nodes_.GetService(replicas_[0]).CheckReadiness().ToString(),
              HasSubstr("majority of the voters"));

  collection_.SetClientIndex(4);
  collection_.DeleteRows(1, 1);
  nodes_.HealPartitions();
  ASSERT_TRUE(nodes_.WaitUntilReady());
  collection_.SetClientIndex(replicas_[0]);
  collection_.VerifyRows();
}

TEST_P(RecoveryFenceTest, MinorityNeedsConsentAndChangesNothingWithoutIt) {
  CutOff({replicas_[0], replicas_[1], 3});
  EXPECT_THAT(Recover(4).ToString(), HasSubstr("--nodes-are-stopped"));
  // The majority serves without the store.
  nodes_.RunFor(3 * RecoveryLease::kDuration);
  collection_.SetClientIndex(3);
  collection_.UpsertRows(10, 1);
  nodes_.HealPartitions();
  ASSERT_TRUE(nodes_.WaitUntilReady());
  collection_.SetClientIndex(4);
  collection_.VerifyRows();

  for (const size_t node : {replicas_[0], replicas_[1], size_t{3}}) {
    nodes_.CrashNode(node);
  }
  nodes_.RunFor(5s);
  ASSERT_OK(Recover(4, /*are_nodes_stopped=*/true));
  EXPECT_OK(UpsertRow(4));
}

TEST_P(RecoveryFenceTest, SuccessorOfACutOffVoterCompletesNoMajority) {
  const size_t successor = nodes_.AddMachine("n3");
  CutOff({replicas_[0], replicas_[1], 3});
  nodes_.StartNode(successor);
  nodes_.RunFor(15s);
  ASSERT_OK(UpsertRow(3));
  EXPECT_THAT(Recover(4).ToString(), HasSubstr("--nodes-are-stopped"));

  nodes_.RestartNode(successor);
  nodes_.RunFor(15s);
  EXPECT_THAT(Recover(4).ToString(), HasSubstr("--nodes-are-stopped"));
}

TEST_P(RecoveryFenceTest, ReplicasServeWithTheStoreAloneButNotWithoutIt) {
  for (const size_t node : {replicas_[2], size_t{3}, size_t{4}}) {
    nodes_.CrashNode(node);
  }
  nodes_.RunFor(3 * RecoveryLease::kDuration);
  EXPECT_OK(UpsertRow(replicas_[1]));
  nodes_.GetStore().SetAvailable(false);
  nodes_.RunFor(RecoveryLease::kDuration);
  EXPECT_FALSE(GetRow(replicas_[1]).ok());
  nodes_.GetStore().SetAvailable(true);
  EXPECT_OK(GetRow(replicas_[1]));
}

TEST_P(RecoveryFenceTest, RecoveredLogServesDuringAnOutageOfTheStore) {
  CutOff({replicas_[0], replicas_[1]});
  ASSERT_OK(Recover(3));
  nodes_.GetStore().SetAvailable(false);
  nodes_.RunFor(3 * RecoveryLease::kDuration);
  EXPECT_OK(UpsertRow(3));
  EXPECT_OK(GetRow(4));
}

TEST_P(RecoveryFenceTest, FenceOutlastsTheDropOfItsCollection) {
  CutOff({replicas_[0], replicas_[1]});
  ASSERT_OK(Recover(3));
  ASSERT_OK(nodes_.Call(3, &Service::DropCollection, kName));
  nodes_.RunFor(10s);
  // The pair reaches the voters, but its view still has the collection.
  ReplicatedLog& log = GetLog(replicas_[0]);
  const auto deadline = nodes_.GetContext(replicas_[0]).loop.GetTime() + 1min;
  nodes_.HealPartitions();
  EXPECT_FALSE(nodes_.RunTask(replicas_[0], log.GetReadIndex(deadline)).ok());
}

TEST_P(RecoveryFenceTest, EmptiedStoreRevivesNoRunningPair) {
  CutOff({replicas_[0], replicas_[1]});
  ASSERT_OK(Recover(3));
  collection_.SetClientIndex(3);
  collection_.DeleteRows(1, 1);
  const std::vector<size_t> others = {replicas_[2], 3, 4};
  for (const size_t node : others) nodes_.CrashNode(node);
  nodes_.GetStore().RestoreImage({});
  nodes_.HealPartitions();
  ExpectPairRefusesRequests();

  for (const size_t node : others) nodes_.StartNode(node);
  ASSERT_TRUE(nodes_.WaitUntilReady());
  collection_.SetClientIndex(replicas_[0]);
  collection_.VerifyRows();
}

TEST_P(RecoveryFenceTest, OneRestartedVoterFencesThePairOnAnOutdatedStore) {
  CutOff({replicas_[0], replicas_[1]});
  const auto image = nodes_.GetStore().GetImage();
  ASSERT_OK(Recover(3));
  for (size_t node = 0; node < kNodeCount; ++node) nodes_.CrashNode(node);
  // The first seed empties the store, and the others roll it back.
  nodes_.GetStore().RestoreImage(GetParam() == 1 ? decltype(image)() : image);
  nodes_.HealPartitions();
  nodes_.StartNode(4);
  nodes_.RunFor(1s);
  for (const size_t node : {replicas_[0], replicas_[1]}) nodes_.StartNode(node);
  ExpectPairRefusesRequests();
}

TEST_P(RecoveryFenceTest, ConsentRestartsALogWhoseNewHistoryIsLost) {
  CutOff({replicas_[0], replicas_[1]});
  ASSERT_OK(Recover(3));
  for (const size_t node : {replicas_[2], size_t{3}, size_t{4}}) {
    nodes_.CrashNode(node);
  }
  // Only the fence tells the pair of the recovery.
  auto image = nodes_.GetStore().GetImage();
  std::erase_if(image.entries, [](const auto& entry) {
    return entry.first.starts_with(kLogRecordKeyPrefix);
  });
  nodes_.GetStore().RestoreImage(image);
  nodes_.HealPartitions();
  ExpectPairRefusesRequests();
  ASSERT_OK(Recover(replicas_[0], /*are_nodes_stopped=*/true));
  EXPECT_OK(UpsertRow(replicas_[1]));
}

TEST_P(RecoveryFenceTest, ConsentLetsAMinorityOfVotersServeOnAnEmptiedStore) {
  for (const size_t node : {replicas_[2], size_t{3}, size_t{4}}) {
    nodes_.CrashNode(node);
  }
  nodes_.RunFor(5s);
  nodes_.GetStore().RestoreImage({});
  nodes_.RunFor(RecoveryLease::kDuration);
  EXPECT_FALSE(GetRow(replicas_[1]).ok());
  ASSERT_OK(Recover(replicas_[0], /*are_nodes_stopped=*/true));
  collection_.SetClientIndex(replicas_[1]);
  collection_.VerifyRows();
}

TEST_P(RecoveryFenceTest, RowCountForgetsADiscardedDelete) {
  // Every worker holds the segment.
  ASSERT_OK(collection_.Call(&Service::UpdateCollection, kName,
                             SettingsUpdate{.replication_factor = kNodeCount}));
  ASSERT_OK(collection_.Compact());
  nodes_.RunFor(10s);
  CutOff({replicas_[2], 3});
  ASSERT_OK(nodes_.Call(4, &Service::DeleteRows, kName,
                        std::vector<RowId>{1, 2}, std::nullopt));
  for (int i = 0; i < 10; ++i) {
    ASSERT_OK(nodes_.Call(4, &Service::DescribeCollection, kName));
  }
  nodes_.PauseNode(4);
  for (const size_t node : {replicas_[0], replicas_[1]}) nodes_.CrashNode(node);
  nodes_.HealPartitions();
  nodes_.RunFor(10s);
  ASSERT_OK(Recover(3, /*are_nodes_stopped=*/true));
  nodes_.ResumeNode(4);
  nodes_.RunFor(15s);
  collection_.SetClientIndex(4);
  for (int i = 0; i < 10; ++i) collection_.VerifyRows();
}

// Such a write may have attributes that only the discarded entries declare.
TEST_P(RecoveryFenceTest, WriteOfTheFormerHistoryDoesNotEnterTheNewOne) {
  // The second size is encoded off the event loop.
  const std::vector<size_t> row_counts = {1, 40'000, 1, 1};
  const size_t former = replicas_[1];
  CutOff({replicas_[0], former});
  nodes_.CrashNode(replicas_[0]);
  ASSERT_OK(Recover(3));
  const NodeContext& context = nodes_.GetContext(former);
  auto& disk = dynamic_cast<SimulatedExecutor&>(context.disk_executor);
  std::vector<absl::Status> statuses;
  disk.SetExtraDelay(4s);
  for (const size_t row_count : row_counts) {
    const RowBatch rows = collection_.GenerateRows(next_row_id_, row_count);
    Spawn(context.loop,
          nodes_.GetService(former).UpsertRows(
              kName, rows.ids, MakeRequestRows(rows), std::nullopt),
          [&](const auto& index) { statuses.push_back(index.status()); });
  }
  disk.SetExtraDelay(0s);
  nodes_.HealPartitions();
  ASSERT_TRUE(nodes_.RunUntil(
      [&] { return statuses.size() == row_counts.size(); }, 1min));
  for (const absl::Status& status : statuses) {
    EXPECT_TRUE(absl::IsUnavailable(status)) << status;
  }
  collection_.SetClientIndex(former);
  collection_.VerifyRows();
  EXPECT_OK(UpsertRow(former));
}

TEST_P(RecoveryFenceTest, PartOfTheFormerHistoryDoesNotEnterTheNewOne) {
  ASSERT_OK_AND_ASSIGN(const std::string job_id,
                       collection_.UploadParts(4, {}));
  nodes_.RunFor(1s);
  const NodeContext& context = nodes_.GetContext(4);
  auto& disk = dynamic_cast<SimulatedExecutor&>(context.disk_executor);
  const ImportPart part{job_id, 0, false, collection_.GenerateRows(100, 1)};
  absl::Status status = absl::UnknownError("the call is pending");
  // Its encoding outlasts the recovery.
  disk.SetExtraDelay(30s);
  Spawn(context.loop, nodes_.GetService(4).AddImportPart(part),
        [&](absl::Status result) { status = std::move(result); });
  nodes_.RunFor(100ms);
  disk.SetExtraDelay(0s);
  CutOff({replicas_[0], replicas_[1]});
  ASSERT_OK(Recover(3));
  ASSERT_TRUE(nodes_.RunUntil([&] { return !absl::IsUnknown(status); }, 1min));
  EXPECT_THAT(status,
              IsError(absl::StatusCode::kUnavailable, "forced recovery"));
  EXPECT_OK(nodes_.Call(4, &Service::AddImportPart, part));
}

// Its output may reflect discarded entries.
TEST_P(RecoveryFenceTest, TransactionOfTheFormerHistoryIsNotCommitted) {
  const size_t controller = collection_.FindController().value();
  collection_.SetClientIndex(controller);
  const auto set_build_delay = [&](Duration delay) {
    for (size_t node = 0; node < kNodeCount; ++node) {
      dynamic_cast<SimulatedExecutor&>(
          nodes_.GetContext(node).background_executor)
          .SetExtraDelay(delay);
    }
  };
  set_build_delay(45s);
  proto::Command command;
  command.mutable_submit_job()->mutable_job()->set_kind(proto::Job::COMPACT);
  ASSERT_OK(nodes_.RunTask(controller, collection_.GetCollection().Propose(
                                           command, MonotonicTime::max())));
  ASSERT_TRUE(collection_.WaitForManifest(
      [](const auto& manifest) { return !manifest.transactions().empty(); },
      10s));
  nodes_.RunFor(1s);
  std::vector<size_t> lost = replicas_;
  std::erase(lost, controller);
  lost.resize(2);
  CutOff(lost);
  ASSERT_OK(Recover(controller));
  // The task of a builder that was cut off is repeated. If it ended before the
  // recovery, its commit could be among the entries that the recovery keeps.
  set_build_delay(0s);
  nodes_.HealPartitions();
  ASSERT_TRUE(collection_.WaitForManifest(
      [](const auto& manifest) { return !manifest.segments().empty(); }, 5min));
  EXPECT_GT(GetHistoryNumber(collection_.GetManifest().controller_token()), 0);
  EXPECT_GT(
      GetHistoryNumber(collection_.GetManifest().segments(0).base_index()), 0);
  collection_.VerifyRows();
}

// On an emptied store, its voter equals the only one that knows of a recovery.
TEST_P(RecoveryFenceTest, FenceOfACloneStopsNoLogOnAnEmptiedStore) {
  std::vector<MemoryFileSystem::Image> disks(kNodeCount);
  for (size_t node = 0; node < kNodeCount; ++node) {
    disks[node] = nodes_.GetFileSystem(node).SaveImage();
  }
  CutOff({replicas_[0], replicas_[1]});
  ASSERT_OK(Recover(3));
  for (size_t node = 0; node < kNodeCount; ++node) {
    nodes_.CrashNode(node);
    if (node != 4) nodes_.GetFileSystem(node).RestoreImage(disks[node]);
  }
  nodes_.GetStore().RestoreImage({});
  nodes_.HealPartitions();
  for (size_t node = 0; node < kNodeCount; ++node) nodes_.StartNode(node);
  nodes_.RunFor(20s);
  // Expected to fail; see journal/recovery-fences.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(GetRow(3).ok()), "GetRow");
}

// A store that was rolled back equals one that has seen no recovery.
TEST_P(RecoveryFenceTest,
       RolledBackStoreRevivesNoPairWhileTheOtherVotersAreDown) {
  CutOff({replicas_[0], replicas_[1]});
  const auto image = nodes_.GetStore().GetImage();
  ASSERT_OK(Recover(3));
  for (const size_t node : {replicas_[2], size_t{3}, size_t{4}}) {
    nodes_.CrashNode(node);
  }
  nodes_.GetStore().RestoreImage(image);
  nodes_.HealPartitions();
  nodes_.RunFor(10s);
  // Expected to fail; see journal/bug-fenced-replicas-serve-again.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(UpsertRow(replicas_[0]).ok()),
                          "UpsertRow");
}

}  // namespace
}  // namespace sivf
