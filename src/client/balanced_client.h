#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/async.h"
#include "base/event_loop.h"
#include "base/status.h"
#include "base/task.h"
#include "client/stream_client.h"
#include "rpc/http_client.h"

namespace sivf {

enum class Hedging : bool { kDisabled, kEnabled };

// The connections to one node.
struct NodeClients {
  std::unique_ptr<HttpClient> http;
  std::unique_ptr<StreamClient> stream;  // May be null if no call needs it.
};

// Returns the clients of each URL. Fails like CreateHttpClients.
absl::StatusOr<std::vector<NodeClients>> CreateNodeClients(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints);

// Spreads a high rate of short, idempotent requests over a cluster's nodes, so
// that a slow or dead node delays few of them. Use it on its loop.
//
// An attempt goes to the endpoint with the fewest outstanding attempts, and
// avoids those that are slow, are stalled or have just been unavailable.
// Hedges, and retries after an overload error, share a budget of one per ten
// calls, so they cannot multiply an overload.
class BalancedClient {
 public:
  // An attempt is repeated on another endpoint once it is slower than 99% of
  // the recent answers, but not before this time. A fixed delay below the usual
  // latency would spend the whole budget on attempts that are about to finish.
  static constexpr Duration kMinHedgeDelay = 30ms;

  // A packet costs both sides far more CPU time than a request in it. So
  // attempts start in groups at least `linger` apart, and a group goes to one
  // endpoint. A call after an idle `linger` starts at once.
  //
  // Requires at least one endpoint.
  BalancedClient(EventLoop& loop, std::vector<NodeClients> endpoints,
                 Duration linger = 0s);
  ~BalancedClient();

  // Yields the body of the first 2xx response or the first error that is not
  // retryable. Otherwise retries until `deadline` or, after an overload error,
  // while the budget lasts, and then yields the last error.
  Task<absl::StatusOr<std::string>> Call(HttpRequest request,
                                         MonotonicTime deadline,
                                         Hedging hedging);

  // The same over the gRPC stream.
  Task<absl::StatusOr<v1::StreamResponse>> Call(v1::StreamRequest request,
                                                MonotonicTime deadline,
                                                Hedging hedging);

  // Returns the earliest start of a group after the present moment. A caller
  // that schedules its own calls delays none by sleeping until then.
  MonotonicTime GetNextGroupTime() const;

 private:
  struct Endpoint;
  template <typename Request, typename Response>
  struct CallState;

  template <typename Response, typename Request>
  Task<absl::StatusOr<Response>> RunCall(Request request,
                                         MonotonicTime deadline,
                                         Hedging hedging);
  void StartAttempt(const auto& call, std::shared_ptr<Endpoint> endpoint);

  // Adds an attempt to the next group.
  void QueueAttempt(const auto& call);
  void ScheduleGroup();
  void StartAllButLastAttempt();
  void StartGroup();
  std::shared_ptr<Endpoint> SelectEndpoint();

  bool TrySpendBudget();
  void UpdateHedgeDelay(Duration latency);

  EventLoop& loop_;
  // Shared with the attempts, which may outlast their call and this client.
  std::vector<std::shared_ptr<Endpoint>> endpoints_;
  const Duration linger_;
  // The next group's unstarted attempts, and its endpoint once one has started.
  std::deque<std::function<void(bool has_successor)>> group_;
  std::shared_ptr<Endpoint> group_endpoint_;
  EventLoop::TimerId group_timer_id_ = 0;
  MonotonicTime next_group_time_;
  int budget_;
  Duration hedge_delay_ = kMinHedgeDelay;
};

}  // namespace sivf
