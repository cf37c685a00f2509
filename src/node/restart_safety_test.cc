// A restart is permitted only while every copy has a ready second one.

#include <algorithm>
#include <string>
#include <vector>

#include "base/logging.h"
#include "metadata/import_parts.h"
#include "node/maintained_collection.h"
#include "worker/files/file_key.h"

namespace sivf {
namespace {

using absl::StatusCode;

size_t ParseNodeIndex(const NodeId& node_id) {
  return std::stoul(node_id.substr(1));
}

class RestartSafetyTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kNodeCount = 5;

  RestartSafetyTest() {
    SetMinimumSeverity(Severity::kError);
    collection_.SetClientIndex(GetReplicaIndexes().front());
  }

  std::vector<size_t> GetReplicaIndexes() {
    std::vector<size_t> indexes;
    for (const NodeId& node_id :
         collection_.GetCollection().GetLog().GetStatus().replica_node_ids) {
      indexes.push_back(ParseNodeIndex(node_id));
    }
    return indexes;
  }

  // Returns a node without a log replica, after it has received a segment.
  size_t CreateSegmentHolder() {
    const std::vector<size_t> replicas = GetReplicaIndexes();
    size_t index = 0;
    while (std::ranges::count(replicas, index) > 0) ++index;
    for (RowId first_id = 0; !HoldsSegment(index); first_id += 1000) {
      SIVF_CHECK(first_id < 20'000);
      EXPECT_OK(collection_.WaitForJob(
          collection_.StartImport({collection_.GenerateRows(first_id, 1000)})
              .value()));
    }
    return index;
  }

  bool HoldsSegment(size_t index) {
    return std::ranges::any_of(
        collection_.GetManifest().segments(), [&](const auto& segment) {
          return std::ranges::count(segment.node_ids(),
                                    nodes_.GetNodeId(index)) > 0;
        });
  }

  // Crashes the node, which loses its unsynced copy of `part`.
  void LosePart(const NodeId& node_id, const proto::ImportPartInfo& part) {
    const size_t index = ParseNodeIndex(node_id);
    nodes_.CrashNode(index, SimulatedCluster::CrashMode::kProcessKill);
    EXPECT_OK(nodes_.GetFileSystem(index).RemovePath(
        absl::StrFormat("/data/files/%d/%s", collection_id_,
                        GetFileKey(part.file()).GetFileName())));
  }

  absl::Status CheckRestartSafety() {
    return collection_.Call(&Service::CheckRestartSafety);
  }

  bool WaitUntilRestartIsSafe() {
    for (int second = 0; second < 600; ++second) {
      if (CheckRestartSafety().ok()) return true;
      nodes_.RunFor(1s);
    }
    return false;
  }

  MaintainedCollection collection_{{GetParam(), kNodeCount}};
  SimulatedNodes& nodes_ = collection_.GetNodes();
  const CollectionId collection_id_ = collection_.GetCollection().GetId();
};

TEST_P(RestartSafetyTest, FailsFromTheCrashOfAHolderUntilItsRepair) {
  const size_t holder = CreateSegmentHolder();
  ASSERT_TRUE(WaitUntilRestartIsSafe());
  nodes_.CrashNode(holder);
  EXPECT_THAT(CheckRestartSafety(),
              IsError(StatusCode::kUnavailable, "a segment is on 1 ready"));
  ASSERT_TRUE(WaitUntilRestartIsSafe());
  EXPECT_FALSE(HoldsSegment(holder));
}

TEST_P(RestartSafetyTest, FailsWhileAHolderWithALeaseIsUnreachable) {
  const size_t holder = CreateSegmentHolder();
  ASSERT_TRUE(WaitUntilRestartIsSafe());
  nodes_.IsolateNodeFromPeers(holder);
  EXPECT_THAT(CheckRestartSafety(),
              IsError(StatusCode::kUnavailable, "a segment is on 1 ready"));
  nodes_.HealPartitions();
  EXPECT_TRUE(WaitUntilRestartIsSafe());
}

TEST_P(RestartSafetyTest, FailsFromTheCrashOfAReplicaUntilItsReplacement) {
  ASSERT_TRUE(WaitUntilRestartIsSafe());
  const size_t replica = GetReplicaIndexes().back();
  nodes_.CrashNode(replica);
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (index == replica) continue;
    EXPECT_THAT(nodes_.Call(index, &Service::CheckRestartSafety),
                IsError(StatusCode::kUnavailable, nodes_.GetNodeId(replica)));
  }
  ASSERT_TRUE(WaitUntilRestartIsSafe());
  EXPECT_THAT(GetReplicaIndexes(), testing::Not(testing::Contains(replica)));
}

TEST_P(RestartSafetyTest, FailsOnTheLeaderWhileItsFollowersAreDisconnected) {
  ASSERT_TRUE(WaitUntilRestartIsSafe());
  const std::vector<size_t> replicas = GetReplicaIndexes();
  nodes_.CutLink(replicas[1], replicas[2]);
  nodes_.RunFor(15s);
  EXPECT_THAT(CheckRestartSafety(),
              IsError(StatusCode::kUnavailable, "its log is on 1 ready"));
  nodes_.HealPartitions();
  EXPECT_TRUE(WaitUntilRestartIsSafe());
}

TEST_P(RestartSafetyTest, ImportSurvivesSuccessivePowerLossesOfBothHolders) {
  const RowBatch rows = collection_.GenerateRows(0, 100);
  ASSERT_OK_AND_ASSIGN(
      const std::string job_id,
      collection_.UploadParts(GetReplicaIndexes().back(), {rows}));
  nodes_.RunFor(1s);
  const proto::ImportPartInfo part = collection_.GetManifest().jobs(0).parts(0);
  for (const NodeId& node_id : GetPartHolders(part)) {
    ASSERT_TRUE(WaitUntilRestartIsSafe());
    LosePart(node_id, part);
    nodes_.StartNode(ParseNodeIndex(node_id));
    ASSERT_TRUE(nodes_.WaitUntilReady());
  }
  ASSERT_OK(collection_.Call(&Service::CommitImport, job_id,
                             ImportOptions{1, false}));
  ASSERT_OK(collection_.WaitForJob(job_id));
  collection_.ExpectRows(rows);
  collection_.VerifyRows();
}

TEST_P(RestartSafetyTest, LossOfBothCopiesOfAPartLeavesTheNodesReady) {
  ASSERT_OK(collection_.UploadParts(0, {collection_.GenerateRows(0, 100)}));
  nodes_.RunFor(1s);
  const proto::ImportPartInfo part = collection_.GetManifest().jobs(0).parts(0);
  for (const NodeId& node_id : GetPartHolders(part)) LosePart(node_id, part);
  for (const NodeId& node_id : GetPartHolders(part)) {
    nodes_.StartNode(ParseNodeIndex(node_id));
  }
  ASSERT_TRUE(nodes_.WaitUntilReady());
  nodes_.RunFor(10s);
  EXPECT_THAT(CheckRestartSafety(),
              IsError(StatusCode::kUnavailable, "import"));
}

TEST_P(RestartSafetyTest, MessagesNameNoCollection) {
  const std::vector<size_t> replicas = GetReplicaIndexes();
  for (const size_t index : {replicas[1], replicas[2]}) nodes_.PauseNode(index);
  nodes_.RunFor(10s);
  for (const absl::Status& status :
       {nodes_.GetService(replicas[0]).CheckReadiness(),
        CheckRestartSafety()}) {
    EXPECT_THAT(status, IsError(StatusCode::kUnavailable, "collection"));
    EXPECT_THAT(std::string(status.message()),
                testing::Not(testing::HasSubstr(MaintainedCollection::kName)));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestartSafetyTest,
                         testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace sivf
