// The list-range layout, on whole nodes in a simulation.

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "controller/policy/compaction_policy.h"
#include "controller/policy/shard_policy.h"
#include "controller/policy/shards.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"
#include "node/simulated_files.h"

namespace sivf {
namespace {

constexpr const char* kName = MaintainedCollection::kName;

// Makes 8 shards on 4 nodes.
constexpr size_t kRowCount = 17'000;

void ImportTestRows(MaintainedCollection& collection) {
  EXPECT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, kRowCount)})));
}

// Returns whether every segment is in a shard, on that shard's holders.
bool IsSharded(const proto::Manifest& manifest) {
  const ShardLayout layout(manifest);
  for (const PlacementGroup& shard : layout.GetShards()) {
    for (const proto::SegmentInfo* segment : shard.segments) {
      if (!std::ranges::is_permutation(segment->node_ids(),
                                       shard.GetHolders())) {
        return false;
      }
    }
  }
  return !layout.GetShards().empty() && layout.GetUnshardedSegments().empty();
}

void UpdateSettings(MaintainedCollection& collection, SettingsUpdate update) {
  EXPECT_OK(collection.Call(&Service::UpdateCollection, kName, update));
}

TEST(LayoutTest, FullCompactionMakesBalancedShardsAndIsIdempotent) {
  MaintainedCollection collection({});
  ImportTestRows(collection);
  collection.DeleteRows(100, 500);
  collection.UpsertRows(900, 300);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  const proto::Manifest manifest = collection.GetManifest();
  EXPECT_TRUE(IsSharded(manifest));
  EXPECT_EQ(ShardLayout(manifest).GetShards().size(), 8);
  const Placement placement(manifest, {});
  for (size_t i = 0; i < 4; ++i) {
    EXPECT_NEAR(placement.GetRowCount(collection.GetNodes().GetNodeId(i)), 8250,
                400);
  }
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    EXPECT_LE(segment.row_count(), 1000);
  }
  collection.VerifyRows();

  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_EQ(collection.GetManifest().last_segment_id(),
            manifest.last_segment_id());

  collection.DeleteRows(7, 1);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_LE(collection.GetManifest().last_segment_id(),
            manifest.last_segment_id() + 4);
  EXPECT_EQ(CountUnmarkedRows(collection.GetManifest()), kRowCount - 501);
}

TEST(LayoutTest, KeepsShardsWhoseRowsWaitInTheTail) {
  MaintainedCollection collection({});
  ImportTestRows(collection);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  const ListBoundaries expected =
      ShardLayout(collection.GetManifest()).GetBoundaries();

  // Nine tenths of the rows are replaced after the job has locked the tail.
  collection.UpsertRows(0, 1);
  const auto job_id =
      collection.Call(&Service::StartCompaction, kName, /*is_full=*/true);
  ASSERT_TRUE(collection.WaitForManifest(
      [](const proto::Manifest& manifest) {
        return std::ranges::any_of(manifest.transactions(),
                                   &proto::Transaction::locks_tail);
      },
      1min));
  collection.UpsertRows(0, kRowCount * 9 / 10);
  ASSERT_OK(collection.WaitForJob(job_id));
  const Snapshot snapshot = collection.GetCollection().GetLatestSnapshot();
  ASSERT_EQ(snapshot.tail.GetRowCount(), kRowCount * 9 / 10);
  EXPECT_EQ(ShardLayout(*snapshot.manifest).GetBoundaries(), expected);
  EXPECT_FALSE(NeedsShuffle(*snapshot.manifest, /*worker_count=*/4,
                            snapshot.tail.GetRowCount()));
  collection.VerifyRows();

  // Deleted rows do not return, so the shards dissolve.
  collection.DeleteRows(0, kRowCount * 9 / 10);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_TRUE(ShardLayout(collection.GetManifest()).GetShards().empty());
}

TEST(LayoutTest, ShortAbsenceOfAWorkerStartsNoShuffle) {
  MaintainedCollection collection({.node_count = 3, .auto_compaction = true});
  // 16 lists suffice for shards on two workers, but not on three.
  ASSERT_OK(collection.WaitForJob(collection.StartImport(
      {collection.GenerateRows(0, 6000)}, collection.GenerateRows(0, 16))));
  collection.GetNodes().RunFor(30s);
  const SegmentId expected_id = collection.GetManifest().last_segment_id();
  collection.GetNodes().CrashNode((collection.GetClientIndex() + 1) % 3);
  collection.GetNodes().RunFor(ControllerOptions().repair_delay - 5s);
  EXPECT_EQ(collection.GetManifest().last_segment_id(), expected_id);

  EXPECT_TRUE(collection.WaitForManifest(IsSharded, 5min));
  collection.VerifyRows();
}

TEST(LayoutTest, RowRangeSettingPreventsTheShuffleUntilItChanges) {
  MaintainedCollection collection({.auto_compaction = true});
  UpdateSettings(collection, {.layout = proto::LAYOUT_ROW_RANGE});
  ImportTestRows(collection);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  collection.GetNodes().RunFor(1min);
  EXPECT_EQ(collection.GetManifest().last_segment_id(), kRowCount / 1000);
  UpdateSettings(collection, {.layout = proto::LAYOUT_LIST_RANGE});
  EXPECT_TRUE(collection.WaitForManifest(IsSharded, 30s));
  collection.VerifyRows();
}

TEST(LayoutTest, LaterImportsAndModelsEndUpInShards) {
  MaintainedCollection collection({.auto_compaction = true});
  ImportTestRows(collection);
  ASSERT_TRUE(collection.WaitForManifest(IsSharded, 30s));
  const SegmentId first_id = collection.GetManifest().segments(0).segment_id();
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(16'500, 2000)})));
  ASSERT_TRUE(collection.WaitForManifest(IsSharded, 30s));
  EXPECT_NE(FindSegment(collection.GetManifest(), first_id), nullptr);
  collection.VerifyRows();

  ASSERT_OK(collection.WaitForJob(
      collection.Call(&Service::StartTraining, kName, 200)));
  ASSERT_TRUE(collection.WaitForManifest(IsSharded, 30s));
  collection.VerifyRows();

  ASSERT_OK(collection.WaitForJob(collection.StartImport(
      {collection.GenerateRows(0, 900)}, collection.GenerateRows(0, 5))));
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_EQ(ShardLayout(collection.GetManifest()).GetUnshardedSegments().size(),
            1);
  collection.VerifyRows();
}

TEST(LayoutTest, ShardsFollowSkewedGrowthAndDisappearWithTheRows) {
  MaintainedCollection collection({});
  ImportTestRows(collection);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  RowBatch crowd = collection.GenerateRows(kRowCount, 6000);
  for (float& value : crowd.values) value = 1 + (value / 1000);
  collection.UpsertRows(crowd);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_TRUE(collection.WaitForManifest(IsSharded, 10s));
  EXPECT_GT(ShardLayout(collection.GetManifest()).GetShards().size(), 8);
  collection.VerifyRows();

  for (const RowId first_id : {500, 8000, 15'500}) {
    collection.DeleteRows(first_id, 7500);
  }
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  EXPECT_EQ(collection.GetManifest().segments_size(), 1);
  collection.VerifyRows();
}

TEST(LayoutTest, FlushesAndMergesStayWithinShards) {
  MaintainedCollection collection(
      {.segment_rows = 4000, .auto_compaction = true});
  ASSERT_OK(collection.WaitForJob(
      collection.StartImport({collection.GenerateRows(0, 66'000)})));
  ASSERT_TRUE(collection.WaitForManifest(IsSharded, 30s));
  const int base_count = collection.GetManifest().segments_size();
  for (RowId id = 0; id < 12'000; id += 200) {
    collection.UpsertRows(66'000 + id, 150);
    collection.UpsertRows(id * 5, 30);
    collection.DeleteRows((id * 5) + 500, 30);
    collection.GetNodes().RunFor(10s);
    ASSERT_TRUE(IsSharded(collection.GetManifest()));
    ASSERT_LE(collection.GetManifest().segments_size(), 3 * base_count);
  }
  collection.VerifyRows();
}

TEST(LayoutTest, RepairAndReplicationFactorMoveWholeShards) {
  MaintainedCollection collection({});
  ImportTestRows(collection);
  ASSERT_OK(collection.Compact(/*is_full=*/true));
  SimulatedNodes& nodes = collection.GetNodes();
  const size_t victim = (collection.GetClientIndex() + 1) % 4;
  nodes.CrashNode(victim);
  collection.UpsertRows(0, 800);
  ASSERT_OK(collection.Compact());
  nodes.StartNode(victim);
  EXPECT_TRUE(collection.WaitForManifest(IsSharded, 30s));

  nodes.CrashNode(victim);
  nodes.RunFor(75s);
  EXPECT_EQ(Placement(collection.GetManifest(), {})
                .GetRowCount(nodes.GetNodeId(victim)),
            0);
  EXPECT_TRUE(IsSharded(collection.GetManifest()));
  for (const uint32_t replication_factor : {3, 2}) {
    UpdateSettings(collection, {.replication_factor = replication_factor});
    nodes.RunFor(5s);
    EXPECT_TRUE(IsSharded(collection.GetManifest()));
    EXPECT_EQ(collection.GetManifest().segments(0).node_ids_size(),
              replication_factor);
  }
  collection.VerifyRows();
}

int GetMaxHolderCount(const proto::Manifest& manifest) {
  return std::ranges::max_element(manifest.segments(), {},
                                  &proto::SegmentInfo::node_ids_size)
      ->node_ids_size();
}

TEST(LayoutTest, HotShardHasExtraCopiesThroughFlushesAndAControllerCrash) {
  MaintainedCollection collection({.node_count = 6, .auto_compaction = true});
  ImportTestRows(collection);
  ASSERT_TRUE(collection.WaitForManifest(IsSharded, 30s));
  SimulatedNodes& nodes = collection.GetNodes();
  const std::vector<float> queries(100 * MaintainedCollection::kDimension, 1);
  // One list has one shard. Two could divide the load between two shards, and
  // leave each at the policy's minimum.
  const auto run_crowd = [&](int seconds) {
    for (int step = 0; step < 4 * seconds; ++step) {
      ASSERT_OK(nodes.Search(collection.GetClientIndex(), kName,
                             {queries, MaintainedCollection::kDimension},
                             {.k = 50, .probe_count = 1, .timeout = 30s}));
      nodes.RunFor(250ms);
    }
  };
  run_crowd(10);
  const int holder_count = GetMaxHolderCount(collection.GetManifest());
  ASSERT_GT(holder_count, 2);

  for (RowId id = 0; id < 4000; id += 1000) {
    collection.UpsertRows(id, 500);
    ASSERT_OK(collection.Compact());
    ASSERT_TRUE(IsSharded(collection.GetManifest()));
  }
  const size_t controller = *collection.FindController();
  nodes.CrashNode(controller);
  nodes.StartNode(controller);
  run_crowd(15);
  EXPECT_TRUE(IsSharded(collection.GetManifest()));
  EXPECT_GE(GetMaxHolderCount(collection.GetManifest()), holder_count);
  collection.VerifyRows();

  nodes.RunFor(75s);
  EXPECT_EQ(GetMaxHolderCount(collection.GetManifest()), 2);
  collection.VerifyRows();
}

absl::StatusOr<NodeAssignments> SetNodeState(MaintainedCollection& collection,
                                             size_t node_index,
                                             proto::NodeIntent::State state) {
  proto::NodeIntent intent;
  intent.set_node_id(collection.GetNodes().GetNodeId(node_index));
  intent.set_state(state);
  return collection.Call(&Service::SetNodeState, intent);
}

TEST(DrainTest, EmptiesEachNodeUnderWritesAndRefillsItWhenActive) {
  MaintainedCollection collection({.auto_compaction = true});
  ImportTestRows(collection);
  ASSERT_TRUE(collection.WaitForManifest(IsSharded, 30s));
  SimulatedNodes& nodes = collection.GetNodes();
  for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
    SCOPED_TRACE(node);
    for (int attempt = 0;; ++attempt) {
      ASSERT_OK_AND_ASSIGN(
          const NodeAssignments assignments,
          SetNodeState(collection, node, proto::NodeIntent::REMOVED));
      if (assignments.intent.state() == proto::NodeIntent::REMOVED) break;
      ASSERT_LT(attempt, 100);
      collection.UpsertRows(attempt * 10, 10);
      collection.VerifyRows();
      nodes.RunFor(20ms);
    }
    EXPECT_EQ(Placement(collection.GetManifest(), {})
                  .GetRowCount(nodes.GetNodeId(node)),
              0);
    EXPECT_THAT(
        SetNodeState(collection, (node + 1) % 4, proto::NodeIntent::DRAINING),
        IsError(absl::StatusCode::kInvalidArgument, "2 log hosts"));

    ASSERT_OK(SetNodeState(collection, node, proto::NodeIntent::ACTIVE));
    nodes.RunFor(45s);
    EXPECT_GT(Placement(collection.GetManifest(), {})
                  .GetRowCount(nodes.GetNodeId(node)),
              kRowCount / 3);
    EXPECT_TRUE(IsSharded(collection.GetManifest()));
    collection.VerifyRows();
  }
}

// The crash of the controller aborts its move at each step in turn.
// Searches continue until garbage collection has removed the new copies.
TEST(DrainTest, NoSearchLacksASegmentWhoseSlowMoveIsAborted) {
  size_t aborted_copy_count = 0;
  bool was_committed = false;
  for (int step = 0; !was_committed; ++step) {
    SCOPED_TRACE(step);
    bool is_activated = false;
    MaintainedCollection collection({});
    SimulatedNodes& nodes = collection.GetNodes();
    collection.UpsertRows(0, 6000);
    ASSERT_OK(collection.Compact());
    const size_t controller = collection.FindController().value();
    const size_t source = (controller + 2) % nodes.GetNodeCount();
    // A move copies nothing to a node that still has the file from building it.
    nodes.RunFor(20s);
    std::map<size_t, std::map<std::string, std::string>> old_files;
    for (size_t node = 0; node < nodes.GetNodeCount(); ++node) {
      if (node == controller) continue;
      ASSERT_EQ(
          AuditFiles(nodes, node, collection.GetManifest()).unassigned_count,
          0);
      old_files[node] = ReadWorkerFiles(nodes, node);
    }
    const LogIndex commit_index = collection.GetManifest().commit_index();
    nodes.GetNetwork().GetConditions().delay = {40ms, 60ms};

    // The acknowledgment of either state can take as long as the move.
    EventLoop& loop = nodes.GetContext(collection.GetClientIndex()).loop;
    Service& service = nodes.GetService(collection.GetClientIndex());
    proto::NodeIntent intent;
    intent.set_node_id(nodes.GetNodeId(source));
    intent.set_state(proto::NodeIntent::DRAINING);
    // The activation may supersede this request; the transaction shows that it
    // was applied.
    Spawn(loop, service.SetNodeState(intent), [](const auto& /*result*/) {});
    ASSERT_TRUE(collection.WaitForManifest(
        [](const auto& manifest) { return !manifest.transactions().empty(); },
        1min));
    intent.set_state(proto::NodeIntent::ACTIVE);
    Spawn(loop, service.SetNodeState(intent),
          [&](const auto& result) { is_activated = result.ok(); });
    nodes.RunFor(step * 50ms);
    nodes.CrashNode(controller);
    nodes.RunFor(1s);
    size_t copy_count = 0;
    for (const auto& [node, files] : old_files) {
      copy_count += !std::ranges::includes(files, ReadWorkerFiles(nodes, node));
    }
    // A commit that was in flight takes effect only once the log has a leader.
    const MonotonicTime end_time = nodes.GetTime() + 20s;
    while (!collection.GetManifest().transactions().empty() &&
           nodes.GetTime() < end_time) {
      ASSERT_NO_FATAL_FAILURE(collection.VerifyRows());
    }
    was_committed = collection.GetManifest().commit_index() != commit_index;
    if (!was_committed) aborted_copy_count += copy_count;
    while (nodes.GetTime() < end_time) {
      ASSERT_NO_FATAL_FAILURE(collection.VerifyRows());
    }
    EXPECT_TRUE(is_activated);
    if (was_committed) break;
    EXPECT_EQ(collection.GetManifest().commit_index(), commit_index);
    for (const auto& [node, files] : old_files) {
      const FileAudit audit = AuditFiles(nodes, node, collection.GetManifest());
      EXPECT_EQ(audit.missing_count, 0);
      EXPECT_EQ(audit.unassigned_count, 0);
    }
  }
  EXPECT_GT(aborted_copy_count, 0);
}

TEST(DrainTest, ReplacesADeadNodeWithoutTheRepairDelayAndForgetsIt) {
  MaintainedCollection collection({});
  ImportTestRows(collection);
  const size_t victim = (collection.GetClientIndex() + 1) % 4;
  collection.GetNodes().CrashNode(victim);
  ASSERT_OK(SetNodeState(collection, victim, proto::NodeIntent::REMOVED));
  collection.GetNodes().RunFor(15s);
  ASSERT_OK(SetNodeState(collection, victim, proto::NodeIntent::REMOVED));
  ASSERT_OK_AND_ASSIGN(const ClusterDescription cluster,
                       collection.GetNodes()
                           .GetService(collection.GetClientIndex())
                           .DescribeCluster());
  EXPECT_EQ(cluster.nodes.size(), 3);
  EXPECT_EQ(cluster.collections[0].under_replicated_segment_count, 0);
  collection.VerifyRows();
}

TEST(LayoutTest, ShuffleFinishesAfterACrashAtAnyStep) {
  for (int step = 0; step < 16 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    MaintainedCollection collection({.seed = static_cast<uint64_t>(step)});
    ImportTestRows(collection);
    SimulatedNodes& nodes = collection.GetNodes();
    nodes.GetExecutorDelays().background = {10ms, 30ms};
    const size_t victim = step % 2 == 0 ? collection.FindController().value()
                                        : (collection.GetClientIndex() + 1) % 4;
    const auto job_id = collection.Call(&Service::StartCompaction, kName, true);
    nodes.RunFor(step * 60ms);
    nodes.CrashNode(victim);
    collection.DeleteRows(0, 50);
    collection.UpsertRows(40, 20);
    nodes.RunFor(step % 4 < 2 ? 1s : 20s);
    nodes.StartNode(victim);
    EXPECT_OK(collection.WaitForJob(job_id));
    EXPECT_TRUE(collection.WaitForManifest(IsSharded, 30s));
    collection.VerifyRows();
  }
}

}  // namespace
}  // namespace sivf
