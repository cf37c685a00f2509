// What becomes of the log files of a history that a forced recovery gives up.

#include "log/log_files.h"
#include "log/log_test_fixture.h"
#include "quarantine/quarantine.h"

namespace sivf {
namespace {

class SupersededLogTest : public LogTestFixture {
 protected:
  // Loses two replicas after they have committed `entry_count` entries that the
  // other nodes lack, and recovers the log without them.
  void RecoverWithoutTwoReplicas(size_t entry_count) {
    StartCluster(5);
    SetMinimumSeverity(Severity::kFatal);
    cluster_->RunFor(1s);
    const std::vector<size_t> survivors = {other_follower_, 3, 4};
    if (entry_count > 0) {
      for (const size_t node : survivors) cluster_->CrashNode(node);
      AppendEntries(leader_, entry_count);
      lost_index_ = last_index_;
    }
    for (const size_t node : {leader_, follower_}) cluster_->CrashNode(node);
    ExpireLeases({leader_, follower_});
    if (entry_count > 0) {
      cluster_->GetHistory() = {};
      for (const size_t node : survivors) cluster_->StartNode(node);
    }
    cluster_->RunFor(1s);
    ASSERT_OK(ForceRecovery(3, {"n3", "n4"}, {}, 60s));
    AppendEntries(3, 3);
    cluster_->expired_node_ids.clear();
  }

  // Returns the last index of the log in each quarantine entry of `node`.
  std::vector<LogIndex> ListKeptIndexes(size_t node) {
    FileSystem& disk = cluster_->GetFileSystem(node);
    const Quarantine quarantine(disk, "/data");
    const auto entries = quarantine.ListEntries();
    std::vector<LogIndex> indexes;
    for (const QuarantineEntry& entry : entries.value()) {
      replication::LogFiles files(disk, quarantine.GetLogDirectory(entry.name),
                                  LogTestCluster::kCollectionId,
                                  /*file_bytes=*/0);
      indexes.push_back(
          files.Load({}, /*is_read_only=*/true)->log.GetLastIndex());
    }
    return indexes;
  }

  LogIndex lost_index_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, SupersededLogTest,
                         ::testing::Range<uint64_t>(1, 9));

TEST_P(SupersededLogTest, KeepsTheLostEntriesThroughPowerLosses) {
  RecoverWithoutTwoReplicas(/*entry_count=*/5);
  cluster_->StartNode(leader_);
  for (Duration delay = 1ms; delay < 3s; delay = delay * 5 / 4) {
    cluster_->StartNode(follower_);
    cluster_->RunFor(delay);
    cluster_->CrashNode(follower_, CrashMode::kPowerLoss);
  }
  cluster_->StartNode(follower_);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->RunFor(20s);

  for (const size_t node : {leader_, follower_}) {
    ExpectFreshRead(node);
    EXPECT_THAT(ListKeptIndexes(node),
                ::testing::Contains(
                    ::testing::AllOf(::testing::Ge(lost_index_),
                                     ::testing::Lt(kForcedRecoveryIndexGap))));
  }
  EXPECT_THAT(ListKeptIndexes(leader_), ::testing::SizeIs(1));
  EXPECT_THAT(ListKeptIndexes(other_follower_), ::testing::IsEmpty());
}

TEST_P(SupersededLogTest, SetsNothingAsideIfTheRecoveryKeptAllEntries) {
  RecoverWithoutTwoReplicas(/*entry_count=*/0);
  for (const size_t node : {leader_, follower_}) cluster_->StartNode(node);
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->RunFor(20s);
  for (size_t node = 0; node < cluster_->GetNodeCount(); ++node) {
    EXPECT_THAT(ListKeptIndexes(node), ::testing::IsEmpty()) << node;
  }
}

}  // namespace
}  // namespace sivf
