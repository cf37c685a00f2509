#include "client/balanced_client.h"

#include <algorithm>
#include <random>
#include <tuple>
#include <utility>

#include "api/http/response_encoding.h"
#include "client/cluster_client.h"

namespace sivf {
namespace {

// Each call adds 1 to the budget. A full budget covers the requests that are
// outstanding on a node when it stalls.
constexpr int kExtraAttemptCost = 10;
constexpr int kMaxBudget = 100 * kExtraAttemptCost;

// A dead endpoint fails at once, so it always has the fewest outstanding.
constexpr Duration kAvoidanceDuration = 250ms;

// Endpoints with equally many outstanding attempts take turns, and a slow one
// waits longer for its turn, by this multiple of its mean latency. The mean is
// weighted by time, because the answers of a group are not independent.
constexpr int kLatencyWeight = 100;
constexpr Duration kLatencyWindow = 2s;

// A large group leaves in parts of this size, so that its endpoint routes the
// first searches while the group still fills.
constexpr size_t kGroupPartSize = 32;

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

void AnnounceSuccessor(HttpRequest& /*request*/, bool /*has_successor*/) {}

void AnnounceSuccessor(v1::StreamRequest& request, bool has_successor) {
  if (request.has_search()) {
    request.mutable_search()->set_has_successor(has_successor);
  }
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

  void RecordLatency(Duration latency, MonotonicTime now) {
    const double weight =
        std::min(1.0, 1.0 * (now - std::exchange(last_answer_time, now)) /
                          kLatencyWindow);
    mean_latency +=
        std::chrono::duration_cast<Duration>(weight * (latency - mean_latency));
  }

  NodeClients clients;
  MonotonicTime last_send_time;
  MonotonicTime last_answer_time;
  Duration mean_latency{};
  size_t outstanding_count = 0;
  MonotonicTime avoided_until;
  // The members of the next group whose last attempt went here.
  size_t repeated_count = 0;
};

template <typename Request, typename Response>
struct BalancedClient::CallState {
  bool IsDecided() const { return !IsRetryable(outcome.status().code()); }

  Request request;
  MonotonicTime deadline;
  Notifier attempt_finished;
  Endpoint* last_endpoint = nullptr;
  size_t outstanding_count = 0;
  // Retryable until an attempt finishes.
  absl::StatusOr<Response> outcome =
      absl::Status(absl::StatusCode::kDeadlineExceeded, "");
};

BalancedClient::BalancedClient(EventLoop& loop,
                               std::vector<NodeClients> endpoints,
                               Duration linger)
    : loop_(loop), linger_(linger), budget_(kMaxBudget) {
  for (NodeClients& clients : endpoints) {
    endpoints_.push_back(std::make_shared<Endpoint>(std::move(clients)));
  }
  // Otherwise all clients would visit the same endpoint at the same time.
  std::ranges::shuffle(endpoints_, std::mt19937_64(loop.GenerateRandomBits()));
}

BalancedClient::~BalancedClient() { loop_.CancelTimer(group_timer_id_); }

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
  QueueAttempt(call);
  const MonotonicTime start_time =
      std::max(loop_.GetTime(), next_group_time_ - linger_);
  for (Duration backoff = 0s;;
       backoff = std::clamp(2 * backoff, kInitialBackoff, kMaxBackoff)) {
    // Every attempt ends by the deadline.
    while (!call->IsDecided() && call->outstanding_count > 0) {
      const bool has_finished = co_await call->attempt_finished.WaitUntil(
          std::max(loop_.GetTime(), start_time) + hedge_delay_);
      if (!has_finished && may_hedge && call->outstanding_count == 1 &&
          !call->IsDecided() && loop_.GetTime() < deadline &&
          TrySpendBudget()) {
        QueueAttempt(call);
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
    QueueAttempt(call);
  }
}

void BalancedClient::QueueAttempt(const auto& call) {
  ++call->outstanding_count;
  if (call->last_endpoint != nullptr) ++call->last_endpoint->repeated_count;
  group_.emplace_back([this, call](bool has_successor) {
    // The last attempt ends the group, so it is sent even if it is obsolete.
    if (has_successor && call->IsDecided()) return;
    AnnounceSuccessor(call->request, has_successor);
    StartAttempt(call, group_endpoint_);
  });
  if (linger_ == 0s) return StartGroup();
  if (group_.size() > kGroupPartSize)
    StartAllButLastAttempt();
  else if (group_.size() == 1)
    ScheduleGroup();
}

void BalancedClient::ScheduleGroup() {
  const MonotonicTime start_time = std::max(loop_.GetTime(), next_group_time_);
  next_group_time_ = start_time + linger_;
  // The second timer lets a caller that sleeps until `start_time` join the
  // group.
  group_timer_id_ = loop_.StartTimer(start_time, [this] {
    group_timer_id_ =
        loop_.StartTimer(loop_.GetTime(), [this] { StartGroup(); });
  });
}

void BalancedClient::StartAttempt(const auto& call,
                                  std::shared_ptr<Endpoint> endpoint) {
  call->last_endpoint = endpoint.get();
  ++endpoint->outstanding_count;
  Spawn(loop_, SendRequest(endpoint->clients, call->request, call->deadline),
        [&loop = loop_, call, endpoint,
         send_time = loop_.GetTime()](auto outcome) {
          const MonotonicTime now = loop.GetTime();
          --call->outstanding_count;
          --endpoint->outstanding_count;
          if (outcome.ok()) {
            endpoint->RecordLatency(now - send_time, now);
          } else if (absl::IsUnavailable(outcome.status())) {
            endpoint->avoided_until = now + kAvoidanceDuration;
          }
          if (!call->IsDecided()) call->outcome = std::move(outcome);
          call->attempt_finished.NotifyAll();
        });
}

void BalancedClient::StartAllButLastAttempt() {
  if (group_endpoint_ == nullptr) group_endpoint_ = SelectEndpoint();
  for (; group_.size() > 1; group_.pop_front()) {
    group_.front()(/*has_successor=*/true);
  }
}

void BalancedClient::StartGroup() {
  StartAllButLastAttempt();
  group_.front()(/*has_successor=*/false);
  group_.clear();
  group_endpoint_ = nullptr;
}

MonotonicTime BalancedClient::GetNextGroupTime() const {
  const MonotonicTime pending_time = next_group_time_ - linger_;
  return loop_.GetTime() < pending_time ? pending_time : next_group_time_;
}

std::shared_ptr<BalancedClient::Endpoint> BalancedClient::SelectEndpoint() {
  const MonotonicTime now = loop_.GetTime();
  const std::shared_ptr<Endpoint> selected = std::ranges::min(
      endpoints_, {}, [&](const std::shared_ptr<Endpoint>& endpoint) {
        return std::tuple(endpoint->repeated_count, endpoint->IsAvoided(now),
                          endpoint->outstanding_count,
                          endpoint->last_send_time +
                              (kLatencyWeight * endpoint->mean_latency));
      });
  for (const auto& endpoint : endpoints_) endpoint->repeated_count = 0;
  selected->last_send_time = now;
  return selected;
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
