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
  absl::Status RevokeLeases(size_t node) {
    return cluster_.RunTask(
        node, GetLease(node).RevokeLeases({}, /*are_nodes_stopped=*/false));
  }

  SimulatedCluster cluster_{/*seed=*/1, /*node_count=*/4,
                            [](size_t /*index*/, const NodeContext& context) {
                              return std::make_shared<Node>(context);
                            }};
};

TEST_F(RecoveryLeaseTest, NeedsNoStoreWhileAMajorityResponds) {
  cluster_.CrashNode(2);
  EXPECT_FALSE(GetLease(3).IsValid(0));
  RenewLease(3);
  EXPECT_TRUE(GetLease(3).IsValid(0));
  EXPECT_EQ(cluster_.GetStore().GetRequestCount(), 0);
}

TEST_F(RecoveryLeaseTest, ExpiresDuringASuspensionOfTheMachine) {
  RenewLease(0);
  ASSERT_TRUE(GetLease(0).IsValid(0));
  cluster_.GetComponents<Node>(0).loop.AddSuspension(RecoveryLease::kDuration);
  EXPECT_FALSE(GetLease(0).IsValid(0));
}

TEST_F(RecoveryLeaseTest, CountsFromTheSendingOfTheRequest) {
  cluster_.GetNetwork().GetConditions().delay = {300ms, 300ms};
  const MonotonicTime send_time = cluster_.GetTime();
  RenewLease(3);
  ASSERT_TRUE(GetLease(3).IsValid(0));
  cluster_.RunFor(send_time + RecoveryLease::kDuration - cluster_.GetTime());
  EXPECT_FALSE(GetLease(3).IsValid(0));
}

TEST_F(RecoveryLeaseTest, RevocationReachesANodeThroughAVoterOrTheStore) {
  for (const size_t node : {2, 3}) cluster_.IsolateNodeFromPeers(node);
  for (const size_t node : {2, 3}) RenewLease(node);
  ASSERT_OK(RevokeLeases(0));
  cluster_.GetStore().SetReachable(cluster_.GetHostName(2), false);
  cluster_.RestoreLink(1, 2);
  for (const size_t node : {2, 3}) {
    EXPECT_FALSE(GetLease(node).IsValid(0));
    RenewLease(node);
    EXPECT_FALSE(GetLease(node).IsValid(0));
    EXPECT_TRUE(GetLease(node).IsValid(1));
  }
}

TEST_F(RecoveryLeaseTest, IgnoresAStaleReadOfTheStore) {
  cluster_.IsolateNodeFromPeers(3);
  cluster_.GetStore().SetStaleImage(cluster_.GetStore().GetImage());
  ASSERT_OK(RevokeLeases(0));
  RenewLease(3);
  EXPECT_FALSE(GetLease(3).IsValid(0));
}

TEST_F(RecoveryLeaseTest, RestoresACountThatTheStoreHasLost) {
  ASSERT_OK(RevokeLeases(0));
  cluster_.GetStore().RestoreImage({});
  RenewLease(1);
  cluster_.IsolateNodeFromPeers(3);
  RenewLease(3);
  EXPECT_EQ(GetLease(3).GetRecoveryCount(), 1);
}

}  // namespace
}  // namespace sivf::replication
