#include "client/balanced_client.h"

#include <array>
#include <map>
#include <set>

#include "base/async.h"
#include "base/test_support.h"
#include "simulation/simulator.h"

namespace sivf {
namespace {

constexpr size_t kEndpointCount = 4;
constexpr int kCallCount = 4000;
constexpr Duration kTimeout = 1s;

struct NodeBehavior {
  Duration latency = 5ms;
  absl::StatusOr<HttpResponse> response = HttpResponse{200, "{}"};
  int request_count = 0;
  int burst_count = 0;
  std::set<MonotonicTime> send_times;
  bool is_stalled = false;
};

HttpResponse CreateErrorResponse(int status_code, std::string_view code) {
  return {status_code,
          absl::StrFormat(R"({"error":{"code":"%s","message":"no"}})", code)};
}

class FakeEndpoint final : public HttpClient, public StreamClient {
 public:
  FakeEndpoint(EventLoop& loop, NodeBehavior& node)
      : loop_(loop), node_(node) {}

  Task<absl::StatusOr<HttpResponse>> Send(HttpRequest /*request*/,
                                          MonotonicTime deadline) override {
    ++node_.request_count;
    node_.send_times.insert(loop_.GetTime());
    co_await SleepFor(loop_,
                      std::min(node_.latency, deadline - loop_.GetTime()));
    if (loop_.GetTime() < deadline) co_return node_.response;
    co_return absl::DeadlineExceededError("no response");
  }

  Task<absl::StatusOr<v1::StreamResponse>> Send(
      v1::StreamRequest& request, MonotonicTime deadline) override {
    node_.burst_count += request.search().has_successor() ? 0 : 1;
    SIVF_CO_RETURN_IF_ERROR((co_await Send(HttpRequest(), deadline)).status());
    co_return v1::StreamResponse();
  }

  bool IsStalled() const override { return node_.is_stalled; }

 private:
  EventLoop& loop_;
  NodeBehavior& node_;
};

class BalancedClientTest : public testing::Test {
 protected:
  BalancedClient CreateClient(Duration linger) {
    std::vector<NodeClients> endpoints;
    for (NodeBehavior& node : nodes_) {
      endpoints.emplace_back(std::make_unique<FakeEndpoint>(loop_, node),
                             std::make_unique<FakeEndpoint>(loop_, node));
    }
    return {loop_, std::move(endpoints), linger};
  }

  // Starts one call per millisecond and waits for all of them.
  template <typename Request = HttpRequest>
  void RunCalls(Hedging hedging = Hedging::kEnabled, Duration linger = 0s,
                const Request& request = {}) {
    BalancedClient client = CreateClient(linger);
    for (int i = 0; i < kCallCount; ++i) {
      const MonotonicTime start = loop_.GetTime();
      Spawn(loop_, client.Call(request, start + kTimeout, hedging),
            [this, start](const auto& body) {
              ++counts_by_code_[body.status().code()];
              max_latency_ = std::max(max_latency_, loop_.GetTime() - start);
            });
      simulator_.RunFor(1ms);
    }
    simulator_.RunFor(2 * kTimeout);
  }

  int CountRequests() const {
    int count = 0;
    for (const NodeBehavior& node : nodes_) count += node.request_count;
    return count;
  }

  Simulator simulator_{/*seed=*/1};
  EventLoop& loop_ = simulator_.GetLoop();
  std::array<NodeBehavior, kEndpointCount> nodes_;
  std::map<absl::StatusCode, int> counts_by_code_;
  Duration max_latency_{};
};

TEST_F(BalancedClientTest, SpreadsCallsEvenlyAndSendsEachOnce) {
  RunCalls();
  EXPECT_EQ(CountRequests(), kCallCount);
  for (const NodeBehavior& node : nodes_) {
    EXPECT_NEAR(node.request_count, 1000, 100);
  }
}

TEST_F(BalancedClientTest, CallsOfOneLingerIntervalGoToOneNodeTogether) {
  RunCalls<v1::StreamRequest>(Hedging::kEnabled, /*linger=*/8ms);
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
  EXPECT_LE(max_latency_, 8ms + 5ms);
  for (const NodeBehavior& node : nodes_) {
    EXPECT_NEAR(node.request_count, 1000, 100);
    EXPECT_NEAR(node.send_times.size(), node.request_count / 8.0, 2);
  }
}

TEST_F(BalancedClientTest, LargeGroupLeavesInPartsAndEndsOneBurst) {
  v1::StreamRequest request;
  request.mutable_search();
  RunCalls(Hedging::kEnabled, /*linger=*/80ms, request);
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
  EXPECT_EQ(CountRequests(), kCallCount);
  for (const NodeBehavior& node : nodes_) {
    EXPECT_NEAR(node.burst_count, node.request_count / 80.0, 1.5);
    EXPECT_NEAR(node.send_times.size(), 3 * node.burst_count, 3);
  }
}

TEST_F(BalancedClientTest, SlowNodeGetsFewerTurns) {
  nodes_[1].latency = 9ms;
  RunCalls<v1::StreamRequest>(Hedging::kEnabled, /*linger=*/10ms);
  EXPECT_GT(nodes_[1].request_count, 10);
  EXPECT_LT(nodes_[1].request_count, nodes_[0].request_count / 4);
}

TEST_F(BalancedClientTest, LingerDelaysNoCallAtALowRate) {
  RunCalls<v1::StreamRequest>(Hedging::kEnabled, /*linger=*/900us);
  EXPECT_EQ(max_latency_, 5ms);
}

TEST_F(BalancedClientTest, PausedNodeReceivesFewGroups) {
  nodes_[1].latency = 1h;
  RunCalls<v1::StreamRequest>(Hedging::kEnabled, /*linger=*/4ms);
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
  EXPECT_LT(max_latency_, BalancedClient::kMinHedgeDelay + 4ms + 10ms);
  EXPECT_LT(nodes_[1].request_count, kCallCount / 100);
}

TEST_F(BalancedClientTest, StalledNodeIsAvoided) {
  nodes_[3].is_stalled = true;
  RunCalls<v1::StreamRequest>();
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
  EXPECT_EQ(nodes_[3].request_count, 0);
}

TEST_F(BalancedClientTest, PausedNodeCostsOneHedgeDelay) {
  nodes_[1].latency = 1h;
  RunCalls();
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
  EXPECT_LT(max_latency_, BalancedClient::kMinHedgeDelay + 10ms);
  EXPECT_LT(nodes_[1].request_count, kCallCount / 100);
}

TEST_F(BalancedClientTest, PausedNodeFailsCallsWithoutHedging) {
  nodes_[1].latency = 1h;
  RunCalls(Hedging::kDisabled);
  EXPECT_GT(counts_by_code_[absl::StatusCode::kDeadlineExceeded], 0);
  EXPECT_EQ(CountRequests(), kCallCount);
}

TEST_F(BalancedClientTest, DeadNodeIsAvoided) {
  nodes_[2] = {.latency = 0s, .response = absl::UnavailableError("refused")};
  RunCalls();
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
  EXPECT_LT(max_latency_, 10ms);
  EXPECT_LT(nodes_[2].request_count, kCallCount / 100);
}

TEST_F(BalancedClientTest, SlowClusterReceivesFewHedges) {
  nodes_.fill({.latency = 200ms});
  RunCalls();
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
  EXPECT_LE(CountRequests(), (kCallCount * 1.1) + 100);
}

TEST_F(BalancedClientTest, OverloadedClusterReceivesFewRetries) {
  nodes_.fill({.response = CreateErrorResponse(429, "RESOURCE_EXHAUSTED")});
  RunCalls();
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kResourceExhausted], kCallCount);
  EXPECT_LE(CountRequests(), (kCallCount * 1.1) + 100);
}

TEST_F(BalancedClientTest, RetriesThroughAnOutageOfAllNodes) {
  nodes_.fill({.response = CreateErrorResponse(503, "UNAVAILABLE")});
  simulator_.ScheduleAfter(300ms, [this] { nodes_.fill({}); });
  RunCalls();
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kOk], kCallCount);
}

TEST_F(BalancedClientTest, DoesNotRetryAnInvalidRequest) {
  nodes_.fill({.response = CreateErrorResponse(400, "INVALID_ARGUMENT")});
  RunCalls();
  EXPECT_EQ(counts_by_code_[absl::StatusCode::kInvalidArgument], kCallCount);
  EXPECT_EQ(CountRequests(), kCallCount);
}

}  // namespace
}  // namespace sivf
