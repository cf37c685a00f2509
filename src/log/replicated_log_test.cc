#include "log/replicated_log.h"

#include <algorithm>

#include "base/test_support.h"
#include "log/log_test_fixture.h"

namespace sivf {
namespace {

using absl::StatusCode;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

using ReplicatedLogTest = LogTestFixture;
INSTANTIATE_TEST_SUITE_P(Seeds, ReplicatedLogTest,
                         ::testing::Range<uint64_t>(0, 5));

TEST_P(ReplicatedLogTest, AcceptsFirstWriteOfNewLogPromptly) {
  cluster_ = std::make_unique<LogTestCluster>(GetParam(), 4);
  const Duration duration = Measure([&] { AppendEntries(3, 1); });
  RecordDuration("first_write", duration);
  EXPECT_LT(duration, 100ms);
}

TEST_P(ReplicatedLogTest, StartsNewLogWithOneReplicaDown) {
  cluster_ = std::make_unique<LogTestCluster>(GetParam(), 3);
  cluster_->CrashNode(0);
  EXPECT_LT(Measure([&] { AppendEntries(2, 1); }), 1500ms);
  ExpectFreshRead(1);
}

TEST_P(ReplicatedLogTest, ReturnsOutcomeOfStateMachineAndRefusesEmptyPayload) {
  StartCluster(4);
  EXPECT_THAT(
      cluster_->Append(3, std::string(CheckingStateMachine::kRejectedPayload)),
      IsError(StatusCode::kAborted, "rejected entry"));
  EXPECT_THAT(cluster_->Append(3, ""),
              IsError(StatusCode::kInvalidArgument, "0 bytes"));
}

TEST_P(ReplicatedLogTest, SustainsTenThousandWritesPerSecond) {
  StartCluster(6);
  cluster_->GetNetwork().GetConditions().delay = {2ms, 2ms};
  constexpr size_t kWriteCount = 10000;
  StartLoad({0, 1, 2, 3, 4, 5}, 100us, kWriteCount);
  FinishLoad(kWriteCount);
  RecordDuration("p50", latencies_[kWriteCount / 2]);
  RecordDuration("p99", latencies_[kWriteCount * 99 / 100]);
  EXPECT_LT(latencies_[kWriteCount * 99 / 100], 50ms);
}

TEST_P(ReplicatedLogTest, KeepsReadLatencyAndResumesWritesWhenLeaderPauses) {
  StartCluster(5);
  constexpr size_t kWriteCount = 2000;
  StartLoad({follower_, 3}, 1ms, kWriteCount);
  cluster_->RunFor(200ms);
  cluster_->PauseNode(leader_);
  Duration max_read_latency{};
  for (size_t i = 0; i < 300; ++i) {
    const size_t node = i % 2 == 0 ? 4 : other_follower_;
    max_read_latency = std::max(
        max_read_latency, Measure([&] { ASSERT_OK(cluster_->Read(node)); }));
    cluster_->RunFor(5ms);
  }
  FinishLoad(kWriteCount);
  RecordDuration("max_read", max_read_latency);
  RecordDuration("outage", latencies_.back());
  EXPECT_LT(max_read_latency, 40ms);
  EXPECT_LT(latencies_.back(), 1500ms);
  cluster_->ResumeNode(leader_);
  ExpectFreshRead(leader_);
}

TEST_P(ReplicatedLogTest, NewLeaderCommitsTheBacklogInSmallSteps) {
  StartCluster(5);
  constexpr size_t kWriteCount = 6000;
  payload_suffix_.resize(60);
  cluster_->PauseNode(leader_);
  StartLoad({follower_}, 100us, kWriteCount);
  ASSERT_TRUE(cluster_->RunUntil([&] { return !latencies_.empty(); }, 5s));
  const Duration duration = Measure([&] { FinishLoad(kWriteCount); });
  EXPECT_GT(duration, 80ms);
  EXPECT_LT(duration, 200ms);
}

TEST_P(ReplicatedLogTest, ElectsLeaderWhenSyncsOutlastTheFailureTimeout) {
  StartCluster(3);
  cluster_->GetExecutorDelays().disk = {1500ms, 1500ms};
  cluster_->CrashNode(leader_);
  AppendEntries(follower_, 1);
}

TEST_P(ReplicatedLogTest, KeepsLeaderWhenFollowerPausesOrIsIsolated) {
  StartCluster(3);
  cluster_->PauseNode(follower_);
  cluster_->RunFor(3s);
  cluster_->ResumeNode(follower_);
  cluster_->IsolateNode(other_follower_);
  cluster_->RunFor(3s);
  cluster_->HealPartitions();
  cluster_->RunFor(3s);
  // An election would have appended an entry.
  EXPECT_EQ(cluster_->GetHistory().GetLastIndex(), last_index_);
}

TEST_P(ReplicatedLogTest, KeepsLeaderWhenAllReplicasStallTogether) {
  StartCluster(3);
  for (size_t node = 0; node < 3; ++node) cluster_->PauseNode(node);
  cluster_->RunFor(2s);
  cluster_->ResumeNode(follower_);
  cluster_->ResumeNode(other_follower_);
  cluster_->RunFor(200ms);
  cluster_->ResumeNode(leader_);
  cluster_->RunFor(2s);
  EXPECT_EQ(cluster_->GetHistory().GetLastIndex(), last_index_);
}

TEST_P(ReplicatedLogTest, ReleasesEntriesOfIdleLog) {
  StartCluster(4);
  cluster_->RunFor(70s);
  cluster_->RestartNode(3);
  ExpectFreshRead(3);
  EXPECT_EQ(cluster_->GetHistory().restore_count, 1);
}

TEST_P(ReplicatedLogTest, ServesWritesAndRecoversFollowerWithoutStore) {
  StartCluster(4);
  cluster_->GetStore().SetAvailable(false);
  WipeNode(follower_);
  AppendEntries(3, 3);
  EXPECT_TRUE(cluster_->WaitUntilCaughtUp());
  cluster_->CrashNode(leader_);
  ExpectFreshRead(3);
}

TEST_P(ReplicatedLogTest, IsolatedLeaderServesNoRead) {
  StartCluster(3);
  cluster_->IsolateNode(leader_);
  AppendEntries(follower_, 1);
  EXPECT_THAT(cluster_->Read(leader_),
              IsError(StatusCode::kDeadlineExceeded, "read index"));
}

TEST_P(ReplicatedLogTest, RecoversFromLeaderThatStoreConfirms) {
  StartCluster(3);
  cluster_->CrashNode(other_follower_);
  AppendEntries(leader_, 3);
  WipeNode(follower_, CrashMode::kProcessKill);
  AppendEntries(follower_, 1);
}

TEST_P(ReplicatedLogTest, RestartedFollowerJoinsNoQuorumUntilConfirmed) {
  StartCluster(3);
  cluster_->CrashNode(other_follower_);
  cluster_->GetStore().SetAvailable(false);
  cluster_->RestartNode(follower_, CrashMode::kProcessKill);
  EXPECT_FALSE(cluster_->Append(leader_, MakePayload()).ok());
  EXPECT_THAT(GetWaitingReason(follower_), HasSubstr("recovering"));
  cluster_->GetStore().SetAvailable(true);
  AppendEntries(leader_, 1);
}

TEST_P(ReplicatedLogTest, DiscardsVoteOfReplicaThatRestartsDuringElection) {
  StartCluster(3);
  cluster_->GetNetwork().GetConditions().delay = {20ms, 20ms};
  cluster_->CrashNode(leader_);
  cluster_->RunFor(200ms);
  // The candidate stores its own vote one network delay before the voter.
  const size_t first_size = GetStoredByteCount(follower_);
  const size_t second_size = GetStoredByteCount(other_follower_);
  ASSERT_TRUE(cluster_->RunUntil(
      [&] {
        return GetStoredByteCount(follower_) > first_size ||
               GetStoredByteCount(other_follower_) > second_size;
      },
      2s));
  const bool is_first_candidate = GetStoredByteCount(follower_) > first_size;
  cluster_->RunFor(30ms);
  cluster_->RestartNode(is_first_candidate ? other_follower_ : follower_);
  EXPECT_FALSE(cluster_->Append(follower_, MakePayload()).ok());
}

TEST_P(ReplicatedLogTest, DoesNotRecoverFromDeposedLeader) {
  StartCluster(3);
  cluster_->IsolateNode(leader_);
  AppendEntries(follower_, 1);
  cluster_->PauseNode(other_follower_);
  WipeNode(follower_);
  cluster_->HealPartitions();
  cluster_->GetStore().SetReachable(cluster_->GetNodeId(leader_), false);
  EXPECT_FALSE(cluster_->Read(follower_).ok());
  EXPECT_FALSE(cluster_->Append(leader_, MakePayload()).ok());
  cluster_->ResumeNode(other_follower_);
  ExpectFreshRead(follower_);
}

TEST_P(ReplicatedLogTest, StaleReadOfTheStoreConfirmsNoDeposedLeader) {
  StartCluster(3);
  cluster_->RunFor(1s);
  const SimulatedStore::Image stale_image = cluster_->GetStore().GetImage();
  cluster_->IsolateNode(leader_);
  AppendEntries(follower_, 1);
  cluster_->CrashNode(other_follower_);
  cluster_->GetStore().SetStaleImage(stale_image);
  WipeNode(follower_, CrashMode::kProcessKill);
  cluster_->HealPartitions();
  EXPECT_FALSE(cluster_->Read(follower_).ok());
  EXPECT_FALSE(cluster_->Append(leader_, MakePayload()).ok());
}

TEST_P(ReplicatedLogTest, RetainsEntriesWhenAllRestartAndOneDiskIsRolledBack) {
  StartCluster(3, kSmallLogOptions);
  const auto image = cluster_->GetFileSystem(leader_).SaveImage();
  cluster_->CrashNode(other_follower_);
  AppendEntries(leader_, 50);
  cluster_->CrashNode(leader_);
  cluster_->CrashNode(follower_);
  cluster_->GetFileSystem(leader_).RestoreImage(image);
  cluster_->StartNode(leader_);
  cluster_->StartNode(other_follower_);
  EXPECT_FALSE(cluster_->Read(leader_).ok());
  EXPECT_THAT(GetWaitingReason(leader_),
              HasSubstr(cluster_->GetNodeId(follower_) + " is unreachable"));
  cluster_->StartNode(follower_);
  ExpectFreshRead(leader_);
}

TEST_P(ReplicatedLogTest, ScrubRepairsEveryFileOfAllReplicas) {
  StartCluster(3, kSmallLogOptions);
  AppendEntries(leader_, 100);
  for (const std::string_view name : {"/checkpoint", "/log-"}) {
    cluster_->RunFor(1s);
    for (size_t node = 0; node < 3; ++node) {
      MemoryFileSystem& file_system = cluster_->GetFileSystem(node);
      size_t corrupted_count = 0;
      for (const auto& [path, bytes] : file_system.SaveImage()) {
        if (path.find(name) == std::string::npos) continue;
        ASSERT_OK(file_system.CorruptByte(path, bytes.value().size() / 2));
        ++corrupted_count;
      }
      ASSERT_GT(corrupted_count, 0) << name;
    }
    cluster_->RunFor(5s);
    for (size_t node = 0; node < 3; ++node) cluster_->CrashNode(node);
    for (size_t node = 0; node < 3; ++node) cluster_->StartNode(node);
    ExpectFreshRead(leader_);
    AppendEntries(leader_, 3);
  }
}

TEST_P(ReplicatedLogTest, ScrubRepairsFilesThatOnlyThePageCacheHasIntact) {
  StartCluster(3, kSmallLogOptions);
  AppendEntries(leader_, 100);
  cluster_->RunFor(1s);
  for (size_t node = 0; node < 3; ++node) {
    MemoryFileSystem& file_system = cluster_->GetFileSystem(node);
    for (const auto& [path, bytes] : file_system.SaveImage()) {
      if (!path.ends_with("/checkpoint")) continue;
      ASSERT_OK(
          file_system.CorruptByteOnMedium(path, bytes.value().size() / 2));
    }
  }
  cluster_->RunFor(5s);
  for (size_t node = 0; node < 3; ++node) cluster_->CrashNode(node);
  for (size_t node = 0; node < 3; ++node) cluster_->StartNode(node);
  ExpectFreshRead(leader_);
}

TEST_P(ReplicatedLogTest, WaitsWhenTwoDisksAreEmpty) {
  StartCluster(3);
  cluster_->RestartNode(other_follower_);
  WipeNode(leader_);
  WipeNode(follower_);
  EXPECT_FALSE(cluster_->WaitUntilCaughtUp());
  EXPECT_THAT(GetWaitingReason(leader_), HasSubstr("--accept-data-loss"));
  ASSERT_OK(ForceRecovery(leader_, {}));
  AppendEntries(follower_, 1);
}

TEST_P(ReplicatedLogTest, ElectsLeaderAfterStoreRegresses) {
  StartCluster(3);
  cluster_->GetStore().RestoreImage({});
  cluster_->CrashNode(leader_);
  AppendEntries(follower_, 1);
}

TEST_P(ReplicatedLogTest, DropsAnEntryThatExceedsTheSpaceOfAQuorum) {
  for (const size_t full_disk_count : {2, 3}) {
    StartCluster(4);
    const std::array nodes = {follower_, other_follower_, leader_};
    for (const size_t node : std::span(nodes).first(full_disk_count)) {
      cluster_->GetFileSystem(node).SetCapacity(uint64_t{1} << 20);
    }
    // The leader checks no space for an entry of this priority.
    EXPECT_FALSE(
        cluster_->Append(leader_, std::string(size_t{2} << 20, 'x')).ok());
    cluster_->RunFor(10s);
    AppendEntries(3, 1);
    for (size_t node = 0; node < 4; ++node) cluster_->RestartNode(node);
    ExpectFreshRead(3);
  }
}

TEST_P(ReplicatedLogTest, RefusesWritesButServesReadsWhileDisksAreFull) {
  StartCluster(4);
  for (size_t node = 0; node < 3; ++node) {
    cluster_->GetFileSystem(node).SetDiskFull(true);
  }
  // The first write discovers the condition.
  EXPECT_THAT(cluster_->Append(3, MakePayload()),
              IsError(StatusCode::kDeadlineExceeded, "may still be applied"));
  EXPECT_THAT(cluster_->Append(3, "refused"),
              IsError(StatusCode::kResourceExhausted, "No space left"));
  ExpectFreshRead(3);
  for (size_t node = 0; node < 3; ++node) {
    cluster_->GetFileSystem(node).SetDiskFull(false);
  }
  cluster_->RunFor(1s);
  AppendEntries(3, 1);
  for (size_t node = 0; node < 4; ++node) cluster_->RestartNode(node);
  ExpectFreshRead(3);
  EXPECT_FALSE(cluster_->GetHistory().indexes.contains("refused"));
}

TEST_P(ReplicatedLogTest, RefusesWritesAboveThePendingLimit) {
  StartCluster(3, kSmallLogOptions);
  EXPECT_THAT(
      cluster_->Append(0, std::string(kSmallLogOptions.max_pending_bytes, 'x')),
      IsError(StatusCode::kResourceExhausted, "limit of 4000"));
}

TEST_P(ReplicatedLogTest, DistributesEntryLargerThanTheRetainedBytes) {
  StartCluster(4, {.retained_bytes = 1000, .batch_bytes = 10'000});
  const std::string payload(1'000'000, 'x');
  ASSERT_OK_AND_ASSIGN(last_index_, cluster_->Append(3, payload));
  EXPECT_EQ(cluster_->GetHistory().indexes[payload], last_index_);
  for (size_t node = 0; node < 4; ++node) ExpectFreshRead(node);
  EXPECT_EQ(cluster_->GetHistory().restore_count, 0);
}

TEST_P(ReplicatedLogTest, TrimsFilesAndSendsCheckpointToLaggingNodes) {
  StartCluster(4, kSmallLogOptions);
  cluster_->PauseNode(follower_);
  cluster_->PauseNode(3);
  AppendEntries(leader_, 1000);
  EXPECT_LT(GetStoredByteCount(leader_), 4 * kSmallLogOptions.file_bytes);
  cluster_->ResumeNode(follower_);
  cluster_->ResumeNode(3);
  ExpectFreshRead(follower_);
  ExpectFreshRead(3);
  EXPECT_EQ(cluster_->GetHistory().restore_count, 2);
}

TEST_P(ReplicatedLogTest, ReplacesEveryReplicaUnderLoad) {
  StartCluster(8);
  cluster_->CrashNode(7);
  cluster_->CrashNode(follower_);
  constexpr size_t kWriteCount = 600;
  StartLoad({6}, 5ms, kWriteCount);
  ASSERT_OK(ReplaceReplica(6, follower_, 3));
  ASSERT_OK(ReplaceReplica(6, leader_, 4));
  ASSERT_OK(ReplaceReplica(6, other_follower_, 5));
  FinishLoad(kWriteCount);
  RecordDuration("max_write", latencies_.back());
  EXPECT_THAT(cluster_->GetReplicaIndexes(6), UnorderedElementsAre(3, 4, 5));
  EXPECT_TRUE(cluster_->GetLog(6).GetStatus().is_stable);
  EXPECT_THAT(ReplaceReplica(6, 3, 4),
              IsError(StatusCode::kFailedPrecondition, "cannot replace"));

  cluster_->RunFor(10s);
  proto::LogConfiguration lineage_field;
  *lineage_field.mutable_lineage() =
      cluster_->GetStoredRecord().committed_configuration().lineage();
  EXPECT_LT(GetStoredByteCount(leader_), 100 + lineage_field.ByteSizeLong());
  // This node knows only the initial replicas.
  cluster_->CrashNode(leader_);
  cluster_->CrashNode(other_follower_);
  cluster_->StartNode(7);
  ExpectFreshRead(7);
}

TEST_P(ReplicatedLogTest, ForcedRecoveryDiscardsLostEntriesOnReturningNodes) {
  StartCluster(4);
  cluster_->IsolateNode(other_follower_);
  cluster_->IsolateNode(3);
  AppendEntries(leader_, 3);
  cluster_->PauseNode(leader_);
  cluster_->CrashNode(follower_);
  cluster_->RunFor(1s);
  cluster_->HealPartitions();
  ExpireLeases({leader_, follower_});
  EXPECT_THAT(ForceRecovery(3, {}),
              IsError(StatusCode::kFailedPrecondition, "a write needs two"));
  ASSERT_OK(ForceRecovery(3, {"n3"}));
  AppendEntries(3, 5);
  cluster_->ResumeNode(leader_);
  cluster_->StartNode(follower_);
  for (size_t node = 0; node < 4; ++node) ExpectFreshRead(node);
}

TEST_P(ReplicatedLogTest, ForcedRecoveryLeavesHealthyLogUnchanged) {
  StartCluster(4);
  cluster_->CrashNode(follower_);
  ASSERT_OK(ForceRecovery(3, {"n3"}));
  EXPECT_EQ(cluster_->GetHistory().GetLastIndex(), last_index_);
}

TEST_P(ReplicatedLogTest, DropFailsCallsAndRemovesFiles) {
  StartCluster(3);
  cluster_->IsolateNode(0);
  cluster_->ScheduleAfter(10ms, [this] { cluster_->GetLog(0).Drop(); });
  EXPECT_THAT(cluster_->Append(0, MakePayload()),
              IsError(StatusCode::kUnavailable, "dropped"));
  EXPECT_THAT(cluster_->Read(0), IsError(StatusCode::kUnavailable, "dropped"));
  cluster_->RunFor(5s);
  EXPECT_EQ(GetStoredByteCount(0), 0);
  EXPECT_THAT(cluster_->GetContext(0).loop.GetSpawnedTasks(),
              ::testing::IsEmpty());
}

TEST_P(ReplicatedLogTest, RetriesAFailedRemovalOfDroppedLogs) {
  StartCluster(3);
  MemoryFileSystem& disk = cluster_->GetFileSystem(0);
  ASSERT_OK(disk.CreateDirectories("/data/logs/8"));
  disk.SetRemovalFailing(true);
  cluster_->GetLog(0).Drop();
  cluster_->GetService(0).DeleteLogFiles(8);
  cluster_->RunFor(3s);
  ASSERT_GT(GetStoredByteCount(0), 0);
  ASSERT_TRUE(disk.SaveImage().contains("/data/logs/8"));

  disk.SetRemovalFailing(false);
  cluster_->RunFor(10s);
  EXPECT_EQ(GetStoredByteCount(0), 0);
  EXPECT_FALSE(disk.SaveImage().contains("/data/logs/8"));
}

TEST_P(ReplicatedLogTest, FeedsDescendantsOfPausedNodes) {
  constexpr size_t kNodeCount = 60;
  StartCluster(kNodeCount);
  for (size_t node = 3; node < kNodeCount; node += 2) cluster_->PauseNode(node);
  AppendEntries(leader_, 1);
  EXPECT_LT(Measure([&] { ExpectFreshRead(kNodeCount - 2); }), 20ms);
  cluster_->RunFor(3s);
  for (size_t node = 4; node < kNodeCount; node += 2) {
    EXPECT_EQ(cluster_->GetAppliedIndex(node), last_index_) << "node " << node;
  }
}

}  // namespace
}  // namespace sivf
