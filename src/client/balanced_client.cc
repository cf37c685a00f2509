#include "client/balanced_client.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "api/response_encoding.h"
#include "client/cluster_client.h"

namespace sivf {
namespace {

// Each call adds 1 to the budget. A full budget covers the requests that are
// outstanding on a node when it stalls.
constexpr int kExtraAttemptCost = 10;
constexpr int kMaxBudget = 100 * kExtraAttemptCost;

// A dead endpoint fails at once, so it always has the fewest outstanding.
constexpr Duration kAvoidanceDuration = 250ms;

// The first retry is immediate. The pause before each later one doubles.
constexpr Duration kInitialBackoff = 10ms;
constexpr Duration kMaxBackoff = 500ms;

// The hedge delay rises by 99 steps after a slower answer and falls by one
// after a faster one, so it settles at the 99th percentile.
constexpr Duration kHedgeDelayStep = 2us;
constexpr int kHedgeDelayRiseSteps = 99;

Task<absl::StatusOr<std::string>> SendRequest(NodeClients& clients,
                                              const HttpRequest& request,
                                              MonotonicTime deadline) {
  co_return ExtractBody(co_await clients.http->Send(request, deadline));
}

Task<absl::StatusOr<v1::StreamResponse>> SendRequest(NodeClients& clients,
                                                     v1::StreamRequest& request,
                                                     MonotonicTime deadline) {
  return clients.stream->Send(request, deadline);
}

}  // namespace

absl::StatusOr<std::vector<NodeClients>> CreateNodeClients(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints) {
  SIVF_ASSIGN_OR_RETURN(auto http_clients, CreateHttpClients(loop, endpoints));
  std::vector<NodeClients> nodes(http_clients.size());
  for (size_t i = 0; i < nodes.size(); ++i) {
    nodes[i].http = std::move(http_clients[i]);
    SIVF_ASSIGN_OR_RETURN(
        nodes[i].stream,
        StreamClient::Create(loop, endpoints.urls[i], endpoints.credentials));
  }
  return nodes;
}

struct BalancedClient::Endpoint {
  bool IsAvoided(MonotonicTime now) const {
    return now < avoided_until ||
           (clients.stream != nullptr && clients.stream->IsStalled());
  }

  NodeClients clients;
  size_t outstanding_count = 0;
  MonotonicTime avoided_until;
};

template <typename Request, typename Response>
struct BalancedClient::CallState {
  bool IsDecided() const { return !IsRetryable(outcome.status().code()); }

  Request request;
  MonotonicTime deadline;
  Notifier attempt_finished;
  const Endpoint* last_endpoint = nullptr;
  size_t outstanding_count = 0;
  // Retryable until an attempt finishes.
  absl::StatusOr<Response> outcome =
      absl::Status(absl::StatusCode::kDeadlineExceeded, "");
};

BalancedClient::BalancedClient(EventLoop& loop,
                               std::vector<NodeClients> endpoints,
                               Duration linger)
    : loop_(loop),
      linger_(linger),
      rotation_(loop.GenerateRandomBits()),
      budget_(kMaxBudget) {
  for (NodeClients& clients : endpoints) {
    endpoints_.push_back(std::make_shared<Endpoint>(std::move(clients)));
  }
}

Task<absl::StatusOr<std::string>> BalancedClient::Call(HttpRequest request,
                                                       MonotonicTime deadline,
                                                       Hedging hedging) {
  return RunCall<std::string>(std::move(request), deadline, hedging);
}

Task<absl::StatusOr<v1::StreamResponse>> BalancedClient::Call(
    v1::StreamRequest request, MonotonicTime deadline, Hedging hedging) {
  return RunCall<v1::StreamResponse>(std::move(request), deadline, hedging);
}

template <typename Response, typename Request>
Task<absl::StatusOr<Response>> BalancedClient::RunCall(Request request,
                                                       MonotonicTime deadline,
                                                       Hedging hedging) {
  budget_ = std::min(budget_ + 1, kMaxBudget);
  const auto call = std::make_shared<CallState<Request, Response>>(
      std::move(request), deadline, Notifier(loop_));
  const bool may_hedge = hedging == Hedging::kEnabled && endpoints_.size() > 1;
  StartAttempt(call, co_await JoinGroup());
  const MonotonicTime start_time = loop_.GetTime();
  for (Duration backoff = 0s;;
       backoff = std::clamp(2 * backoff, kInitialBackoff, kMaxBackoff)) {
    // Every attempt ends by the deadline.
    while (!call->IsDecided() && call->outstanding_count > 0) {
      const bool has_finished = co_await call->attempt_finished.WaitUntil(
          loop_.GetTime() + hedge_delay_);
      if (!has_finished && may_hedge && call->outstanding_count == 1 &&
          !call->IsDecided() && loop_.GetTime() < deadline &&
          TrySpendBudget()) {
        StartAttempt(call, SelectEndpoint(call->last_endpoint));
      }
    }
    if (may_hedge && call->outcome.ok()) {
      UpdateHedgeDelay(loop_.GetTime() - start_time);
    }
    if (call->IsDecided() || loop_.GetTime() + backoff >= deadline ||
        (absl::IsResourceExhausted(call->outcome.status()) &&
         !TrySpendBudget())) {
      co_return std::move(call->outcome);
    }
    co_await SleepFor(loop_, backoff);
    StartAttempt(call, SelectEndpoint(call->last_endpoint));
  }
}

void BalancedClient::StartAttempt(const auto& call,
                                  std::shared_ptr<Endpoint> endpoint) {
  call->last_endpoint = endpoint.get();
  ++call->outstanding_count;
  ++endpoint->outstanding_count;
  Spawn(loop_, SendRequest(endpoint->clients, call->request, call->deadline),
        [&loop = loop_, call, endpoint](auto outcome) {
          --call->outstanding_count;
          --endpoint->outstanding_count;
          if (absl::IsUnavailable(outcome.status())) {
            endpoint->avoided_until = loop.GetTime() + kAvoidanceDuration;
          }
          if (!call->IsDecided()) call->outcome = std::move(outcome);
          call->attempt_finished.NotifyAll();
        });
}

Promise<std::shared_ptr<BalancedClient::Endpoint>> BalancedClient::JoinGroup() {
  Promise<std::shared_ptr<Endpoint>> endpoint = group_.emplace_back(loop_);
  if (linger_ == 0s) {
    StartGroup();
  } else if (group_.size() == 1) {
    const MonotonicTime start_time =
        std::max(loop_.GetTime(), next_group_time_);
    next_group_time_ = start_time + linger_;
    loop_.StartTimer(start_time, [this] { StartGroup(); });
  }
  return endpoint;
}

void BalancedClient::StartGroup() {
  const std::shared_ptr<Endpoint> endpoint = SelectEndpoint(nullptr);
  for (const auto& member : group_) member.Resolve(endpoint);
  group_.clear();
}

std::shared_ptr<BalancedClient::Endpoint> BalancedClient::SelectEndpoint(
    const Endpoint* previous) {
  const MonotonicTime now = loop_.GetTime();
  const auto get_cost = [&](size_t index) {
    const Endpoint& endpoint = *endpoints_[index];
    return std::tuple(&endpoint == previous, endpoint.IsAvoided(now),
                      endpoint.outstanding_count);
  };
  // Ties go to the endpoints in turn.
  const size_t first = rotation_++ % endpoints_.size();
  size_t best = first;
  for (size_t offset = 1; offset < endpoints_.size(); ++offset) {
    const size_t index = (first + offset) % endpoints_.size();
    if (get_cost(index) < get_cost(best)) best = index;
  }
  return endpoints_[best];
}

void BalancedClient::UpdateHedgeDelay(Duration latency) {
  const int steps = latency > hedge_delay_ ? kHedgeDelayRiseSteps : -1;
  hedge_delay_ =
      std::max(kMinHedgeDelay, hedge_delay_ + (steps * kHedgeDelayStep));
}

bool BalancedClient::TrySpendBudget() {
  if (budget_ < kExtraAttemptCost) return false;
  budget_ -= kExtraAttemptCost;
  return true;
}

}  // namespace sivf
