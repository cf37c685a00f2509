// Repairs and replacements that a second fault interrupts.

#include "log/log_test_fixture.h"

namespace sivf {
namespace {

using LogInterruptionTest = LogTestFixture;

INSTANTIATE_TEST_SUITE_P(Seeds, LogInterruptionTest,
                         ::testing::Range<uint64_t>(1, 9));

TEST_P(LogInterruptionTest, ReplacedLeaderAcceptsWritesWhileTheStoreIsDown) {
  StartCluster(4);
  cluster_->RunFor(1s);
  cluster_->GetStore().SetAvailable(false);
  EXPECT_FALSE(ReplaceReplica(follower_, leader_, 3).ok());
  ASSERT_FALSE(cluster_->GetLog(leader_).GetStatus().is_stable);
  AppendEntries(follower_, 3);

  cluster_->GetStore().SetAvailable(true);
  ASSERT_OK(ReplaceReplica(follower_, leader_, 3));
  AppendEntries(follower_, 1);
}

TEST_P(LogInterruptionTest, RewritesACheckpointThatIsRemovedAfterItsRewrite) {
  StartCluster(3);
  cluster_->RunFor(1s);
  MemoryFileSystem& file_system = cluster_->GetFileSystem(follower_);
  const Path path = "/data/logs/7/checkpoint";
  const auto has_checkpoint = [&] {
    return file_system.GetFileVersion(path).ok();
  };
  ASSERT_OK(file_system.RemovePath(path.parent_path()));
  for (const Duration delay : {3000ms, 300ms}) {
    ASSERT_TRUE(cluster_->RunUntil(has_checkpoint, 5s));
    cluster_->RunFor(delay);
    ASSERT_OK(file_system.RemovePath(path));
  }
  EXPECT_TRUE(cluster_->RunUntil(has_checkpoint, 5s));
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
}

}  // namespace
}  // namespace sivf
