// When a replica reports that another one may be stopped.

#include "log/log_test_fixture.h"

namespace sivf {
namespace {

class LogReadinessTest : public LogTestFixture {
 protected:
  LogStatus GetStatus(size_t node) {
    return cluster_->GetLog(node).GetStatus();
  }

  // Expects that the other two replicas exclude `failed_node`, and recover from
  // a restart of both.
  void ExpectExclusion(size_t failed_node, size_t first, size_t second) {
    cluster_->RunFor(5s);
    EXPECT_FALSE(GetStatus(failed_node).is_caught_up);
    EXPECT_EQ(GetStatus(first).excluded_node_id,
              cluster_->GetNodeId(failed_node));
    cluster_->RestartNode(first);
    cluster_->RestartNode(second);
    AppendEntries(first, 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogReadinessTest,
                         ::testing::Range<uint64_t>(1, 9));

TEST_P(LogReadinessTest, ExcludesAFollowerWhileItsDiskIsFull) {
  StartCluster(3);
  cluster_->GetFileSystem(follower_).SetDiskFull(true);
  AppendEntries(leader_, 1);
  ExpectExclusion(follower_, leader_, other_follower_);
  cluster_->RunFor(1s);
  EXPECT_EQ(GetStatus(leader_).excluded_node_id,
            cluster_->GetNodeId(follower_));

  cluster_->GetFileSystem(follower_).SetDiskFull(false);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
}

TEST_P(LogReadinessTest, ExcludesALeaderWhileItsDiskIsFull) {
  StartCluster(3);
  cluster_->GetFileSystem(leader_).SetDiskFull(true);
  AppendEntries(leader_, 1);
  ExpectExclusion(leader_, follower_, other_follower_);

  cluster_->GetFileSystem(leader_).SetDiskFull(false);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
}

TEST_P(LogReadinessTest, ExcludesAnIdleReplicaWhoseProbeFails) {
  StartCluster(3);
  cluster_->RunFor(1s);
  cluster_->GetFileSystem(follower_).SetSyncFailing(true);
  cluster_->GetService(follower_).ProbeStorage();
  ExpectExclusion(follower_, leader_, other_follower_);
}

TEST_P(LogReadinessTest, AllReplicasStayCaughtUpWhileAllDisksAreFull) {
  StartCluster(3);
  for (size_t node = 0; node < 3; ++node) {
    cluster_->GetFileSystem(node).SetDiskFull(true);
  }
  EXPECT_FALSE(cluster_->Append(leader_, MakePayload()).ok());
  EXPECT_TRUE(cluster_->IsCaughtUp());
  EXPECT_FALSE(GetStatus(leader_).can_write);
}

TEST_P(LogReadinessTest, ResumedReplicaIsCaughtUpOnlyOnceItHasSynced) {
  StartCluster(3);
  cluster_->PauseNode(follower_);
  cluster_->RunFor(5s);
  payload_suffix_ = std::string(1 << 20, 'x');
  AppendEntries(leader_, 20);
  cluster_->GetExecutorDelays().disk = {300ms, 300ms};
  cluster_->ResumeNode(follower_);
  ASSERT_TRUE(cluster_->RunUntil(
      [&] { return GetStatus(follower_).is_caught_up; }, 20s));
  EXPECT_GE(cluster_->GetAppliedIndex(follower_), last_index_);
  cluster_->CrashNode(follower_);
  cluster_->IsolateNodeFromPeers(follower_);
  cluster_->StartNode(follower_);
  cluster_->RunFor(5s);
  EXPECT_GE(cluster_->GetAppliedIndex(follower_), last_index_);
}

TEST_P(LogReadinessTest, NewInstanceWaitsUntilTheStoreNamesIt) {
  StartCluster(3);
  cluster_->RunFor(1s);
  cluster_->GetStore().SetReachable(cluster_->GetHostName(leader_), false);
  cluster_->RestartNode(follower_);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->RunFor(5s);
  EXPECT_FALSE(GetStatus(follower_).is_instance_stored);

  cluster_->HealPartitions();
  cluster_->RunFor(5s);
  EXPECT_TRUE(GetStatus(follower_).is_instance_stored);
}

}  // namespace
}  // namespace sivf
