#include "client/balanced_client.h"

#include <array>
#include <map>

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
};

HttpResponse CreateErrorResponse(int status_code, std::string_view code) {
  return {status_code,
          absl::StrFormat(R"({"error":{"code":"%s","message":"no"}})", code)};
}

class FakeEndpoint final : public HttpClient {
 public:
  FakeEndpoint(EventLoop& loop, NodeBehavior& node)
      : loop_(loop), node_(node) {}

  Task<absl::StatusOr<HttpResponse>> Send(HttpRequest /*request*/,
                                          MonotonicTime deadline) override {
    ++node_.request_count;
    co_await SleepFor(loop_,
                      std::min(node_.latency, deadline - loop_.GetTime()));
    if (loop_.GetTime() < deadline) co_return node_.response;
    co_return absl::DeadlineExceededError("no response");
  }

 private:
  EventLoop& loop_;
  NodeBehavior& node_;
};

class BalancedClientTest : public testing::Test {
 protected:
  BalancedClient CreateClient() {
    std::vector<std::unique_ptr<HttpClient>> endpoints;
    for (NodeBehavior& node : nodes_) {
      endpoints.push_back(std::make_unique<FakeEndpoint>(loop_, node));
    }
    return {loop_, std::move(endpoints)};
  }

  // Starts one call per millisecond and waits for all of them.
  void RunCalls(Hedging hedging = Hedging::kEnabled) {
    for (int i = 0; i < kCallCount; ++i) {
      const MonotonicTime start = loop_.GetTime();
      Spawn(loop_, client_.Call({}, start + kTimeout, hedging),
            [this, start](const absl::StatusOr<std::string>& body) {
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
  BalancedClient client_ = CreateClient();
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
