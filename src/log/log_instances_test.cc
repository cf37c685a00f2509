// Replaced processes, excluded replicas and cut links.

#include "base/test_support.h"
#include "log/log_test_fixture.h"

namespace sivf {
namespace {

using absl::StatusCode;
using ::testing::HasSubstr;

class LogInstancesTest : public LogTestFixture {
 protected:
  // Starts a second process of the node on an empty disk, and returns its
  // machine. Only `informed_nodes` learn its address.
  size_t StartReplacement(size_t node,
                          const std::vector<size_t>& informed_nodes) {
    const size_t machine = cluster_->AddMachine(cluster_->GetNodeId(node));
    cluster_->TakeOverNode(machine);
    for (const size_t other : informed_nodes) cluster_->RefreshAddresses(other);
    return machine;
  }

  void ExcludeOtherFollower() {
    cluster_->CrashNode(other_follower_);
    cluster_->RunFor(5s);
    ASSERT_EQ(GetExcludedNodeId(follower_),
              cluster_->GetNodeId(other_follower_));
    AppendEntries(leader_, 3);
  }

  NodeId GetExcludedNodeId(size_t node) {
    return cluster_->GetLog(node).GetStatus().excluded_node_id;
  }

  void ExpectNoReadOrWrite(size_t node) {
    EXPECT_FALSE(cluster_->Read(node).ok()) << "node " << node;
    EXPECT_FALSE(cluster_->Append(node, MakePayload()).ok()) << "node " << node;
  }

  // Restarts the remaining pair, with `image` as the follower's disk.
  void ExpectPairWaitsAfterRollback(const MemoryFileSystem::Image& image) {
    cluster_->CrashNode(follower_);
    cluster_->GetFileSystem(follower_).RestoreImage(image);
    cluster_->RestartNode(leader_);
    cluster_->StartNode(follower_);
    ExpectNoReadOrWrite(leader_);
    cluster_->StartNode(other_follower_);
    ExpectFreshRead(follower_);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogInstancesTest,
                         ::testing::Range<uint64_t>(0, 5));

TEST_P(LogInstancesTest, LeaderThatWasCutOffSuspendsNoReplica) {
  StartCluster(3);
  AppendEntries(leader_, 1);
  // Without the store, the others elect no leader.
  cluster_->GetStore().SetAvailable(false);
  cluster_->IsolateNodeFromPeers(leader_);
  cluster_->RunFor(5s);
  cluster_->HealPartitions();
  cluster_->RunFor(2s);

  // A suspension would be an entry.
  const LogIndex expected_index = last_index_ + 1;
  AppendEntries(leader_, 1);
  EXPECT_EQ(last_index_, expected_index);
}

TEST_P(LogInstancesTest, FormerProcessFormsNoQuorumAndStops) {
  for (const bool is_leader : {false, true}) {
    StartCluster(3);
    if (is_leader) std::swap(leader_, follower_);
    cluster_->PauseNode(follower_);
    const size_t replacement = StartReplacement(follower_, {leader_});
    if (is_leader) cluster_->RunFor(2s);
    cluster_->RefreshAddresses(other_follower_);
    ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
    cluster_->GetContext(other_follower_)
        .transport.SetAddress(cluster_->GetNodeId(follower_),
                              cluster_->GetAddress(follower_));
    cluster_->PartitionNodes({leader_, replacement});
    cluster_->ResumeNode(follower_);
    ExpectNoReadOrWrite(other_follower_);
    EXPECT_THAT(cluster_->GetStopReason(follower_),
                IsError(StatusCode::kAborted, "has replaced this one"));
    AppendEntries(replacement, 1);
  }
}

TEST_P(LogInstancesTest,
       ReplacementWaitsForTheReplicaThatTheFormerProcessReaches) {
  StartCluster(3);
  const size_t replacement = StartReplacement(follower_, {leader_});
  cluster_->PartitionNodes({leader_, replacement});
  ExpectNoReadOrWrite(replacement);
  AppendEntries(other_follower_, 1);
  cluster_->HealPartitions();
  cluster_->CrashNode(follower_);
  cluster_->RefreshAddresses(other_follower_);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
  ExpectFreshRead(replacement);
}

TEST_P(LogInstancesTest, LeaderWithStaleAddressDoesNotReadmitFormerProcess) {
  StartCluster(3);
  // The former process hears the leader, but none of the later entries.
  cluster_->PauseNode(follower_);
  const size_t replacement =
      StartReplacement(follower_, {leader_, other_follower_});
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->GetContext(leader_).transport.SetAddress(
      cluster_->GetNodeId(follower_), cluster_->GetAddress(follower_));
  cluster_->CutLink(follower_, other_follower_);
  cluster_->ResumeNode(follower_);
  cluster_->RunFor(10s);
  EXPECT_FALSE(cluster_->IsRunning(follower_));
  cluster_->RefreshAddresses(leader_);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
  EXPECT_OK(cluster_->GetStopReason(replacement));
}

TEST_P(LogInstancesTest, ProcessReplacedBeforeTheFirstElectionFormsNoQuorum) {
  cluster_ = std::make_unique<LogTestCluster>(GetParam(), 3);
  cluster_->CrashNode(0);
  SimulatedStore& store = cluster_->GetStore();
  // Nodes 1 and 2 find that the log is new, but claim no epoch.
  for (const size_t node : {1, 2})
    store.SetReachable(cluster_->GetHostName(node), false);
  for (const size_t node : {1, 2}) {
    store.SetReachable(cluster_->GetHostName(node), true);
    const size_t byte_count = GetStoredByteCount(node);
    ASSERT_TRUE(cluster_->RunUntil(
        [&] { return GetStoredByteCount(node) > byte_count; }, 5s));
    store.SetReachable(cluster_->GetHostName(node), false);
    cluster_->RunFor(1s);
  }
  const auto has_record = [&] {
    return store.GetImage().entries.contains(
        MakeLogRecordKey(LogTestCluster::kCollectionId));
  };
  ASSERT_FALSE(has_record());

  const size_t replacement = StartReplacement(1, {});
  cluster_->StartNode(0);
  cluster_->PartitionNodes({0, replacement});
  // The other side claims an epoch, but cannot publish its configuration.
  ASSERT_TRUE(cluster_->RunUntil(has_record, 5s));
  cluster_->RunFor(2ms);
  store.SetAvailable(false);
  AppendEntries(0, 1);
  store.SetAvailable(true);
  for (size_t node = 0; node <= replacement; ++node) {
    store.SetReachable(cluster_->GetHostName(node), node == 1 || node == 2);
  }
  ExpectNoReadOrWrite(2);
}

TEST_P(LogInstancesTest, RemainingPairSurvivesRestartsOfEitherAndOfBoth) {
  StartCluster(3, kSmallLogOptions);
  ExcludeOtherFollower();
  for (const CrashMode mode :
       {CrashMode::kProcessKill, CrashMode::kPowerLoss}) {
    for (const std::vector<size_t>& nodes :
         {std::vector{leader_}, {follower_}, {leader_, follower_}}) {
      for (const size_t node : nodes) cluster_->RestartNode(node, mode);
      EXPECT_LT(Measure([&] { ExpectFreshRead(nodes[0]); }), 2s);
      AppendEntries(follower_, 10);
      ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
    }
  }
  cluster_->StartNode(other_follower_);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->CrashNode(leader_);
  AppendEntries(other_follower_, 1);
}

TEST_P(LogInstancesTest, RunningLeaderOfThePairRecoversAnEmptyFollower) {
  StartCluster(3);
  ExcludeOtherFollower();
  WipeNode(follower_);
  ExpectFreshRead(follower_);
  AppendEntries(follower_, 1);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
}

TEST_P(LogInstancesTest, EmptyInstanceOfThePairCountsOnlyAfterItsRecovery) {
  StartCluster(3);
  ExcludeOtherFollower();
  cluster_->GetStore().SetAvailable(false);
  WipeNode(follower_, CrashMode::kPowerLoss);
  ExpectNoReadOrWrite(leader_);
  EXPECT_THAT(GetWaitingReason(follower_), HasSubstr("restarted with missing"));
  cluster_->GetStore().SetAvailable(true);
  ExpectFreshRead(follower_);
  AppendEntries(follower_, 1);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
}

TEST_P(LogInstancesTest, RebootedFollowerWaitsUnlessTheThirdIsExcluded) {
  StartCluster(3);
  cluster_->CrashNode(other_follower_);
  AppendEntries(leader_, 3);
  WipeNode(follower_, CrashMode::kPowerLoss);
  ExpectNoReadOrWrite(leader_);
  cluster_->StartNode(other_follower_);
  ExpectFreshRead(follower_);
}

TEST_P(LogInstancesTest, ReplacementInThePairFencesTheFormerProcess) {
  StartCluster(3);
  ExcludeOtherFollower();
  cluster_->PauseNode(follower_);
  const size_t replacement = StartReplacement(follower_, {leader_});
  AppendEntries(replacement, 3);
  cluster_->StartNode(other_follower_);
  cluster_->GetContext(other_follower_)
      .transport.SetAddress(cluster_->GetNodeId(follower_),
                            cluster_->GetAddress(follower_));
  cluster_->PartitionNodes({leader_, replacement});
  cluster_->ResumeNode(follower_);
  ExpectNoReadOrWrite(other_follower_);
  AppendEntries(replacement, 1);
}

TEST_P(LogInstancesTest, PairContinuesIfItsLeaderReturnsWithAnEmptyDisk) {
  for (const CrashMode mode :
       {CrashMode::kProcessKill, CrashMode::kPowerLoss}) {
    StartCluster(3);
    ExcludeOtherFollower();
    WipeNode(leader_, mode);
    ExpectFreshRead(leader_);
    AppendEntries(leader_, 1);
    EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
  }
}

TEST_P(LogInstancesTest, PairWaitsIfBothRestartAndOneHasAnEmptyDisk) {
  StartCluster(3);
  ExcludeOtherFollower();
  WipeNode(leader_);
  cluster_->RestartNode(follower_, CrashMode::kProcessKill);
  ExpectNoReadOrWrite(follower_);
  cluster_->StartNode(other_follower_);
  ExpectFreshRead(leader_);
  AppendEntries(leader_, 1);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
}

TEST_P(LogInstancesTest, PairWaitsIfOneDiskLacksTheExclusion) {
  StartCluster(3);
  const auto image = cluster_->GetFileSystem(follower_).SaveImage();
  ExcludeOtherFollower();
  ExpectPairWaitsAfterRollback(image);
}

TEST_P(LogInstancesTest, PairWaitsIfOneDiskIsRolledBackToARevokedExclusion) {
  StartCluster(3);
  ExcludeOtherFollower();
  const auto image = cluster_->GetFileSystem(leader_).SaveImage();
  cluster_->StartNode(other_follower_);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->CrashNode(follower_);
  AppendEntries(leader_, 3);
  cluster_->CrashNode(leader_);
  cluster_->CrashNode(other_follower_);
  cluster_->GetFileSystem(leader_).RestoreImage(image);
  cluster_->StartNode(leader_);
  cluster_->StartNode(follower_);
  ExpectNoReadOrWrite(leader_);
  cluster_->StartNode(other_follower_);
  ExpectFreshRead(leader_);
}

TEST_P(LogInstancesTest, PairWaitsIfItsDisksHoldDifferentExclusions) {
  StartCluster(3);
  ExcludeOtherFollower();
  const auto image = cluster_->GetFileSystem(follower_).SaveImage();
  cluster_->StartNode(other_follower_);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  ExcludeOtherFollower();
  ExpectPairWaitsAfterRollback(image);
}

TEST_P(LogInstancesTest, ExcludedReplicaCountsOnlyAfterBothOthersRevoke) {
  StartCluster(3);
  ExcludeOtherFollower();
  cluster_->CrashNode(follower_);
  cluster_->StartNode(other_follower_);
  ExpectNoReadOrWrite(leader_);
  EXPECT_THAT(GetWaitingReason(other_follower_), HasSubstr("is excluded"));
  cluster_->StartNode(follower_);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
  ExpectFreshRead(other_follower_);
}

// The former leader, the excluded replica and the store end in the same states
// as if the follower had merely failed. The two losses of state do not overlap.
TEST_P(LogInstancesTest, FormerLeaderCannotRevokeAnExclusionWithAnOlderStore) {
  StartCluster(3);
  ExcludeOtherFollower();
  cluster_->RunFor(5s);
  const SimulatedStore::Image image = cluster_->GetStore().GetImage();
  cluster_->PauseNode(leader_);
  const size_t replacement = StartReplacement(leader_, {follower_});
  AppendEntries(replacement, 3);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->RunFor(5s);
  ASSERT_TRUE(cluster_->GetLog(replacement).GetStatus().is_instance_stored);

  cluster_->IsolateNode(replacement);
  cluster_->IsolateNode(follower_);
  cluster_->GetStore().RestoreImage(image);
  cluster_->StartNode(other_follower_);
  cluster_->GetContext(other_follower_)
      .transport.SetAddress(cluster_->GetNodeId(leader_),
                            cluster_->GetAddress(leader_));
  cluster_->ResumeNode(leader_);
  ExpectNoReadOrWrite(leader_);
}

TEST_P(LogInstancesTest, ExcludedReplicaIsNotCaughtUpBeforeItLearnsOfThat) {
  StartCluster(3);
  for (const size_t node : {follower_, leader_}) {
    cluster_->IsolateNode(node);
    ASSERT_TRUE(cluster_->RunUntil(
        [&] { return !GetExcludedNodeId(other_follower_).empty(); }, 10s));
    EXPECT_FALSE(cluster_->GetLog(node).GetStatus().is_caught_up);
    cluster_->HealPartitions();
    ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
    cluster_->RunFor(10ms);
    EXPECT_EQ(GetExcludedNodeId(other_follower_), "");
  }
}

TEST_P(LogInstancesTest, ContinuesThroughAnotherNodeWhenALinkToTheLeaderIsCut) {
  for (const bool is_replica : {false, true}) {
    StartCluster(is_replica ? 3 : 4);
    const size_t node = is_replica ? follower_ : 3;
    cluster_->CutLink(node, leader_);
    EXPECT_LT(Measure([&] { AppendEntries(node, 1); }), 3500ms);
    cluster_->RunFor(10s);
    EXPECT_LT(Measure([&] { AppendEntries(node, 10); }), 500ms);
    EXPECT_EQ(GetExcludedNodeId(leader_), "");
    if (!is_replica) ASSERT_OK(ReplaceReplica(node, follower_, node));
    cluster_->HealPartitions();
    cluster_->RunFor(2s);
    // The direct link is in use again.
    cluster_->PauseNode(other_follower_);
    EXPECT_LT(Measure([&] { AppendEntries(node, 1); }), 100ms);
  }
}

}  // namespace
}  // namespace sivf
