#include "log/log_methods.h"
#include "log/log_test_fixture.h"

namespace sivf {
namespace {

using absl::StatusCode;
using ::testing::Optional;
using ::testing::UnorderedElementsAre;

class ForcedRecoveryTest : public LogTestFixture {
 protected:
  // Leaves `leader_` as the only running node with the last entries. It has
  // restarted, so it cannot lead again.
  void LoseQuorumWithStaleReplica() {
    StartCluster(4);
    cluster_->CrashNode(other_follower_);
    cluster_->CrashNode(3);
    cluster_->RunFor(5s);
    AppendEntries(leader_, 3);
    cluster_->RunFor(1s);
    cluster_->CrashNode(follower_);
    ExpireLeases({follower_});
    cluster_->CrashNode(leader_);
    cluster_->StartNode(other_follower_);
    cluster_->StartNode(3);
    cluster_->RunFor(1s);
  }

  // Returns whether the nodes have the state after the last acknowledged entry.
  bool HasKeptAllEntries() {
    const auto& checksums = cluster_->GetHistory().checksums;
    return checksums.rbegin()->second == checksums.at(last_index_);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ForcedRecoveryTest,
                         ::testing::Range<uint64_t>(1, 9));

TEST_P(ForcedRecoveryTest, FailsWhileANodeWithALeaseIsSilent) {
  LoseQuorumWithStaleReplica();
  cluster_->StartNode(leader_);
  cluster_->PauseNode(leader_);
  EXPECT_THAT(ForceRecovery(3, {"n3"}),
              IsError(StatusCode::kUnavailable, cluster_->GetNodeId(leader_)));

  cluster_->ScheduleAfter(3s, [this] { cluster_->ResumeNode(leader_); });
  ASSERT_OK(ForceRecovery(3, {"n3"}));
  ExpectFreshRead(3);
  EXPECT_TRUE(HasKeptAllEntries());
}

TEST_P(ForcedRecoveryTest, WaitsForALoadingReplicaWithoutALease) {
  LoseQuorumWithStaleReplica();
  ExpireLeases({leader_});
  const DurationRange disk_delays = cluster_->GetExecutorDelays().disk;
  cluster_->GetExecutorDelays().disk = {3s, 3s};
  cluster_->StartNode(leader_);
  cluster_->RunFor(10ms);
  cluster_->GetExecutorDelays().disk = disk_delays;
  ASSERT_OK(ForceRecovery(3, {"n3"}));
  ExpectFreshRead(3);
  EXPECT_TRUE(HasKeptAllEntries());
}

TEST_P(ForcedRecoveryTest, IsRequiredAfterARollbackOfTheRemainingPair) {
  StartCluster(3);
  cluster_->CrashNode(other_follower_);
  ExpireLeases({other_follower_});
  cluster_->RunFor(6s);
  std::map<size_t, MemoryFileSystem::Image> images;
  for (const size_t node : {leader_, follower_}) {
    images[node] = cluster_->GetFileSystem(node).SaveImage();
  }
  AppendEntries(leader_, 3);
  cluster_->RunFor(4s);
  for (const auto& [node, image] : images) {
    cluster_->CrashNode(node);
    cluster_->GetFileSystem(node).RestoreImage(image);
    cluster_->StartNode(node);
  }
  EXPECT_FALSE(cluster_->Read(leader_).ok());
  ASSERT_OK_AND_ASSIGN(const auto kept_index, ForceRecovery(leader_, {}));
  EXPECT_THAT(kept_index, Optional(last_index_ - 3));
}

TEST_P(ForcedRecoveryTest, LeavesANewLogUnchanged) {
  for (Duration delay = 0ms; delay < 30ms; delay += 1ms) {
    cluster_ = std::make_unique<LogTestCluster>(GetParam(), 4);
    cluster_->RunFor(delay);
    ASSERT_OK_AND_ASSIGN(const auto kept_index, ForceRecovery(3, {"n3"}));
    EXPECT_EQ(kept_index, std::nullopt) << delay / 1ms << " ms";
  }
}

TEST_P(ForcedRecoveryTest, LeavesALogUnchangedWhoseReplicaRecoversFromALeader) {
  StartCluster(4);
  cluster_->CrashNode(other_follower_);
  ExpireLeases({other_follower_});
  cluster_->GetExecutorDelays().disk = {200ms, 200ms};
  WipeNode(follower_, CrashMode::kProcessKill);
  cluster_->RunFor(400ms);
  ASSERT_OK_AND_ASSIGN(const auto kept_index, ForceRecovery(3, {"n3"}));
  EXPECT_EQ(kept_index, std::nullopt);
}

TEST_P(ForcedRecoveryTest, RefusesARequestThatArrivesAfterAnElection) {
  StartCluster(4);
  proto::LogForceRequest request;
  request.set_collection_id(LogTestCluster::kCollectionId);
  for (const char* node_id : {"n0", "n1", "n2"}) {
    request.add_replica_node_ids(node_id);
  }
  const Rpc rpc = cluster_->GetContext(3).GetRpc();
  EXPECT_THAT(cluster_->RunTask(3, rpc.Call("n0", replication::kForceLeadership,
                                            request, cluster_->GetDeadline(3))),
              IsError(StatusCode::kAborted, "regained its quorum"));
  AppendEntries(3, 1);
  EXPECT_LT(last_index_, kForcedRecoveryIndexGap);
}

TEST_P(ForcedRecoveryTest, OverlappingRequestsRestartTheLogOnce) {
  for (const Duration delay : {0s, 3s, 10s}) {
    LoseQuorumWithStaleReplica();
    ExpireLeases({leader_});
    std::optional<absl::StatusOr<std::optional<LogIndex>>> first_result;
    Spawn(cluster_->GetContext(3).loop,
          cluster_->GetLog(3).ForceRecovery({"n3"}, {},
                                            /*are_nodes_stopped=*/true,
                                            cluster_->GetDeadline(3, 1min)),
          [&](const auto& result) { first_result = result; });
    cluster_->RunFor(delay);
    ASSERT_OK_AND_ASSIGN(const auto kept_index,
                         ForceRecovery(other_follower_, {"n3"}, {}, 1min));
    ASSERT_TRUE(
        cluster_->RunUntil([&] { return first_result.has_value(); }, 1min));
    ASSERT_OK(*first_result);
    EXPECT_EQ(**first_result, kept_index);
    EXPECT_THAT(cluster_->GetLog(3).GetStatus().last_kept_indexes,
                testing::ElementsAre(kept_index));
  }
}

TEST_P(ForcedRecoveryTest, NodesAgreeWhenAReplicaReturnsDuringTheRecovery) {
  for (Duration delay = 0s; delay < 7s; delay += 97ms) {
    last_index_ = 0;
    LoseQuorumWithStaleReplica();
    cluster_->StartNode(leader_);
    // Acknowledges a write as soon as the log has any leader.
    cluster_->ScheduleAfter(delay, [this] {
      cluster_->StartNode(follower_);
      Spawn(cluster_->GetContext(follower_).loop,
            cluster_->GetLog(follower_).Append(
                MakePayload(), cluster_->GetDeadline(follower_)),
            [this](const absl::StatusOr<LogIndex>& index) {
              last_index_ = index.value_or(last_index_);
            });
    });
    ASSERT_OK(ForceRecovery(3, {"n3"}));
    cluster_->RunFor(8s);
    for (size_t node = 0; node < 4; ++node) ExpectFreshRead(node);
    EXPECT_TRUE(HasKeptAllEntries()) << delay / 1ms << " ms";
  }
}

TEST_P(ForcedRecoveryTest, ReportsNoIndexOfAnUnreplicatedEntry) {
  StartCluster(4);
  cluster_->RunFor(1s);
  const LogIndex shared_index = cluster_->GetHistory().GetLastIndex();
  cluster_->CrashNode(3);
  cluster_->IsolateNode(leader_);
  for (int i = 0; i < 20; ++i) {
    Spawn(cluster_->GetContext(leader_).loop,
          cluster_->GetLog(leader_).Append(MakePayload(),
                                           cluster_->GetDeadline(leader_)),
          [](const absl::StatusOr<LogIndex>& /*index*/) {});
  }
  cluster_->RunFor(100ms);
  cluster_->CrashNode(leader_);
  AppendEntries(follower_, 3);
  cluster_->CrashNode(follower_);
  cluster_->CrashNode(other_follower_);
  ExpireLeases({follower_, other_follower_});
  cluster_->HealPartitions();
  // The recovered history differs from the lost one by design.
  cluster_->GetHistory() = {};
  cluster_->StartNode(leader_);
  cluster_->StartNode(3);

  ASSERT_OK_AND_ASSIGN(const auto kept_index, ForceRecovery(3, {"n3"}));
  EXPECT_THAT(kept_index, Optional(::testing::Le(shared_index)));
}

TEST_P(ForcedRecoveryTest, OutranksEpochsThatOnlyTheLostReplicasKnow) {
  StartCluster(4);
  cluster_->CrashNode(other_follower_);
  cluster_->CrashNode(3);
  cluster_->RunFor(5s);
  for (int i = 0; i < 3; ++i) {
    cluster_->RestartNode(leader_);
    cluster_->RestartNode(follower_);
    AppendEntries(leader_, 1);
  }
  cluster_->CrashNode(leader_);
  cluster_->CrashNode(follower_);
  ExpireLeases({leader_, follower_});
  cluster_->GetStore().RestoreImage({});
  cluster_->StartNode(other_follower_);
  cluster_->StartNode(3);
  ASSERT_OK(ForceRecovery(3, {"n3"}, /*zones=*/{}, 30s));
  AppendEntries(3, 1);

  cluster_->StartNode(leader_);
  cluster_->StartNode(follower_);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp(20s));
  for (size_t node = 0; node < 4; ++node) ExpectFreshRead(node);
  EXPECT_TRUE(HasKeptAllEntries());
}

TEST_P(ForcedRecoveryTest, SelectsSparesOfOtherZones) {
  StartCluster(6);
  cluster_->CrashNode(follower_);
  cluster_->CrashNode(other_follower_);
  ExpireLeases({follower_, other_follower_});
  const ZoneMap zones({{cluster_->GetNodeId(leader_), "a"},
                       {"n3", "a"},
                       {"n4", "b"},
                       {"n5", "c"}});
  ASSERT_OK(ForceRecovery(3, {"n3", "n4", "n5"}, zones));
  EXPECT_THAT(cluster_->GetReplicaIndexes(3),
              UnorderedElementsAre(leader_, 4, 5));
}

}  // namespace
}  // namespace sivf
