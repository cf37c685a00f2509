// The load that many pure workers put on the store.

#include <gtest/gtest.h>

#include "cluster/cluster_directory.h"
#include "cluster/store_intervals.h"
#include "simulation/simulated_cluster.h"

namespace sivf {
namespace {

constexpr size_t kControllerCount = 3;
constexpr size_t kNodeCount = 40;
constexpr size_t kLastWorker = kNodeCount - 1;

class StoreLoadTest : public testing::Test {
 protected:
  static std::unique_ptr<ClusterDirectory> StartDirectory(
      size_t node_index, const NodeContext& context) {
    proto::NodeRegistration registration;
    registration.set_node_id(context.node_id);
    registration.set_rpc_address(SimulatedCluster::GetAddress(node_index));
    registration.set_is_controller(node_index < kControllerCount);
    registration.set_is_worker(node_index >= kControllerCount);
    return ClusterDirectory::Start(context, registration);
  }

  size_t CountLiveNodes() {
    return std::ranges::count_if(
        cluster_.GetComponents<ClusterDirectory>(0).GetView()->members,
        [](const auto& member) { return member.second.is_live; });
  }

  SimulatedCluster cluster_{/*seed=*/1, kNodeCount, StartDirectory};
};

TEST_F(StoreLoadTest, IdlePureWorkerSendsUnderOneRequestPerSecond) {
  cluster_.RunFor(20s);
  ASSERT_EQ(CountLiveNodes(), kNodeCount);
  const uint64_t initial_count = cluster_.GetStore().GetRequestCount();
  cluster_.RunFor(60s);
  const uint64_t count = cluster_.GetStore().GetRequestCount() - initial_count;
  RecordProperty("request_count", static_cast<int>(count));
  EXPECT_LT(count / 60, kNodeCount + (2 * kControllerCount));
}

TEST_F(StoreLoadTest, PureWorkerKeepsItsLeaseThroughAShortStall) {
  cluster_.RunFor(20s);
  cluster_.PauseNode(kLastWorker);
  cluster_.RunFor(8s);
  EXPECT_EQ(CountLiveNodes(), kNodeCount);
  cluster_.RunFor(kPureWorkerStoreIntervals.lease_time_to_live);
  EXPECT_EQ(CountLiveNodes(), kNodeCount - 1);
}

TEST_F(StoreLoadTest, NewWorkerDoesNotMakeEveryMemberReadTheStore) {
  cluster_.CrashNode(kLastWorker);
  cluster_.RunFor(20s);
  ASSERT_EQ(CountLiveNodes(), kNodeCount - 1);
  const uint64_t initial_count = cluster_.GetStore().GetPrefixReadCount();
  cluster_.StartNode(kLastWorker);
  ASSERT_TRUE(
      cluster_.RunUntil([&] { return CountLiveNodes() == kNodeCount; }, 5s));
  const uint64_t count =
      cluster_.GetStore().GetPrefixReadCount() - initial_count;
  RecordProperty("read_count", static_cast<int>(count));
  EXPECT_LT(count, kNodeCount / 2);
}

}  // namespace
}  // namespace sivf
