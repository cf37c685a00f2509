// A single link between two nodes is cut, and both still reach the store.

#include "base/logging.h"
#include "controller/policy/placement.h"
#include "metadata/manifest.h"
#include "node/maintained_collection.h"

namespace sivf {
namespace {

constexpr size_t kNodeCount = 5;

size_t GetNodeIndex(const NodeId& node_id) {
  return std::stoul(node_id.substr(1));
}

LogStatus GetLogStatus(MaintainedCollection& collection) {
  return collection.GetCollection().GetLog().GetStatus();
}

// The parameter is the seed.
class CutLinkTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    SetMinimumSeverity(Severity::kError);
    collection_.UpsertRows(0, 50);
    controller_ = collection_.FindController().value();
    // The other three nodes become the replicas.
    for (size_t spare = 0; spare < kNodeCount; ++spare) {
      const std::vector<NodeId> replicas =
          GetLogStatus(collection_).replica_node_ids;
      if (IsControllerOrClient(spare) ||
          std::ranges::count(replicas, nodes_.GetNodeId(spare)) > 0) {
        continue;
      }
      const size_t client = collection_.GetClientIndex();
      const NodeId old_id =
          *std::ranges::find_if(replicas, [&](const NodeId& id) {
            return IsControllerOrClient(GetNodeIndex(id));
          });
      ASSERT_OK(nodes_.RunTask(
          client, collection_.GetCollection().GetLog().ReplaceReplica(
                      old_id, nodes_.GetNodeId(spare),
                      nodes_.GetContext(client).loop.GetTime() + 10s,
                      /*check=*/nullptr)));
    }
    ASSERT_FALSE(IsControllerOrClient(GetLeader()));
  }

  bool IsControllerOrClient(size_t node_index) const {
    return node_index == controller_ ||
           node_index == collection_.GetClientIndex();
  }

  size_t GetLeader() {
    return GetNodeIndex(GetLogStatus(collection_).replica_node_ids[0]);
  }

  MaintainedCollection collection_{
      {.seed = GetParam(), .node_count = kNodeCount, .segment_rows = 20}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  size_t controller_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, CutLinkTest, testing::Range<uint64_t>(1, 5));

TEST_P(CutLinkTest, CoordinatorWritesWithoutItsLinkToTheLogLeader) {
  nodes_.CutLink(collection_.GetClientIndex(), GetLeader());
  const MonotonicTime start_time = nodes_.GetTime();
  collection_.UpsertRows(50, 10);
  collection_.DeleteRows(0, 10);
  EXPECT_LT(nodes_.GetTime() - start_time, 4s);
  EXPECT_THAT(
      nodes_.GetService(collection_.GetClientIndex())
          .DescribeCluster()
          ->relay_node_ids,
      testing::ElementsAre(testing::Key(nodes_.GetNodeId(GetLeader()))));
  collection_.VerifyRows();
}

TEST_P(CutLinkTest, ControllerRunsJobsAndRepairsWithoutItsLinkToTheLogLeader) {
  const size_t leader = GetLeader();
  nodes_.CutLink(controller_, leader);
  const MonotonicTime start_time = nodes_.GetTime();
  ASSERT_OK(collection_.Compact());
  EXPECT_LT(nodes_.GetTime() - start_time, 15s);

  size_t lost = 0;
  while (lost == leader || IsControllerOrClient(lost)) ++lost;
  nodes_.CrashNode(lost);
  const NodeId lost_id = nodes_.GetNodeId(lost);
  EXPECT_TRUE(collection_.WaitForManifest(
      [&](const proto::Manifest& manifest) {
        return std::ranges::none_of(manifest.segments(),
                                    [&](const proto::SegmentInfo& segment) {
                                      return IsHolder(segment, lost_id);
                                    }) &&
               std::ranges::count(GetLogStatus(collection_).replica_node_ids,
                                  lost_id) == 0;
      },
      ControllerOptions().repair_delay + 30s));
  EXPECT_EQ(collection_.FindController(), controller_);
  collection_.VerifyRows();
}

TEST_P(CutLinkTest, HoldersImportWithoutALinkToEachOther) {
  collection_.UpsertRows(50, 350);
  ASSERT_OK(collection_.Compact());
  const auto segments = collection_.GetManifest().segments();
  const auto segment = std::ranges::find_if(segments, [&](const auto& info) {
    return !IsHolder(info, nodes_.GetNodeId(controller_)) &&
           !IsHolder(info, nodes_.GetNodeId(collection_.GetClientIndex()));
  });
  ASSERT_NE(segment, segments.end());
  const NodeIds holders = GetHolders(*segment);
  nodes_.CutLink(GetNodeIndex(holders[0]), GetNodeIndex(holders[1]));
  const MonotonicTime start_time = nodes_.GetTime();
  // Every segment needs a new bitmap, and keeps most of its rows.
  RowBatch rows = collection_.GenerateRows(0, 100);
  for (RowId& id : rows.ids) id *= 4;
  ASSERT_OK(collection_.WaitForJob(collection_.StartImport({rows})));
  EXPECT_LT(nodes_.GetTime() - start_time, 30s);
  collection_.VerifyRows();
}

}  // namespace
}  // namespace sivf
