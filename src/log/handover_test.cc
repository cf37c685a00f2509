// Replicas that announce their exit.

#include "log/log_test_fixture.h"

namespace sivf {
namespace {

class HandoverTest : public LogTestFixture {
 protected:
  HandoverTest() {
    StartCluster(3);
    cluster_->RunFor(1s);
  }

  // Returns the duration of the handover.
  Duration HandOverAndStop(size_t node) {
    const Duration duration = Measure([&] {
      cluster_
          ->RunTask(node, cluster_->GetService(node).HandOverLogs(
                              cluster_->GetDeadline(node, 3s)))
          .IgnoreError();
    });
    cluster_->CrashNode(node);
    return duration;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, HandoverTest, ::testing::Range<uint64_t>(1, 9));

TEST_P(HandoverTest, OtherReplicasMayRestartAtOnceAfterAFollower) {
  EXPECT_LT(HandOverAndStop(follower_), 500ms);
  cluster_->RestartNode(leader_);
  cluster_->RestartNode(other_follower_);
  ExpectFreshRead(leader_);
  AppendEntries(leader_, 1);

  cluster_->StartNode(follower_);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  ExpectFreshRead(follower_);
}

TEST_P(HandoverTest, OtherReplicasMayRestartAtOnceAfterTheLeader) {
  EXPECT_LT(HandOverAndStop(leader_), 1s);
  cluster_->RestartNode(follower_);
  ExpectFreshRead(follower_);
  AppendEntries(follower_, 1);
}

TEST_P(HandoverTest, WritesWaitLessThanAFailureTimeoutForTheNextLeader) {
  StartLoad({follower_, other_follower_}, 5ms, 400);
  cluster_->RunFor(200ms);
  HandOverAndStop(leader_);
  FinishLoad(400);
  RecordDuration("max_latency", latencies_.back());
  EXPECT_LT(latencies_.back(), 500ms);
}

TEST_P(HandoverTest, NoReplicaIsExcludedWhenAllStop) {
  for (size_t node = 0; node < 3; ++node) {
    Spawn(cluster_->GetContext(node).loop,
          cluster_->GetService(node).HandOverLogs(
              cluster_->GetDeadline(node, 3s)),
          [](const absl::Status& status) { EXPECT_FALSE(status.ok()); });
  }
  cluster_->RunFor(4s);
  for (size_t node = 0; node < 3; ++node) cluster_->RestartNode(node);
  ExpectFreshRead(follower_);
}

TEST_P(HandoverTest, EndsAtOnceIfAnotherReplicaIsExcluded) {
  HandOverAndStop(follower_);
  cluster_->RunFor(1s);
  EXPECT_LT(HandOverAndStop(leader_), 10ms);
  cluster_->StartNode(leader_);
  ExpectFreshRead(leader_);
}

}  // namespace
}  // namespace sivf
