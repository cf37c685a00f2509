#include "client/balanced_client.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "api/response_encoding.h"
#include "base/async.h"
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

}  // namespace

struct BalancedClient::Endpoint {
  std::unique_ptr<HttpClient> client;
  size_t outstanding_count = 0;
  MonotonicTime avoided_until;
};

struct BalancedClient::CallState {
  bool IsDecided() const { return !IsRetryable(outcome.status().code()); }

  HttpRequest request;
  MonotonicTime deadline;
  Notifier attempt_finished;
  const Endpoint* last_endpoint = nullptr;
  size_t outstanding_count = 0;
  // Retryable until an attempt finishes.
  absl::StatusOr<std::string> outcome =
      absl::Status(absl::StatusCode::kDeadlineExceeded, "");
};

BalancedClient::BalancedClient(
    EventLoop& loop, std::vector<std::unique_ptr<HttpClient>> endpoints)
    : loop_(loop), rotation_(loop.GenerateRandomBits()), budget_(kMaxBudget) {
  for (std::unique_ptr<HttpClient>& client : endpoints) {
    endpoints_.push_back(std::make_shared<Endpoint>(std::move(client)));
  }
}

Task<absl::StatusOr<std::string>> BalancedClient::Call(HttpRequest request,
                                                       MonotonicTime deadline,
                                                       Hedging hedging) {
  budget_ = std::min(budget_ + 1, kMaxBudget);
  const auto call = std::make_shared<CallState>(std::move(request), deadline,
                                                Notifier(loop_));
  const bool may_hedge = hedging == Hedging::kEnabled && endpoints_.size() > 1;
  const MonotonicTime start_time = loop_.GetTime();
  for (Duration backoff = 0s;;
       backoff = std::clamp(2 * backoff, kInitialBackoff, kMaxBackoff)) {
    StartAttempt(call);
    // Every attempt ends by the deadline.
    while (!call->IsDecided() && call->outstanding_count > 0) {
      const bool has_finished = co_await call->attempt_finished.WaitUntil(
          loop_.GetTime() + hedge_delay_);
      if (!has_finished && may_hedge && call->outstanding_count == 1 &&
          !call->IsDecided() && loop_.GetTime() < deadline &&
          TrySpendBudget()) {
        StartAttempt(call);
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
  }
}

void BalancedClient::StartAttempt(const std::shared_ptr<CallState>& call) {
  const std::shared_ptr<Endpoint> endpoint =
      SelectEndpoint(call->last_endpoint);
  call->last_endpoint = endpoint.get();
  ++call->outstanding_count;
  ++endpoint->outstanding_count;
  Spawn(loop_, endpoint->client->Send(call->request, call->deadline),
        [&loop = loop_, call, endpoint](absl::StatusOr<HttpResponse> response) {
          --call->outstanding_count;
          --endpoint->outstanding_count;
          absl::StatusOr<std::string> body = ExtractBody(std::move(response));
          if (absl::IsUnavailable(body.status())) {
            endpoint->avoided_until = loop.GetTime() + kAvoidanceDuration;
          }
          if (!call->IsDecided()) call->outcome = std::move(body);
          call->attempt_finished.NotifyAll();
        });
}

std::shared_ptr<BalancedClient::Endpoint> BalancedClient::SelectEndpoint(
    const Endpoint* previous) {
  const MonotonicTime now = loop_.GetTime();
  const auto get_cost = [&](size_t index) {
    const Endpoint& endpoint = *endpoints_[index];
    return std::tuple(&endpoint == previous, now < endpoint.avoided_until,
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
