#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/status.h"
#include "base/task.h"
#include "rpc/http_client.h"

namespace sivf {

enum class Hedging : bool { kDisabled, kEnabled };

// Spreads a high rate of short, idempotent requests over a cluster's nodes, so
// that a slow or dead node delays few of them. Use it on its loop.
//
// An attempt goes to the endpoint with the fewest outstanding attempts, and
// avoids those that have just been unavailable. Hedges, and retries after an
// overload error, share a budget of one per ten calls, so they cannot multiply
// an overload.
class BalancedClient {
 public:
  // An attempt is repeated on another endpoint once it is slower than 99% of
  // the recent answers, but not before this time. A fixed delay below the usual
  // latency would spend the whole budget on attempts that are about to finish.
  static constexpr Duration kMinHedgeDelay = 30ms;

  // Requires at least one endpoint.
  BalancedClient(EventLoop& loop,
                 std::vector<std::unique_ptr<HttpClient>> endpoints);

  // Yields the body of the first 2xx response or the first error that is not
  // retryable. Otherwise retries until `deadline` or, after an overload error,
  // while the budget lasts, and then yields the last error.
  Task<absl::StatusOr<std::string>> Call(HttpRequest request,
                                         MonotonicTime deadline,
                                         Hedging hedging);

 private:
  struct Endpoint;
  struct CallState;

  void StartAttempt(const std::shared_ptr<CallState>& call);
  std::shared_ptr<Endpoint> SelectEndpoint(const Endpoint* previous);
  bool TrySpendBudget();
  void UpdateHedgeDelay(Duration latency);

  EventLoop& loop_;
  // Shared with the attempts, which may outlast their call and this client.
  std::vector<std::shared_ptr<Endpoint>> endpoints_;
  size_t rotation_;
  int budget_;
  Duration hedge_delay_ = kMinHedgeDelay;
};

}  // namespace sivf
