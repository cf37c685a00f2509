#include "simulation/simulated_cluster.h"

#include <string>
#include <vector>

#include "base/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;
using Response = absl::StatusOr<std::string>;

constexpr MethodInfo kEcho{.id = 1};

struct EchoNode {
  explicit EchoNode(const NodeContext& context) {
    context.transport.RegisterHandler(kEcho,
                                      [this](Transport::IncomingCall call) {
                                        requests.push_back(call.request);
                                        call.respond(call.request);
                                      });
  }

  std::vector<std::string> requests;
};

std::shared_ptr<void> StartEchoNode(size_t /*node_index*/,
                                    const NodeContext& context) {
  return std::make_shared<EchoNode>(context);
}

Task<Response> CallEcho(const NodeContext& context, NodeId target,
                        std::string request) {
  const Promise<Response> promise(context.loop);
  context.transport.Call(
      target, kEcho, std::move(request), context.loop.GetTime() + 1s,
      [promise](Response response) { promise.Resolve(std::move(response)); });
  co_return co_await promise;
}

class SimulatedClusterTest : public testing::Test {
 protected:
  Response CallFromFirstNode(const NodeId& target) {
    return cluster_.RunTask(0, CallEcho(cluster_.GetContext(0), target, "a"));
  }

  size_t GetRequestCount(size_t node_index) {
    return cluster_.GetComponents<EchoNode>(node_index).requests.size();
  }

  SimulatedCluster cluster_{1, 3, StartEchoNode};
};

TEST_F(SimulatedClusterTest, DeliversLocalAndRemoteCalls) {
  EXPECT_EQ(CallFromFirstNode("n0"), Response("a"));
  EXPECT_EQ(CallFromFirstNode("n1"), Response("a"));
}

TEST_F(SimulatedClusterTest, OneWayPartitionLosesOnlyTheResponse) {
  cluster_.GetNetwork().BlockLink("n1", "n0");
  EXPECT_THAT(CallFromFirstNode("n1"),
              IsError(StatusCode::kDeadlineExceeded, "n1"));
  EXPECT_EQ(GetRequestCount(1), 1);
  cluster_.HealPartitions();
  EXPECT_OK(CallFromFirstNode("n1"));
}

TEST_F(SimulatedClusterTest, CutLinkSeparatesOnlyItsTwoMachines) {
  cluster_.CutLink(1, 0);
  EXPECT_FALSE(CallFromFirstNode("n1").ok());
  EXPECT_EQ(GetRequestCount(1), 0);
  EXPECT_OK(CallFromFirstNode("n2"));
  EXPECT_OK(cluster_.RunTask(2, CallEcho(cluster_.GetContext(2), "n1", "a")));
  cluster_.RestoreLink(0, 1);
  EXPECT_OK(CallFromFirstNode("n1"));
}

TEST_F(SimulatedClusterTest, EachCallerReachesTheMachineWhoseAddressItKnows) {
  const size_t duplicate = cluster_.AddMachine("n1");
  cluster_.StartNode(duplicate);
  EXPECT_EQ(cluster_.GetContext(duplicate).node_id, "n1");
  cluster_.GetContext(0).transport.SetAddress(
      "n1", SimulatedCluster::GetAddress(duplicate));
  EXPECT_OK(CallFromFirstNode("n1"));
  EXPECT_EQ(GetRequestCount(duplicate), 1);
  EXPECT_EQ(GetRequestCount(1), 0);
  for (const size_t caller : {size_t{2}, duplicate}) {
    EXPECT_OK(cluster_.RunTask(
        caller, CallEcho(cluster_.GetContext(caller), "n1", "a")));
  }
  EXPECT_EQ(GetRequestCount(duplicate), 2);
  EXPECT_EQ(GetRequestCount(1), 1);
}

TEST_F(SimulatedClusterTest, ChangeOfAddressFailsPendingCalls) {
  const NodeContext& context = cluster_.GetContext(0);
  cluster_.PauseNode(1);
  context.loop.StartTimer(context.loop.GetTime() + 10ms, [&] {
    context.transport.SetAddress("n1", SimulatedCluster::GetAddress(3));
  });
  EXPECT_THAT(CallFromFirstNode("n1"),
              IsError(StatusCode::kUnavailable, "address of node n1 changed"));
}

TEST_F(SimulatedClusterTest, PausedNodeHandlesRequestsAfterResuming) {
  cluster_.PauseNode(1);
  EXPECT_THAT(CallFromFirstNode("n1"),
              IsError(StatusCode::kDeadlineExceeded, "n1"));
  EXPECT_EQ(GetRequestCount(1), 0);
  cluster_.ResumeNode(1);
  cluster_.RunFor(1ms);
  EXPECT_EQ(GetRequestCount(1), 1);
}

TEST_F(SimulatedClusterTest, CallsToCrashedNodeFailUntilItRestarts) {
  cluster_.CrashNode(1);
  EXPECT_FALSE(CallFromFirstNode("n1").ok());
  cluster_.StartNode(1);
  EXPECT_OK(CallFromFirstNode("n1"));
}

TEST_F(SimulatedClusterTest, CrashDestroysTasksAndClosuresButNotSentRequests) {
  const NodeContext& context = cluster_.GetContext(0);
  const auto resource = std::make_shared<int>();
  Spawn(context.loop, CallEcho(context, "n1", "a"),
        [resource](const Response&) { ADD_FAILURE(); });
  Spawn(context.loop,
        context.store.CompareAndSwap("key", 0, "value", 0,
                                     context.loop.GetTime() + 1s),
        [resource](const auto&) { ADD_FAILURE(); });
  context.disk_executor.Submit([resource] { ADD_FAILURE(); });
  cluster_.RestartNode(0);
  EXPECT_EQ(resource.use_count(), 1);
  cluster_.RunFor(2s);
  EXPECT_EQ(GetRequestCount(1), 1);
  EXPECT_TRUE(cluster_.GetStore().GetImage().entries.contains("key"));
}

// Returns the requests that arrive out of 100 on a faulty network.
std::vector<std::string> RecordArrivals(uint64_t seed) {
  SimulatedCluster cluster(seed, 2, StartEchoNode);
  cluster.GetNetwork().GetConditions() = {.loss_probability = 0.2,
                                          .duplication_probability = 0.2,
                                          .long_delay_probability = 0.1};
  const NodeContext& context = cluster.GetContext(0);
  for (int i = 100; i < 200; ++i) {
    Spawn(context.loop, CallEcho(context, "n1", std::to_string(i)),
          [](const Response&) {});
  }
  cluster.RunFor(10s);
  return cluster.GetComponents<EchoNode>(1).requests;
}

TEST(SimulatedNetworkTest, LosesDuplicatesAndReordersAsAFunctionOfTheSeed) {
  const std::vector<std::string> arrivals = RecordArrivals(1);
  EXPECT_EQ(arrivals, RecordArrivals(1));
  EXPECT_NE(arrivals, RecordArrivals(2));
  EXPECT_FALSE(std::ranges::is_sorted(arrivals));
  const std::set<std::string> distinct(arrivals.begin(), arrivals.end());
  EXPECT_LT(distinct.size(), 100);
  EXPECT_LT(distinct.size(), arrivals.size());
}

}  // namespace
}  // namespace sivf
