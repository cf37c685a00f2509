// Rollbacks of two replicas, and what their detection costs.

#include "log/commit_witness.h"

#include "log/log_test_fixture.h"

namespace sivf {
namespace {

using replication::CommitWitness;
using ::testing::HasSubstr;
using ::testing::Optional;

constexpr MonotonicTime kStartTime{24h};

TEST(CommitWitnessTest, RequestsNoWriteIfTheThirdReplicaSyncsPromptly) {
  CommitWitness witness;
  EXPECT_EQ(witness.Update(5, 4, kStartTime), 4);
  EXPECT_EQ(witness.GetWakeTime(kStartTime),
            kStartTime + CommitWitness::kRequestDelay);
  // Under load, the third replica is always behind, but never for long.
  for (LogIndex index = 5; index < 100; ++index) {
    EXPECT_EQ(witness.Update(index + 1, index, kStartTime + (index * 1ms)),
              index);
  }
  EXPECT_FALSE(witness.IsWriteDue());
}

TEST(CommitWitnessTest, DelaysOnlyTheFirstRequestForALaggingReplica) {
  CommitWitness witness;
  EXPECT_EQ(witness.Update(5, 4, kStartTime), 4);
  const MonotonicTime now = kStartTime + CommitWitness::kRequestDelay;
  EXPECT_EQ(witness.Update(5, 4, now), 4);
  ASSERT_EQ(witness.GetRequestedIndex(), 5);
  witness.MarkStored(5, now);
  EXPECT_EQ(witness.Update(6, 4, now), 5);
  EXPECT_EQ(witness.GetRequestedIndex(), 6);
  EXPECT_EQ(witness.Update(6, 6, now), 6);
}

class RollbackTest : public LogTestFixture {
 protected:
  RollbackTest() {
    StartCluster(3);
    cluster_->RunFor(1s);
  }

  void SavePair() {
    for (const size_t node : {leader_, follower_}) {
      images_[node] = cluster_->GetFileSystem(node).SaveImage();
    }
  }

  // Restarts all replicas, two of them with the disks of SavePair.
  void RollBackPair() {
    for (size_t node = 0; node < 3; ++node) cluster_->CrashNode(node);
    for (const auto& [node, image] : images_) {
      cluster_->GetFileSystem(node).RestoreImage(image);
    }
    for (size_t node = 0; node < 3; ++node) cluster_->StartNode(node);
  }

  void ExpectRollbackIsDetected() {
    RollBackPair();
    EXPECT_FALSE(cluster_->Read(leader_).ok());
    EXPECT_THAT(GetWaitingReason(leader_), HasSubstr("were rolled back"));
  }

  std::map<size_t, MemoryFileSystem::Image> images_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RollbackTest, ::testing::Range<uint64_t>(1, 9));

TEST_P(RollbackTest, DetectsTheLossOfTheFirstWriteAfterAReplicaPauses) {
  SavePair();
  cluster_->PauseNode(other_follower_);
  AppendEntries(follower_, 1);
  ExpectRollbackIsDetected();

  // The recovered history differs from the lost one by design.
  cluster_->GetHistory() = {};
  ASSERT_OK_AND_ASSIGN(const auto kept_index, ForceRecovery(leader_, {}));
  EXPECT_THAT(kept_index, Optional(::testing::Lt(last_index_)));
  AppendEntries(other_follower_, 1);
}

TEST_P(RollbackTest, DetectsTheLossOfAWriteThatTheThirdReplicaHasNotSynced) {
  SavePair();
  cluster_->GetFileSystem(other_follower_).SetDiskFull(true);
  AppendEntries(leader_, 1);
  cluster_->CrashNode(other_follower_);
  cluster_->GetFileSystem(other_follower_).SetDiskFull(false);
  ExpectRollbackIsDetected();
}

TEST_P(RollbackTest, ThirdReplicaRestoresTheLastWriteOfAHealthyLog) {
  SavePair();
  const int64_t revision = cluster_->GetStore().GetImage().revision;
  AppendEntries(follower_, 200);
  EXPECT_EQ(cluster_->GetStore().GetImage().revision, revision);
  RollBackPair();
  ExpectFreshRead(leader_);
}

TEST_P(RollbackTest, PairDoesNotRecoverFromTheLeaderThatItHadDeposed) {
  const size_t deposed = std::exchange(leader_, other_follower_);
  SavePair();
  cluster_->IsolateNode(deposed);
  AppendEntries(follower_, 1);
  for (const auto& [node, image] : images_) {
    cluster_->CrashNode(node, CrashMode::kProcessKill);
  }
  for (const auto& [node, image] : images_) {
    cluster_->GetFileSystem(node).RestoreImage(image);
    cluster_->StartNode(node);
    cluster_->RestoreLink(node, deposed);
  }
  EXPECT_FALSE(cluster_->Read(follower_).ok());
}

TEST_P(RollbackTest, OnlyOneWriteWaitsForAStoreThatIsDown) {
  cluster_->GetStore().SetAvailable(false);
  cluster_->CrashNode(other_follower_);
  EXPECT_LT(Measure([&] { AppendEntries(leader_, 1); }),
            CommitWitness::kStoreTimeout + 200ms);
  SavePair();
  EXPECT_LT(Measure([&] { AppendEntries(leader_, 10); }), 100ms);

  // The store receives the position when it returns.
  cluster_->GetStore().SetAvailable(true);
  ASSERT_TRUE(cluster_->RunUntil(
      [&] {
        return cluster_->GetStoredRecord().witness().index() >= last_index_;
      },
      2s));
  ExpectRollbackIsDetected();
}

TEST_P(RollbackTest, LeaderRestoresAWitnessThatTheStoreHasLost) {
  const SimulatedStore::Image store = cluster_->GetStore().GetImage();
  SavePair();
  cluster_->CrashNode(other_follower_);
  AppendEntries(leader_, 1);
  cluster_->GetStore().RestoreImage(store);
  cluster_->RunFor(2500ms);
  ExpectRollbackIsDetected();
}

}  // namespace
}  // namespace sivf
