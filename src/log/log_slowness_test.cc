// Elections and transfers whose steps outlast their initial timeouts.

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
