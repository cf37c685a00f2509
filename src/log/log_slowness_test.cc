// Elections and transfers whose steps outlast their initial timeouts.

#include "log/log_methods.h"
#include "log/log_test_fixture.h"

namespace sivf {
namespace {

class LogSlownessTest : public LogTestFixture {
 protected:
  // Crashes the leader, and expects that its successor commits an entry.
  void ExpectFailover(Duration timeout) {
    cluster_->CrashNode(leader_);
    EXPECT_OK(cluster_->RunTask(
        follower_,
        cluster_->GetLog(follower_).Append(
            MakePayload(), cluster_->GetDeadline(follower_, timeout))));
  }

  // Calls `method` on `node`, with a timeout of 100 ms.
  template <typename Request, typename Response>
  absl::StatusOr<Response> CallNode(size_t node,
                                    Method<Request, Response> method,
                                    Request request) {
    request.set_collection_id(LogTestCluster::kCollectionId);
    return cluster_->RunTask(node,
                             cluster_->GetContext(node).GetRpc().Call(
                                 cluster_->GetNodeId(node), method, request,
                                 cluster_->GetDeadline(node, 100ms)));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, LogSlownessTest,
                         ::testing::Range<uint64_t>(1, 9));

TEST_P(LogSlownessTest, ElectsALeaderWhileTheStoreIsSlow) {
  for (const Duration latency : {600ms, 1500ms}) {
    StartCluster(3);
    cluster_->RunFor(1s);
    cluster_->GetStore().SetLatency({latency, latency * 3 / 2});
    ExpectFailover(40s);
  }
}

TEST_P(LogSlownessTest, ElectsALeaderWhileSyncsWaitInALongQueue) {
  StartCluster(3);
  cluster_->RunFor(1s);
  cluster_->GetExecutorDelays().disk = {8s, 12s};
  ExpectFailover(2min);
}

TEST_P(LogSlownessTest, StartsNoElectionWhileTheLaterOfTwoVotesAwaitsItsSync) {
  StartCluster(3);
  cluster_->RunFor(1s);
  cluster_->GetExecutorDelays().disk = {10s, 10s};
  cluster_->CrashNode(leader_);
  // Both replicas start to sync the first vote.
  cluster_->RunFor(3s);
  const uint64_t first_epoch = cluster_->GetStoredRecord().epoch();
  for (const size_t node : {follower_, other_follower_}) {
    ASSERT_OK_AND_ASSIGN(
        const proto::LogReplicaStatus status,
        CallNode(node, replication::kGetStatus, proto::LogStatusRequest()));
    ASSERT_EQ(status.promised_epoch(), first_epoch);
    proto::LogVoteRequest request;
    request.set_epoch(first_epoch + 1);
    *request.mutable_last() = status.last();
    ASSERT_TRUE(absl::IsDeadlineExceeded(
        CallNode(node, replication::kVote, request).status()));
  }

  // Only the first vote is synced after this.
  cluster_->RunFor(14s);
  EXPECT_EQ(cluster_->GetStoredRecord().epoch(), first_epoch);

  // The second vote has no candidate, so another election must follow its sync.
  EXPECT_OK(cluster_->RunTask(
      follower_, cluster_->GetLog(follower_).Append(
                     MakePayload(), cluster_->GetDeadline(follower_, 2min))));
}

TEST_P(LogSlownessTest, ExcludesAReplicaWhileItsSyncHangs) {
  for (const bool is_leader : {false, true}) {
    StartCluster(3);
    if (is_leader) std::swap(leader_, follower_);
    auto& disk = dynamic_cast<SimulatedExecutor&>(
        cluster_->GetContext(follower_).disk_executor);
    disk.SetExtraDelay(2min);
    AppendEntries(leader_, 1);
    cluster_->RunFor(7s);
    EXPECT_EQ(cluster_->GetLog(leader_).GetStatus().excluded_node_id,
              cluster_->GetNodeId(follower_));
    for (const size_t node : {other_follower_, leader_}) {
      cluster_->RestartNode(node);
      AppendEntries(node, 1);
    }
    disk.SetExtraDelay(0s);
    EXPECT_TRUE(cluster_->WaitUntilCaughtUp(3min));
  }
}

TEST_P(LogSlownessTest, SlowReplicaStaysExcludedUntilOneWriteIsQuick) {
  StartCluster(3);
  auto& disk = dynamic_cast<SimulatedExecutor&>(
      cluster_->GetContext(follower_).disk_executor);
  disk.SetExtraDelay(7s);
  AppendEntries(leader_, 1);
  cluster_->RunFor(7s);
  for (int second = 0; second < 30; ++second) {
    ASSERT_EQ(cluster_->GetLog(leader_).GetStatus().excluded_node_id,
              cluster_->GetNodeId(follower_));
    cluster_->RunFor(1s);
  }
  cluster_->RestartNode(leader_);
  const MonotonicTime restart_time = cluster_->GetTime();
  AppendEntries(other_follower_, 1);
  EXPECT_LT(cluster_->GetTime() - restart_time, 3s);
  cluster_->RunFor(1min);
  disk.SetExtraDelay(0s);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp(1min));
  EXPECT_EQ(cluster_->GetLog(leader_).GetStatus().excluded_node_id, "");
}

TEST_P(LogSlownessTest, ConfigurationSettlesWhileAllDisksAreSlow) {
  StartCluster(3);
  cluster_->GetExecutorDelays().disk = {8s, 12s};
  ASSERT_OK(cluster_->RunTask(
      leader_, cluster_->GetLog(leader_).Append(
                   MakePayload(), cluster_->GetDeadline(leader_, 1min))));
  cluster_->RunFor(3min);
  const LogIndex index = cluster_->GetAppliedIndex(leader_);
  cluster_->RunFor(3min);
  EXPECT_EQ(cluster_->GetAppliedIndex(leader_), index);
  EXPECT_EQ(cluster_->GetLog(leader_).GetStatus().excluded_node_id, "");
}

TEST_P(LogSlownessTest, FetchesEntriesAndCheckpointsOverASlowLink) {
  for (const LogOptions& options : {LogOptions(), kSmallLogOptions}) {
    StartCluster(4, options);
    cluster_->CrashNode(3);
    AppendEntries(leader_, 200);
    cluster_->RunFor(10s);
    cluster_->GetNetwork().GetConditions().delay = {3s, 4s};
    cluster_->StartNode(3);
    EXPECT_TRUE(cluster_->RunUntil(
        [&] { return cluster_->GetAppliedIndex(3) >= last_index_; }, 90s));
  }
}

}  // namespace
}  // namespace sivf
