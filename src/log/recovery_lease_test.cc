#include "log/recovery_lease.h"

#include <memory>

#include "base/test_support.h"
#include "simulation/simulated_cluster.h"

namespace sivf::replication {
namespace {

// The loop of a machine whose boot time can run ahead of its timers.
class SuspendableLoop final : public EventLoop {
 public:
  explicit SuspendableLoop(EventLoop& loop) : loop_(loop) {}
  ~SuspendableLoop() override { DestroySpawnedTasks(); }

  void AddSuspension(Duration duration) { suspended_duration_ += duration; }

  void Post(Closure closure) override { loop_.Post(std::move(closure)); }
  TimerId StartTimer(MonotonicTime time, Closure closure) override {
    return loop_.StartTimer(time, std::move(closure));
  }
  void CancelTimer(TimerId timer_id) override { loop_.CancelTimer(timer_id); }
  MonotonicTime GetTime() const override { return loop_.GetTime(); }
  Duration GetBootTime() const override {
    return loop_.GetBootTime() + suspended_duration_;
  }
  uint64_t GenerateRandomBits() override { return loop_.GenerateRandomBits(); }

 private:
  EventLoop& loop_;
  Duration suspended_duration_{};
};

class RecoveryLeaseTest : public testing::Test {
 protected:
  static constexpr CollectionId kCollectionId = 7;

  struct Node {
    explicit Node(const NodeContext& base)
        : loop(base.loop),
          lease({base.node_id, base.data_directory, loop, base.transport,
                 base.store, base.file_system, base.query_executor,
                 base.background_executor, base.disk_executor},
                /*directory=*/nullptr,
                [] { return std::vector<NodeId>{"n0", "n1", "n2"}; }) {}

    SuspendableLoop loop;
    RecoveryLease lease;
  };

  RecoveryLease& GetLease(size_t node) {
    return cluster_.GetComponents<Node>(node).lease;
  }
  void RenewLease(size_t node) {
    cluster_.RunTask(node, GetLease(node).RenewIfDue());
  }
  // Fences history 0.
  absl::Status RevokeLeases(size_t node) {
    return cluster_.RunTask(
        node, GetLease(node).RevokeLeases(kCollectionId, /*history_number=*/1,
                                          {}, /*are_nodes_stopped=*/false));
  }
  bool MayServe(size_t node, uint64_t history_number) {
    return GetLease(node).IsValid() &&
           GetLease(node).GetFences().GetMinHistoryNumber(kCollectionId) <=
               history_number;
  }

  SimulatedCluster cluster_{/*seed=*/1, /*node_count=*/4,
                            [](size_t /*index*/, const NodeContext& context) {
                              return std::make_shared<Node>(context);
                            }};
};

TEST_F(RecoveryLeaseTest, NeedsNoStoreWhileAMajorityResponds) {
  cluster_.CrashNode(2);
  EXPECT_FALSE(MayServe(3, 0));
  RenewLease(3);
  EXPECT_TRUE(MayServe(3, 0));
  // The first renewal has created the store's copy of the fences.
  const auto request_count = cluster_.GetStore().GetRequestCount();
  cluster_.RunFor(RecoveryLease::kDuration);
  RenewLease(3);
  EXPECT_TRUE(MayServe(3, 0));
  EXPECT_EQ(cluster_.GetStore().GetRequestCount(), request_count);

  cluster_.GetStore().SetAvailable(false);
  RenewLease(0);
  EXPECT_TRUE(MayServe(0, 0));
}

TEST_F(RecoveryLeaseTest, ExpiresDuringASuspensionOfTheMachine) {
  RenewLease(0);
  ASSERT_TRUE(MayServe(0, 0));
  cluster_.GetComponents<Node>(0).loop.AddSuspension(RecoveryLease::kDuration);
  EXPECT_FALSE(MayServe(0, 0));
}

TEST_F(RecoveryLeaseTest, CountsFromTheSendingOfTheRequest) {
  cluster_.GetNetwork().GetConditions().delay = {300ms, 300ms};
  const MonotonicTime send_time = cluster_.GetTime();
  RenewLease(3);
  ASSERT_TRUE(MayServe(3, 0));
  cluster_.RunFor(send_time + RecoveryLease::kDuration - cluster_.GetTime());
  EXPECT_FALSE(MayServe(3, 0));
}

TEST_F(RecoveryLeaseTest, RevocationReachesANodeThroughAVoterOrTheStore) {
  RenewLease(0);
  for (const size_t node : {2, 3}) {
    cluster_.IsolateNodeFromPeers(node);
    RenewLease(node);
    ASSERT_TRUE(MayServe(node, 0));
  }
  ASSERT_OK(RevokeLeases(0));
  cluster_.GetStore().SetReachable(cluster_.GetHostName(2), false);
  cluster_.RestoreLink(1, 2);
  for (const size_t node : {2, 3}) {
    EXPECT_FALSE(MayServe(node, 0));
    RenewLease(node);
    EXPECT_FALSE(MayServe(node, 0));
    EXPECT_TRUE(MayServe(node, 1));
  }
}

TEST_F(RecoveryLeaseTest, IgnoresAStaleReadOfTheStore) {
  RenewLease(0);
  cluster_.IsolateNodeFromPeers(3);
  cluster_.GetStore().SetStaleImage(cluster_.GetStore().GetImage());
  ASSERT_OK(RevokeLeases(0));
  RenewLease(3);
  EXPECT_FALSE(MayServe(3, 0));
}

TEST_F(RecoveryLeaseTest, RestoresAFenceThatTheStoreHasLost) {
  ASSERT_OK(RevokeLeases(0));
  cluster_.GetStore().RestoreImage({});
  RenewLease(1);
  cluster_.IsolateNodeFromPeers(3);
  RenewLease(3);
  EXPECT_FALSE(MayServe(3, 0));
  EXPECT_TRUE(MayServe(3, 1));
}

TEST_F(RecoveryLeaseTest, EmptiedStoreConfirmsNothing) {
  cluster_.IsolateNodeFromPeers(2);
  ASSERT_OK(RevokeLeases(0));
  cluster_.GetStore().RestoreImage({});
  // A failed renewal must not create the key for the next one.
  for (int attempt = 0; attempt < 2; ++attempt) {
    RenewLease(2);
    EXPECT_FALSE(GetLease(2).IsValid());
    cluster_.RunFor(1s);
  }
}

TEST_F(RecoveryLeaseTest, FenceSurvivesARestartOfAllVotersOnAnEmptiedStore) {
  cluster_.CrashNode(2);
  ASSERT_OK(RevokeLeases(0));
  for (const size_t node : {0, 1}) cluster_.CrashNode(node);
  cluster_.GetStore().RestoreImage({});
  for (const size_t node : {1, 2}) cluster_.StartNode(node);
  cluster_.RunFor(1s);
  RenewLease(2);
  EXPECT_FALSE(MayServe(2, 0));
  EXPECT_TRUE(MayServe(2, 1));
}

TEST_F(RecoveryLeaseTest, RevocationCountsOnlyVotersThatSyncTheFence) {
  cluster_.CrashNode(2);
  cluster_.GetFileSystem(1).SetSyncFailing(true);
  EXPECT_THAT(RevokeLeases(0), IsError(absl::StatusCode::kFailedPrecondition,
                                       "the voters n1, n2"));
  cluster_.GetFileSystem(1).SetSyncFailing(false);
  EXPECT_OK(RevokeLeases(0));
}

}  // namespace
}  // namespace sivf::replication
