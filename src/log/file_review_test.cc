// Files and running nodes whose entries are not those of the cluster's log.

#include <gtest/gtest-spi.h>

#include <array>

#include "absl/strings/match.h"
#include "log/history.h"
#include "log/log_test_fixture.h"

namespace sivf {
namespace {

using ::testing::HasSubstr;

class FileReviewTest : public LogTestFixture {
 protected:
  static constexpr size_t kNodeCount = 3;
  static constexpr const char* kFirstFile = "/data/logs/7/log-000000000001";

  struct ClusterImage {
    std::array<MemoryFileSystem::Image, kNodeCount> disks;
    SimulatedStore::Image store;
  };

  FileReviewTest() { StartIdleCluster(); }

  // The simulation is deterministic, so each call yields the same state, as if
  // all machines were resumed from memory images.
  void StartIdleCluster() {
    payload_count_ = 0;
    StartCluster(kNodeCount, kSmallLogOptions);
    SetMinimumSeverity(Severity::kFatal);
    cluster_->RunFor(1s);
  }

  static ClusterImage SaveImage(LogTestCluster& cluster) {
    ClusterImage image{.store = cluster.GetStore().GetImage()};
    for (size_t node = 0; node < kNodeCount; ++node) {
      image.disks[node] = cluster.GetFileSystem(node).SaveImage();
    }
    return image;
  }

  static void RestartAll(LogTestCluster& cluster) {
    for (size_t node = 0; node < kNodeCount; ++node) cluster.RestartNode(node);
  }

  static void RestartWithDisk(LogTestCluster& cluster, size_t node,
                              const ClusterImage& image) {
    cluster.CrashNode(node);
    cluster.GetFileSystem(node).RestoreImage(image.disks[node]);
    cluster.StartNode(node);
  }

  // Runs a copy of the cluster through `epoch_count` further epochs, with
  // `entry_count` appends in each, and returns its image.
  // The copy then excludes `absent_node`.
  ClusterImage RunClone(size_t epoch_count, size_t entry_count,
                        std::optional<size_t> absent_node = std::nullopt) {
    const ClusterImage image = SaveImage(*cluster_);
    LogTestCluster clone(GetParam() + 1000, kNodeCount, kSmallLogOptions);
    SetMinimumSeverity(Severity::kFatal);
    clone.GetStore().RestoreImage(image.store);
    for (size_t node = 0; node < kNodeCount; ++node) {
      RestartWithDisk(clone, node, image);
    }
    for (size_t epoch = 0; epoch < epoch_count; ++epoch) {
      RestartAll(clone);
      EXPECT_TRUE(clone.WaitUntilCaughtUp());
      for (size_t i = 0; i < entry_count; ++i) {
        EXPECT_OK(clone.Append(0, "clone " + MakePayload()));
      }
    }
    if (absent_node) {
      clone.CrashNode(*absent_node);
      clone.RunFor(5s);
    }
    clone.RunFor(1s);
    return SaveImage(clone);
  }

  // Runs a copy of the cluster whose processes do not restart, and in which two
  // replicas elect a leader. Returns its image.
  ClusterImage RunCloneFromMemoryImages() {
    cluster_->CrashNode(leader_);
    EXPECT_OK(cluster_->Append(follower_, "clone " + MakePayload()));
    cluster_->RunFor(1s);
    ClusterImage clone = SaveImage(*cluster_);
    StartIdleCluster();
    return clone;
  }

  bool HasSetFilesAside(size_t node) {
    return std::ranges::any_of(
        cluster_->GetFileSystem(node).SaveImage(), [](const auto& file) {
          return absl::StrContains(file.first, "/logs/quarantine/") &&
                 file.second;
        });
  }

  void ExpectNoEntryOfClone() {
    for (const auto& [payload, index] : cluster_->GetHistory().indexes) {
      EXPECT_FALSE(payload.starts_with("clone")) << "index " << index;
    }
  }

  // The state machines check that all nodes apply the same entries.
  void ExpectRecoveryWithoutFiles(size_t damaged_node) {
    ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
    AppendEntries(damaged_node, 1);
    for (size_t node = 0; node < kNodeCount; ++node) {
      ExpectFreshRead(node);
      EXPECT_EQ(HasSetFilesAside(node), node == damaged_node) << node;
    }
    ExpectNoEntryOfClone();
  }

  // Restarts all nodes but `leader_` with the disks of `clone`.
  void ExpectRefusalOfTwoClonedDisks(const ClusterImage& clone) {
    RestartWithDisk(*cluster_, follower_, clone);
    RestartWithDisk(*cluster_, other_follower_, clone);
    EXPECT_FALSE(cluster_->Read(follower_).ok());
    EXPECT_THAT(GetWaitingReason(follower_), HasSubstr("have not confirmed"));
    ExpectNoEntryOfClone();
  }

  // The same for a known issue, in which those nodes serve a read.
  void ExpectFailedRefusalOfTwoClonedDisks(const ClusterImage& clone) {
    // The state machines would otherwise report each differing entry.
    cluster_->GetHistory() = {};
    RestartWithDisk(*cluster_, follower_, clone);
    RestartWithDisk(*cluster_, other_follower_, clone);
    const bool is_served = cluster_->Read(follower_).ok();
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_served), "is_served");
  }

  // Neither a disk nor the store then says that the entry is committed.
  void CrashAllAfterOneEntry() {
    AppendEntries(leader_, 1);
    ASSERT_LT(cluster_->GetStoredRecord().witness().index(), last_index_);
    for (size_t node = 0; node < kNodeCount; ++node) cluster_->CrashNode(node);
  }

  // Leaves `other_follower_` paused, with entries that the other two replicas
  // and the store have lost and replaced.
  void ReplaceEntriesOfPausedReplica() {
    cluster_->CrashNode(other_follower_);
    cluster_->RunFor(6s);
    const ClusterImage older = SaveImage(*cluster_);
    cluster_->StartNode(other_follower_);
    ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
    AppendEntries(other_follower_, 3);
    cluster_->PauseNode(other_follower_);
    cluster_->GetHistory() = {};
    cluster_->GetStore().RestoreImage(older.store);
    RestartWithDisk(*cluster_, leader_, older);
    RestartWithDisk(*cluster_, follower_, older);
    AppendEntries(leader_, 100);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, FileReviewTest,
                         ::testing::Range<uint64_t>(1, 9));

TEST_P(FileReviewTest, SetsAsideALongerLogOfAClone) {
  const ClusterImage clone = RunClone(1, 100);
  // After the restart, no disk shows that this entry is committed.
  AppendEntries(leader_, 1);
  cluster_->RunFor(1s);
  RestartAll(*cluster_);
  RestartWithDisk(*cluster_, follower_, clone);
  ExpectRecoveryWithoutFiles(follower_);
}

TEST_P(FileReviewTest, SetsAsideACloneWithEqualPositions) {
  const ClusterImage clone = RunClone(1, 3);
  RestartAll(*cluster_);
  AppendEntries(0, 3);
  RestartWithDisk(*cluster_, follower_, clone);
  ExpectRecoveryWithoutFiles(follower_);
}

TEST_P(FileReviewTest, CloneServesNoReadsAfterItsEpochHasLeftTheLineage) {
  // These options cause no checkpoint, which would replace the clone's state.
  StartCluster(kNodeCount, LogOptions());
  cluster_->RunFor(1s);
  const ClusterImage clone = RunClone(1, 3);
  for (int epoch = 0; epoch < 35; ++epoch) {
    RestartAll(*cluster_);
    ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
    AppendEntries(0, 10);
  }
  // The node loads and applies the clone's entries before it can compare them.
  cluster_->GetHistory() = {};
  RestartWithDisk(*cluster_, follower_, clone);
  EXPECT_FALSE(cluster_->Read(follower_).ok());
  AppendEntries(leader_, 1);
  ExpectFreshRead(other_follower_);
}

TEST(HistoryTest, BatchConflictsIfItBeginsOrContinuesAnEpochOfAnotherLeader) {
  const auto make_log = [](uint64_t incarnation_id) {
    proto::LogEntry entry;
    entry.set_epoch(1);
    const replication::Position first{1, 1};
    *entry.mutable_configuration()->mutable_position() = first.ToProto();
    ExtendLineage(*entry.mutable_configuration(), first, 0, incarnation_id);
    replication::EntryLog log({}, {});
    log.Append(entry);
    return log;
  };
  const replication::EntryLog original = make_log(1);
  const replication::EntryLog clone = make_log(2);
  for (const LogIndex after_index : {0, 1}) {
    proto::LogBatch batch = original.GetRange(after_index, 1, 0).ToProto();
    SetPreviousLeaderNonce(original, batch);
    using replication::HasConflictingLeader;
    EXPECT_FALSE(HasConflictingLeader(original.GetConfigurationAt(1), batch));
    EXPECT_TRUE(HasConflictingLeader(clone.GetConfigurationAt(1), batch));
    batch.clear_previous_leader_nonce();  // As in an epoch of 0.2.0.
    EXPECT_FALSE(HasConflictingLeader(original.GetConfigurationAt(1), batch));
  }
}

TEST_P(FileReviewTest, SetsAsideACloneWithHigherEpochs) {
  const ClusterImage clone = RunClone(3, 1);
  RestartAll(*cluster_);
  AppendEntries(0, 10);
  RestartAll(*cluster_);
  RestartWithDisk(*cluster_, follower_, clone);
  ExpectRecoveryWithoutFiles(follower_);
}

TEST_P(FileReviewTest, SetsAsideACloneBesideAnEmptyStore) {
  const ClusterImage clone = RunClone(2, 20);
  AppendEntries(0, 10);
  cluster_->GetStore().RestoreImage({});
  RestartAll(*cluster_);
  RestartWithDisk(*cluster_, follower_, clone);
  ExpectRecoveryWithoutFiles(follower_);
}

TEST_P(FileReviewTest, CloneOfAnIdleLogWaitsUntilThatLogGrows) {
  const ClusterImage clone = RunClone(1, 3);
  RestartWithDisk(*cluster_, follower_, clone);
  cluster_->RunFor(1s);
  EXPECT_THAT(GetWaitingReason(follower_), HasSubstr("have not confirmed"));
  AppendEntries(leader_, 1);
  ExpectRecoveryWithoutFiles(follower_);
}

TEST_P(FileReviewTest, TwoClonedDisksWaitUntilAForcedRecovery) {
  const ClusterImage clone = RunClone(2, 20);
  AppendEntries(leader_, 3);
  RestartWithDisk(*cluster_, follower_, clone);
  RestartWithDisk(*cluster_, other_follower_, clone);
  EXPECT_FALSE(cluster_->Read(follower_).ok());
  EXPECT_FALSE(HasSetFilesAside(follower_));
  ASSERT_OK(ForceRecovery(leader_, {}));
  ExpectFreshRead(follower_);
  EXPECT_FALSE(HasSetFilesAside(leader_));
  ExpectNoEntryOfClone();
}

TEST_P(FileReviewTest, TwoClonedDisksDoNotOverwriteAnEntryOfARestartedReplica) {
  const ClusterImage clone = RunClone(1, 3);
  // No later entry records that this one is committed.
  AppendEntries(leader_, 1);
  cluster_->RunFor(3500ms);
  cluster_->RestartNode(leader_);
  ExpectRefusalOfTwoClonedDisks(clone);
}

TEST_P(FileReviewTest, TwoClonedDisksDoNotOverwriteAnEntryOfTheLastSeconds) {
  const ClusterImage clone = RunClone(1, 3);
  CrashAllAfterOneEntry();
  cluster_->StartNode(leader_);
  ExpectRefusalOfTwoClonedDisks(clone);
  ASSERT_OK(ForceRecovery(leader_, {}));
  ExpectFreshRead(follower_);
  EXPECT_FALSE(HasSetFilesAside(leader_));
  ExpectNoEntryOfClone();
}

TEST_P(FileReviewTest, TwoClonedDisksDoNotOverwriteAnEntryBesideAnEmptyStore) {
  const ClusterImage clone = RunClone(2, 3);
  CrashAllAfterOneEntry();
  cluster_->GetStore().RestoreImage({});
  cluster_->StartNode(leader_);
  ExpectRefusalOfTwoClonedDisks(clone);
}

// Known issue: "Two losses of state at once can lose data without notice".
TEST_P(FileReviewTest, TwoClonedDisksWaitBesideAnEmptyOneAndAnEmptyStore) {
  const ClusterImage clone = RunClone(1, 3);
  CrashAllAfterOneEntry();
  cluster_->GetStore().RestoreImage({});
  WipeNode(leader_);
  ExpectFailedRefusalOfTwoClonedDisks(clone);
}

// The same known issue.
TEST_P(FileReviewTest, TwoClonedDisksWaitAfterAForcedRecoveryOfTheClone) {
  WipeNode(leader_);
  WipeNode(other_follower_);
  ASSERT_OK(ForceRecovery(follower_, {}));
  ASSERT_OK(cluster_->Append(follower_, "clone " + MakePayload()));
  ASSERT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->RunFor(1s);
  const ClusterImage clone = SaveImage(*cluster_);
  StartIdleCluster();
  AppendEntries(leader_, 3);
  cluster_->RunFor(3500ms);
  cluster_->RestartNode(leader_);
  ExpectFailedRefusalOfTwoClonedDisks(clone);
  cluster_->RunFor(5s);
  EXPECT_TRUE(HasSetFilesAside(leader_));
}

// The same known issue.
TEST_P(FileReviewTest,
       TwoClonedDisksOfMemoryImagesKeepAnEntryOfTheLastSeconds) {
  const ClusterImage clone = RunCloneFromMemoryImages();
  CrashAllAfterOneEntry();
  cluster_->StartNode(leader_);
  ExpectFailedRefusalOfTwoClonedDisks(clone);
}

TEST_P(FileReviewTest, TwoClonedDisksOfMemoryImagesKeepAnOlderEntry) {
  const ClusterImage clone = RunCloneFromMemoryImages();
  AppendEntries(leader_, 1);
  cluster_->RunFor(3500ms);
  cluster_->RestartNode(leader_);
  ExpectRefusalOfTwoClonedDisks(clone);
}

TEST_P(FileReviewTest, ClaimOfTheOriginalDoesNotConfirmTwoClonedDisks) {
  const ClusterImage clone = RunClone(1, 3);
  CrashAllAfterOneEntry();
  const uint64_t epoch = cluster_->GetStoredRecord().epoch();
  for (size_t node = 0; node < kNodeCount; ++node) cluster_->StartNode(node);
  ASSERT_TRUE(cluster_->RunUntil(
      [&] { return cluster_->GetStoredRecord().epoch() > epoch; }, 10s));
  for (size_t node = 0; node < kNodeCount; ++node) cluster_->CrashNode(node);
  cluster_->ScheduleAfter(2s, [this] { cluster_->StartNode(leader_); });
  ExpectRefusalOfTwoClonedDisks(clone);
}

TEST_P(FileReviewTest, TwoClonedDisksWaitForTheReplicaThatTheyHaveExcluded) {
  const ClusterImage clone = RunClone(1, 3, /*absent_node=*/leader_);
  AppendEntries(leader_, 3);
  cluster_->CrashNode(leader_);
  ExpectRefusalOfTwoClonedDisks(clone);
}

TEST_P(FileReviewTest, TwoClonedDisksWaitBesideAnEmptyOne) {
  const ClusterImage clone = RunClone(1, 3);
  AppendEntries(leader_, 3);
  WipeNode(leader_);
  ExpectRefusalOfTwoClonedDisks(clone);
}

TEST_P(FileReviewTest, TwoClonedDisksDoNotConfirmEachOtherWithoutTheStore) {
  const ClusterImage clone = RunClone(1, 3, /*absent_node=*/leader_);
  AppendEntries(leader_, 3);
  cluster_->CrashNode(leader_);
  cluster_->GetStore().SetAvailable(false);
  cluster_->ScheduleAfter(5s,
                          [this] { cluster_->GetStore().SetAvailable(true); });
  ExpectRefusalOfTwoClonedDisks(clone);
}

TEST_P(FileReviewTest, WitnessContradictsTwoClonedDisksBesideAStaleReplica) {
  const ClusterImage clone = RunClone(1, 3);
  cluster_->CrashNode(other_follower_);
  AppendEntries(leader_, 1);
  RestartWithDisk(*cluster_, leader_, clone);
  RestartWithDisk(*cluster_, follower_, clone);
  cluster_->StartNode(other_follower_);
  EXPECT_FALSE(cluster_->Read(follower_).ok());
  ExpectNoEntryOfClone();
}

TEST_P(FileReviewTest, ServesBesideAStaleReplicaAfterARollbackOfTheStore) {
  const ClusterImage older = SaveImage(*cluster_);
  cluster_->CrashNode(leader_);
  AppendEntries(follower_, 3);
  cluster_->GetStore().RestoreImage(older.store);
  RestartAll(*cluster_);
  ExpectFreshRead(leader_);
}

TEST_P(FileReviewTest, ReplicasOverruleTheStoreOfAClone) {
  const ClusterImage clone = RunClone(2, 20);
  AppendEntries(0, 10);
  cluster_->GetStore().RestoreImage(clone.store);
  RestartAll(*cluster_);
  ExpectFreshRead(0);
  AppendEntries(0, 1);
}

TEST_P(FileReviewTest, ForcedRecoveryUsesFilesThatNothingConfirms) {
  const ClusterImage older = SaveImage(*cluster_);
  RestartAll(*cluster_);
  AppendEntries(0, 3);
  cluster_->RunFor(1s);
  cluster_->GetStore().RestoreImage(older.store);
  cluster_->RestartNode(0);
  RestartWithDisk(*cluster_, 1, older);
  RestartWithDisk(*cluster_, 2, older);
  EXPECT_FALSE(cluster_->Read(1).ok());
  ASSERT_OK(ForceRecovery(1, {}));
  ExpectFreshRead(1);
  EXPECT_FALSE(HasSetFilesAside(0));
}

TEST_P(FileReviewTest, ReplicaKeepsEntriesThatTwoRolledBackOnesHaveReplaced) {
  ReplaceEntriesOfPausedReplica();
  const LogIndex applied_index = cluster_->GetAppliedIndex(other_follower_);
  cluster_->ResumeNode(other_follower_);
  EXPECT_FALSE(cluster_->Read(other_follower_).ok());
  EXPECT_EQ(cluster_->GetAppliedIndex(other_follower_), applied_index);
  EXPECT_THAT(GetWaitingReason(other_follower_), HasSubstr("has diverged"));
  AppendEntries(leader_, 1);

  cluster_->RestartNode(other_follower_);
  ExpectRecoveryWithoutFiles(other_follower_);
}

TEST_P(FileReviewTest, SetsAsideAnUnreadableFile) {
  cluster_->CrashNode(follower_);
  ASSERT_OK(
      cluster_->GetFileSystem(follower_).SetFileUnreadable(kFirstFile, true));
  RestartAll(*cluster_);
  ExpectRecoveryWithoutFiles(follower_);
}

TEST_P(FileReviewTest, KeepsUnreadableFilesThatTheLogNeeds) {
  const auto set_unreadable = [&](bool is_unreadable) {
    for (const size_t node : {leader_, follower_}) {
      ASSERT_OK(cluster_->GetFileSystem(node).SetFileUnreadable(kFirstFile,
                                                                is_unreadable));
    }
  };
  set_unreadable(true);
  RestartAll(*cluster_);
  cluster_->RunFor(30s);
  set_unreadable(false);
  ExpectFreshRead(leader_);
}

}  // namespace
}  // namespace sivf
