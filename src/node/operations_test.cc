// Forced recovery, full disks and recall measurement on simulated nodes.

#include <gtest/gtest-spi.h>

#include <set>

#include "base/logging.h"
#include "cluster/cluster_keys.h"
#include "cluster/record_file.h"
#include "log/log_files.h"
#include "metadata/manifest.h"
#include "metadata/task_methods.h"
#include "node/maintained_collection.h"
#include "quarantine/data_layout.h"
#include "quarantine/quarantine.h"

namespace sivf {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kName = MaintainedCollection::kName;

TEST(CreationTest, SurvivesTheLossOfADiskAfterAReplicaJoinedLate) {
  SetMinimumSeverity(Severity::kError);
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedNodes nodes(seed, 3);
    ASSERT_TRUE(nodes.WaitUntilReady());
    nodes.PauseNode(1);
    EventLoop& loop = nodes.GetContext(0).loop;
    loop.StartTimer(loop.GetTime() + 500ms, [&] { nodes.ResumeNode(1); });
    proto::CollectionSettings settings;
    settings.set_dimension(2);
    ASSERT_OK(nodes.Call(0, &Service::CreateCollection, kName, settings));
    RowBatch rows{2};
    rows.AppendRow(7, std::vector{1.0F, 2.0F});
    ASSERT_OK(nodes.UpsertRows(0, kName, rows));

    nodes.CrashNode(0);
    nodes.GetFileSystem(0).Wipe();
    nodes.ResumeNode(1);
    nodes.StartNode(0);

    EXPECT_TRUE(nodes.WaitUntilReady()) << "seed=" << seed;
  }
}

class OperationsTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 5;
  static constexpr size_t kRowCount = 8000;

  OperationsTest() {
    SetMinimumSeverity(Severity::kError);
    collection_.UpsertRows(0, kRowCount);
    EXPECT_OK(collection_.Compact());
  }

  CollectionRecovery Recover(size_t node_index) {
    return nodes_
        .Call(node_index, &Service::RecoverCluster, /*are_nodes_stopped=*/true)
        .value()
        .at(0);
  }

  uint64_t GetRowCount(size_t node_index) {
    const auto description =
        nodes_.Call(node_index, &Service::DescribeCollection, kName);
    EXPECT_OK(description);
    return description.ok() ? description->row_count : 0;
  }

  static size_t GetNodeIndex(const NodeId& node_id) {
    return std::stoul(node_id.substr(1));
  }

  // Returns the lowest node index outside `excluded`.
  static size_t FindOtherNode(const std::set<size_t>& excluded) {
    size_t index = 0;
    while (excluded.contains(index)) ++index;
    return index;
  }

  static uint64_t CountDiscardedRows(const CollectionRecovery& recovery) {
    uint64_t row_count = 0;
    for (const proto::SegmentInfo& segment : recovery.discarded_segments) {
      row_count += segment.row_count();
    }
    return row_count;
  }

  MaintainedCollection collection_{{GetParam(), kNodeCount}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const size_t client_ = collection_.GetClientIndex();
};

TEST_P(OperationsTest, RecoveryChangesNothingAfterOneFailure) {
  nodes_.CrashNode(FindOtherNode({client_}));
  nodes_.RunFor(5s);
  const CollectionRecovery recovery = Recover(client_);
  EXPECT_OK(recovery.error);
  EXPECT_EQ(recovery.last_kept_version, std::nullopt);
  EXPECT_THAT(recovery.discarded_segments, IsEmpty());
  collection_.VerifyRows();
}

TEST_P(OperationsTest, RecoveryDiscardsExactlyTheSegmentsOfTwoLostHolders) {
  const proto::Manifest manifest = collection_.GetManifest();
  const auto& holders = manifest.segments(0).node_ids();
  const std::set lost = {GetNodeIndex(holders[0]), GetNodeIndex(holders[1])};
  std::vector<SegmentId> expected_ids;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (std::ranges::is_permutation(segment.node_ids(), holders)) {
      expected_ids.push_back(segment.segment_id());
    }
  }
  const size_t survivor = FindOtherNode(lost);
  for (const size_t index : lost) nodes_.CrashNode(index);
  nodes_.RunFor(5s);
  EXPECT_EQ(nodes_.GetService(survivor)
                .DescribeCluster()
                ->collections[0]
                .unavailable_segment_ids,
            expected_ids);
  // One holder stays absent, and the other returns without its files.
  nodes_.GetFileSystem(*lost.begin()).Wipe();
  nodes_.StartNode(*lost.begin());
  nodes_.RunFor(5s);

  const CollectionRecovery recovery = Recover(survivor);
  ASSERT_OK(recovery.error);
  std::vector<SegmentId> discarded_ids;
  for (const proto::SegmentInfo& segment : recovery.discarded_segments) {
    discarded_ids.push_back(segment.segment_id());
  }
  EXPECT_EQ(discarded_ids, expected_ids);
  // This search must not use the snapshot from just before the recovery.
  EXPECT_OK(nodes_.Search(survivor, kName,
                          collection_.GenerateRows(0, 1).GetVectors(),
                          {.k = 10, .probe_count = kMaxListCount}));
  ASSERT_TRUE(nodes_.WaitUntilReady());
  EXPECT_EQ(GetRowCount(survivor), kRowCount - CountDiscardedRows(recovery));
  EXPECT_OK(nodes_.Compact(survivor, kName, /*is_full=*/true));
}

TEST_P(OperationsTest, RecoveryKeepsSegmentsOfASlowHolderWithoutALease) {
  const proto::SegmentInfo segment = collection_.GetManifest().segments(0);
  const size_t slow = GetNodeIndex(segment.node_ids(0));
  const size_t lost = GetNodeIndex(segment.node_ids(1));
  nodes_.CrashNode(lost);
  nodes_.GetStore().SetReachable(SimulatedNodes::GetHostName(slow), false);
  nodes_.RunFor(5s);
  // The holder's process responds, but its report never arrives in time.
  nodes_.GetContext(slow).transport.RegisterHandler(
      kFindIntactFiles, [](const Transport::IncomingCall& /*call*/) {});

  const CollectionRecovery recovery = Recover(FindOtherNode({slow, lost}));
  EXPECT_THAT(recovery.error, IsError(absl::StatusCode::kUnavailable,
                                      "did not report its files"));
  EXPECT_THAT(recovery.discarded_segments, IsEmpty());
}

TEST_P(OperationsTest, RecoveryAdoptsSegmentsThatTheLostEntriesHadMoved) {
  // Node 2 is a log replica, and misses that every live node gets each segment.
  collection_.SetClientIndex(3);
  const auto is_held_by_node_3 = [](const proto::SegmentInfo& segment) {
    return IsHolder(segment, "n3");
  };
  const auto has_all_segments = [&] {
    return std::ranges::all_of(collection_.GetManifest().segments(),
                               is_held_by_node_3);
  };
  ASSERT_FALSE(has_all_segments());
  nodes_.CrashNode(2);
  nodes_.RunFor(5s);
  ASSERT_OK(collection_.Call(&Service::UpdateCollection, kName,
                             SettingsUpdate{.replication_factor = kNodeCount}));
  ASSERT_TRUE(nodes_.RunUntil(has_all_segments, 10min));
  for (const size_t node : {0, 1, 3, 4}) nodes_.CrashNode(node);
  MemoryFileSystem::Image image = nodes_.GetFileSystem(2).SaveImage();
  std::erase_if(image, [](const auto& file) {
    return file.first.starts_with("/data/files/");
  });
  nodes_.GetFileSystem(2).RestoreImage(image);
  for (const size_t node : {2, 3}) nodes_.StartNode(node);
  nodes_.RunFor(10s);

  // The command is interrupted after the restart of the log.
  ReplicatedLog& log = collection_.GetCollection().GetLog();
  ASSERT_OK(nodes_.RunTask(
      3, log.ForceRecovery({"n3"}, {}, /*are_nodes_stopped=*/true,
                           nodes_.GetContext(3).loop.GetTime() + 1min)));
  nodes_.RunFor(30s);
  const CollectionRecovery recovery = Recover(3);
  ASSERT_OK(recovery.error);
  EXPECT_THAT(recovery.discarded_segments, IsEmpty());
  ASSERT_TRUE(nodes_.WaitUntilReady());
  collection_.VerifyRows();
  nodes_.RunFor(1min);
  EXPECT_TRUE(has_all_segments());
  for (const auto& segment : collection_.GetManifest().segments()) {
    EXPECT_GE(segment.node_ids_size(), 2);
  }
}

TEST_P(OperationsTest, RecoveryKeepsRowsWhoseFilesTheLostEntriesHadReplaced) {
  // Node 2 is a log replica, and misses the replacement of every segment.
  collection_.SetClientIndex(3);
  nodes_.CrashNode(2);
  nodes_.RunFor(5s);
  ASSERT_OK(collection_.Call(&Service::UpdateCollection, kName,
                             SettingsUpdate{.replication_factor = 3}));
  collection_.DeleteRows(0, 100);
  ASSERT_OK(collection_.Compact(/*is_full=*/true));
  nodes_.RunFor(30s);
  for (const size_t node : {0, 1, 3, 4}) nodes_.CrashNode(node);
  for (const size_t node : {2, 3, 4}) nodes_.StartNode(node);
  nodes_.RunFor(10s);
  // A restart alone does not remove the checkpoints.
  for (const size_t node : {3, 4}) nodes_.RestartNode(node);
  nodes_.RunFor(10s);

  const CollectionRecovery recovery = Recover(3);

  ASSERT_OK(recovery.error);
  EXPECT_THAT(recovery.discarded_segments, IsEmpty());
  ASSERT_TRUE(nodes_.WaitUntilReady());
  collection_.VerifyRows();
  nodes_.RunFor(10s);
  for (const size_t node : {3, 4}) {
    EXPECT_THAT(nodes_.GetFileSystem(node)
                    .ListDirectory("/data/spare_checkpoints")
                    .value_or(std::vector<std::string>()),
                IsEmpty());
  }
}

// Node 2 is a log replica, and misses the replacement of every segment. Of the
// other nodes, only node 4 remains.
class StaleReplicaTest : public OperationsTest {
 protected:
  void LoseCurrentReplicas(bool restarts_worker) {
    collection_.SetClientIndex(4);
    SetReplicationFactor(kNodeCount);
    ASSERT_OK(collection_.Compact(/*is_full=*/true));
    collection_.UpsertRows(kRowCount, 10);
    nodes_.RunFor(100ms);
    stale_index_ = collection_.GetCollection().GetLatestSnapshot().index;
    nodes_.CrashNode(2);
    nodes_.RunFor(5s);
    SetReplicationFactor(2);
    replacement_index_ = collection_.GetCollection().GetLatestSnapshot().index;
    collection_.DeleteRows(0, 100);
    ASSERT_OK(collection_.Compact(/*is_full=*/true));
    nodes_.RunFor(30s);
    for (const size_t node : {0, 1, 3}) nodes_.CrashNode(node);
    if (restarts_worker) nodes_.RestartNode(4);
    nodes_.StartNode(2);
    nodes_.RunFor(10s);
  }

  void SetReplicationFactor(uint32_t factor) {
    EXPECT_OK(collection_.Call(&Service::UpdateCollection, kName,
                               SettingsUpdate{.replication_factor = factor}));
  }

  void ExpectRecoveryToSetTheStaleLogAside() {
    ASSERT_OK(Recover(4).error);
    nodes_.RunFor(10s);
    FileSystem& disk = nodes_.GetFileSystem(2);
    const Quarantine quarantine(disk, "/data");
    ASSERT_OK_AND_ASSIGN(const auto entries, quarantine.ListEntries());
    ASSERT_EQ(entries.size(), 1);
    ASSERT_OK_AND_ASSIGN(
        const replication::StoredLog stored,
        replication::LogFiles(disk, quarantine.GetLogDirectory(entries[0].name),
                              entries[0].record.collection_id(),
                              /*file_bytes=*/0)
            .Load({}, /*is_read_only=*/true));
    EXPECT_GE(stored.log.GetLastIndex(), stale_index_);
    EXPECT_LT(stored.log.GetLastIndex(), replacement_index_);
  }

  LogIndex stale_index_ = 0;
  LogIndex replacement_index_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, StaleReplicaTest,
                         testing::Range<uint64_t>(1, 3));

TEST_P(StaleReplicaTest, RecoveryFromASpareCheckpointSetsTheLogAside) {
  LoseCurrentReplicas(/*restarts_worker=*/true);
  ExpectRecoveryToSetTheStaleLogAside();
}

TEST_P(StaleReplicaTest, RecoveryFromARunningWorkerSetsTheLogAside) {
  LoseCurrentReplicas(/*restarts_worker=*/false);
  ExpectRecoveryToSetTheStaleLogAside();
}

TEST_P(StaleReplicaTest, RecoveryKeepsTheRowsThatOnlyAStaleReplicaHolds) {
  LoseCurrentReplicas(/*restarts_worker=*/true);

  const CollectionRecovery recovery = Recover(4);

  ASSERT_OK(recovery.error);
  // Expected to fail; see journal/bug-recovery-discards-replaced-segment.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountDiscardedRows(recovery), 0),
                          "CountDiscardedRows");
}

TEST_P(StaleReplicaTest, RecoveryWithoutAnyReplicaKeepsIntactSegments) {
  collection_.SetClientIndex(4);
  SetReplicationFactor(kNodeCount);
  ASSERT_OK(collection_.Compact(/*is_full=*/true));
  for (const size_t node : {0, 1, 2}) nodes_.CrashNode(node);
  for (const size_t node : {3, 4}) nodes_.RestartNode(node);
  nodes_.RunFor(10s);

  ASSERT_OK(Recover(4).error);

  const uint64_t row_count = GetRowCount(4);
  // Expected to fail; see journal/bug-recovery-empties-intact-workers.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row_count, kRowCount), "row_count");
}

TEST_P(OperationsTest, HoldersRecordTheHistoryOfASegmentBeforeItsCommit) {
  const CollectionId id = collection_.GetCollection().GetId();
  const auto get_last_segment_id = [&] {
    return collection_.GetManifest().last_segment_id();
  };
  const SegmentId earlier_id = get_last_segment_id();
  collection_.UpsertRows(kRowCount, 10);
  ASSERT_OK(
      collection_.Call(&Service::StartCompaction, kName, /*is_full=*/false));
  ASSERT_TRUE(nodes_.RunUntil(
      [&] { return get_last_segment_id() > earlier_id; }, 1min));
  for (const proto::SegmentInfo& segment :
       collection_.GetManifest().segments()) {
    for (const NodeId& node_id : segment.node_ids()) {
      proto::HistoryRecord record;
      ASSERT_OK(ReadRecordFile(nodes_.GetFileSystem(GetNodeIndex(node_id)),
                               GetHistoryRecordPath("/data", id), record));
      EXPECT_GE(record.reviewed_prefix().end().index(),
                segment.file().owner_id());
    }
  }
}

void RestartWithoutModels(SimulatedNodes& nodes) {
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
    nodes.CrashNode(node);
    MemoryFileSystem::Image image = nodes.GetFileSystem(node).SaveImage();
    std::erase_if(
        image, [](const auto& file) { return file.first.ends_with(".model"); });
    nodes.GetFileSystem(node).RestoreImage(image);
  }
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node)
    nodes.StartNode(node);
  nodes.RunFor(10s);
}

TEST_P(OperationsTest, RecoveryReplacesAModelThatEveryNodeHasLost) {
  // The import marks rows in bitmaps, and the writes stay in the log.
  ASSERT_OK(collection_.WaitForJob(
      collection_.StartImport({collection_.GenerateRows(0, 5)})));
  collection_.DeleteRows(10, 5);
  collection_.UpsertRows(kRowCount - 5, 10);
  RestartWithoutModels(nodes_);

  const CollectionRecovery recovery = Recover(client_);
  ASSERT_OK(recovery.error);
  EXPECT_THAT(recovery.discarded_segments, IsEmpty());
  EXPECT_TRUE(nodes_.WaitUntilReady());
  collection_.VerifyRows();
}

TEST_P(OperationsTest, RecoveryReplacesALostModelWithoutALiveRow) {
  collection_.DeleteRows(0, kRowCount);
  // The second loss is that of the first replacement, and has no segment.
  for (int loss = 0; loss < 2; ++loss) {
    RestartWithoutModels(nodes_);
    const CollectionRecovery recovery = Recover(client_);
    ASSERT_OK(recovery.error);
    EXPECT_THAT(recovery.discarded_segments, IsEmpty());
    ASSERT_TRUE(nodes_.WaitUntilReady());
    EXPECT_EQ(GetRowCount(client_), 0);
  }
  collection_.UpsertRows(0, 20);
  ASSERT_OK(collection_.Compact());
  collection_.VerifyRows();
}

TEST_P(OperationsTest, RecoveryTrainsOnTheTailIfNoSegmentHasALiveRow) {
  collection_.DeleteRows(0, kRowCount);
  collection_.UpsertRows(0, 500);
  RestartWithoutModels(nodes_);

  ASSERT_OK(Recover(client_).error);
  EXPECT_TRUE(nodes_.WaitUntilReady());
  EXPECT_EQ(collection_.GetManifest().models(0).trained_row_count(), 500);
  collection_.VerifyRows();
}

TEST_P(OperationsTest, RecoveryReplacesALostModelThatTrainingReproduces) {
  collection_.DeleteRows(1, kRowCount - 1);
  ASSERT_OK(collection_.WaitForJob(
      collection_.Call(&Service::StartTraining, kName, 1)));
  RestartWithoutModels(nodes_);

  ASSERT_OK(Recover(client_).error);
  EXPECT_TRUE(nodes_.WaitUntilReady());
  collection_.VerifyRows();
}

TEST_P(OperationsTest, LogWaitsAfterLeaderRestartsBesideALostReplica) {
  const auto replica_ids =
      collection_.GetCollection().GetLog().GetStatus().replica_node_ids;
  const size_t leader = GetNodeIndex(replica_ids[0]);
  const size_t lost = GetNodeIndex(replica_ids[1]);
  const size_t reader = GetNodeIndex(replica_ids[2]);
  nodes_.CrashNode(lost);
  nodes_.GetFileSystem(lost).Wipe();
  ASSERT_OK(nodes_.UpsertRows(reader, kName,
                              collection_.GenerateRows(kRowCount, 10)));
  nodes_.RestartNode(leader);
  nodes_.RunFor(10min);
  EXPECT_THAT(nodes_.Call(reader, &Service::DescribeCollection, kName),
              IsError(absl::StatusCode::kUnavailable, ""));
  EXPECT_THAT(nodes_.GetService(leader).CheckReadiness().ToString(),
              HasSubstr("--accept-data-loss"));

  // A node that takes the lost one's ID ends the wait without an operator.
  nodes_.StartNode(lost);
  ASSERT_TRUE(nodes_.WaitUntilReady());
  EXPECT_EQ(GetRowCount(reader), kRowCount + 10);
}

TEST_P(OperationsTest, NodeThatAppliedLostWritesAgreesAfterRecovery) {
  // Nodes 0 to 2 are the log's replicas, and node 3 applies what is lost.
  ASSERT_EQ(GetRowCount(2), kRowCount);
  ASSERT_EQ(GetRowCount(4), kRowCount);
  nodes_.CrashNode(2);
  nodes_.CrashNode(4);
  const RowBatch lost_rows = collection_.GenerateRows(kRowCount, 10);
  ASSERT_OK(nodes_.UpsertRows(3, kName, lost_rows));
  ASSERT_OK(nodes_.Compact(3, kName));
  nodes_.PauseNode(3);
  nodes_.CrashNode(0);
  nodes_.CrashNode(1);
  nodes_.StartNode(2);
  nodes_.StartNode(4);
  nodes_.RunFor(10s);
  EXPECT_THAT(nodes_.GetService(2).CheckReadiness().ToString(),
              HasSubstr("no leader"));

  const CollectionRecovery recovery = Recover(4);
  ASSERT_OK(recovery.error);
  EXPECT_TRUE(recovery.last_kept_version.has_value());
  ASSERT_OK(nodes_.UpsertRows(4, kName, collection_.GenerateRows(1 << 20, 3)));
  ASSERT_OK(nodes_.Compact(4, kName));
  nodes_.ResumeNode(3);
  nodes_.StartNode(0);
  nodes_.StartNode(1);
  ASSERT_TRUE(nodes_.WaitUntilReady());
  for (size_t node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(GetRowCount(node), kRowCount + 3 - CountDiscardedRows(recovery));
    ASSERT_OK_AND_ASSIGN(const auto rows, nodes_.Call(node, &Service::GetRows,
                                                      kName, lost_rows.ids));
    EXPECT_THAT(rows.ids, IsEmpty());
    EXPECT_GT(nodes_.Call(node, &Service::DescribeCollection, kName)
                  ->segments.back()
                  .segment_id,
              kForcedRecoveryIndexGap);
  }
}

TEST_P(OperationsTest, NodeThatAppliedLostDeletesSearchesTheSurvivingHistory) {
  // Node 1 holds every segment, and retains the snapshot with the lost delete.
  ASSERT_OK(collection_.Call(&Service::UpdateCollection, kName,
                             SettingsUpdate{.replication_factor = kNodeCount}));
  nodes_.RunFor(10s);
  const RowBatch query = collection_.GenerateRows(0, 1);
  const std::vector<Hit> expected =
      collection_.FindNearestRows(query.values, 1);
  for (const size_t node : {2, 3, 4}) nodes_.CrashNode(node);
  ASSERT_OK(nodes_.Call(1, &Service::DeleteRows, kName,
                        std::vector{expected[0].id}, std::nullopt));
  nodes_.RunFor(1s);
  nodes_.CrashNode(0);
  nodes_.IsolateNode(1);
  nodes_.PauseNode(1);
  for (const size_t node : {2, 3, 4}) nodes_.StartNode(node);
  nodes_.RunFor(10s);
  ASSERT_OK(Recover(2).error);

  nodes_.HealPartitions();
  nodes_.ResumeNode(1);
  ASSERT_OK_AND_ASSIGN(
      const auto results,
      nodes_.Search(1, kName, query.GetVectors(),
                    {.k = 1, .probe_count = kMaxListCount, .timeout = 30s}));
  EXPECT_EQ(results[0].hits, expected);
}

TEST_P(OperationsTest, NodeStartsAndServesReadsWhileAllDisksAreFull) {
  for (size_t node = 0; node < kNodeCount; ++node) {
    nodes_.GetFileSystem(node).SetDiskFull(true);
  }
  const size_t restarted = GetParam() % kNodeCount;
  nodes_.RestartNode(restarted);
  nodes_.RunFor(10s);
  EXPECT_EQ(GetRowCount(restarted), kRowCount);
  EXPECT_EQ(
      nodes_.GetService(restarted).DescribeCluster()->available_disk_bytes, 0);

  for (size_t node = 0; node < kNodeCount; ++node) {
    nodes_.GetFileSystem(node).SetDiskFull(false);
  }
  ASSERT_TRUE(nodes_.WaitUntilReady());
  nodes_.RunFor(5s);
  collection_.UpsertRows(kRowCount, 1);
  collection_.VerifyRows();
}

TEST_P(OperationsTest, RecallEqualsTheOverlapWithBruteForce) {
  constexpr uint32_t kNeighborCount = 20;
  collection_.UpsertRows(kRowCount, 100);
  const RowBatch queries = collection_.GenerateRows(0, 10);
  ASSERT_OK_AND_ASSIGN(const auto results,
                       nodes_.Search(client_, kName, queries.GetVectors(),
                                     {.k = kNeighborCount, .probe_count = 1}));
  double found_count = 0;
  for (size_t query = 0; query < results.size(); ++query) {
    for (const Hit& hit : collection_.FindNearestRows(
             queries.GetVectors().GetRow(query), kNeighborCount)) {
      found_count +=
          static_cast<double>(std::ranges::count(results[query].hits, hit));
    }
  }
  ASSERT_OK_AND_ASSIGN(
      const RecallResult result,
      collection_.Call(
          &Service::MeasureRecall, kName,
          RecallRequest{.queries = MakeRequestVectors(queries.GetVectors()),
                        .k = kNeighborCount,
                        .probe_count = 1}));
  EXPECT_NEAR(result.mean_recall, found_count / kNeighborCount / 10, 1e-9);
  EXPECT_LT(result.mean_recall, 1);
}

TEST_P(OperationsTest, RecallSamplesStoredRowsAcrossACutLink) {
  const auto holder_ids = collection_.GetManifest().segments(0).node_ids();
  const size_t first_holder = GetNodeIndex(holder_ids[0]);
  const size_t coordinator =
      FindOtherNode({first_holder, GetNodeIndex(holder_ids[1])});
  nodes_.CutLink(coordinator, first_holder);
  nodes_.RunFor(10s);
  ASSERT_OK_AND_ASSIGN(const RecallResult result,
                       nodes_.Call(coordinator, &Service::MeasureRecall, kName,
                                   RecallRequest{.query_count = 20}));
  EXPECT_GE(result.query_count, 10);
}

TEST_P(OperationsTest, RecallSamplesStoredRowsIfOneHolderReturnsAnError) {
  const size_t first_holder =
      GetNodeIndex(collection_.GetManifest().segments(0).node_ids(0));
  nodes_.GetContext(first_holder)
      .transport.RegisterHandler(kSampleRows, [](Transport::IncomingCall call) {
        call.respond(absl::UnavailableError("injected read error"));
      });
  EXPECT_OK(collection_.Call(&Service::MeasureRecall, kName,
                             RecallRequest{.query_count = 20}));
}

TEST(LargeWriteTest, NodesAgreeOnWritesAndFlushesThatRunOffTheLoop) {
  constexpr size_t kLargeRowCount = 40'000;
  MaintainedCollection collection({.segment_rows = 100'000});
  SimulatedNodes& nodes = collection.GetNodes();
  // Enough bytes for a checkpoint, which a restart then restores.
  for (size_t round = 0; round < 12; ++round) {
    collection.UpsertRows(round * 100, kLargeRowCount);
  }
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node)
    nodes.RestartNode(node);
  ASSERT_TRUE(nodes.WaitUntilReady());
  collection.VerifyRows();
  ASSERT_OK(collection.Compact());
  collection.VerifyRows();
}

INSTANTIATE_TEST_SUITE_P(Seeds, OperationsTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace sivf
