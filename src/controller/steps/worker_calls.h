// Calls worker tasks and retries the steps that consist of them.

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/async.h"
#include "controller/policy/compaction_policy.h"
#include "controller/term.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

// Exponentially growing delays between attempts.
class Backoff {
 public:
  // Sleeps for the next delay.
  Task<> Wait(EventLoop& loop);

  void Reset() { delay_ = kMinDelay; }

 private:
  static constexpr Duration kMinDelay = 20ms;
  static constexpr Duration kMaxDelay = 2s;

  Duration delay_ = kMinDelay;
};

// Returns whether another attempt would fail in the same way: the input is
// invalid, or every copy of an import part is lost.
inline bool IsPermanent(const absl::Status& status) {
  return absl::IsInvalidArgument(status) || absl::IsDataLoss(status);
}

// Returns a timeout that a loaded worker meets when it reads `row_count` rows
// and compares each with `centroid_count` centroids. It matters only if a
// worker responds to pings but does not finish the task.
Duration EstimateTaskTimeout(const Scope& scope, uint64_t row_count,
                             uint64_t centroid_count);

namespace internal {

proto::TaskScope MakeTaskScope(const Scope& scope);

// Yields OK once `is_finished` holds, or an error soon after the scope ends or
// abandons the call, or the node becomes absent.
Task<absl::Status> WatchCall(const Scope& scope, const NodeId& node_id,
                             Notifier& finished,
                             std::function<bool()> is_finished);

// Gives later tasks more time than one that expired with `expired_factor`.
void ExtendTimeouts(Term& term, int expired_factor);

// Adds the node to the error's message, and avoids the node for a while.
absl::Status RecordCallFailure(const Scope& scope, const NodeId& node_id,
                               const absl::Status& status);

}  // namespace internal

// Runs a task in `scope` on `node_id`. Fails as soon as the scope ends or
// the node becomes absent, because a paused worker never replies.
template <typename Request, typename Response>
Task<absl::StatusOr<Response>> CallWorker(const Scope& scope, NodeId node_id,
                                          Method<Request, Response> method,
                                          Request request, Duration timeout) {
  struct Call {
    explicit Call(EventLoop& loop) : finished(loop) {}
    Notifier finished;
    std::optional<absl::StatusOr<Response>> response;
  };
  EventLoop& loop = scope.term.GetLoop();
  *request.mutable_scope() = internal::MakeTaskScope(scope);
  const auto call = std::make_shared<Call>(loop);
  const int timeout_factor = scope.term.GetTimeoutFactor();
  const MonotonicTime deadline = loop.GetTime() + (timeout_factor * timeout);
  Spawn(loop,
        scope.term.GetContext().routes.Call(node_id, method, request, deadline),
        [call](absl::StatusOr<Response> response) {
          call->response = std::move(response);
          call->finished.NotifyAll();
        });
  SIVF_CO_RETURN_IF_ERROR(co_await internal::WatchCall(
      scope, node_id, call->finished,
      [&call] { return call->response.has_value(); }));
  if (!call->response->ok()) {
    if (loop.GetTime() >= deadline) {
      internal::ExtendTimeouts(scope.term, timeout_factor);
    }
    co_return internal::RecordCallFailure(scope, node_id,
                                          call->response->status());
  }
  if (scope.job_id != 0) ++scope.term.GetFinishedTaskCount();
  co_return *std::move(call->response);
}

// Yields the first success of `start_attempt`, which returns a task that yields
// a StatusOr and chooses its workers anew. Backs off between attempts, and
// fails after some seconds, on a permanent error, or when the scope ends.
template <typename Function>
std::invoke_result_t<Function> RetryStep(const Scope& scope,
                                         Function start_attempt) {
  // The delays add up to more than the time to live of a dead node's lease.
  constexpr int kMaxAttempts = 10;
  Backoff backoff;
  for (int attempt = 1;; ++attempt) {
    SIVF_CO_RETURN_IF_ERROR(scope.CheckActive());
    auto result = co_await start_attempt();
    if (result.ok() || IsPermanent(result.status()) ||
        attempt == kMaxAttempts) {
      co_return result;
    }
    co_await backoff.Wait(scope.term.GetLoop());
  }
}

// Runs `tasks` concurrently and yields their values, or the first error.
template <typename T>
Task<absl::StatusOr<std::vector<T>>> CollectResults(
    EventLoop& loop, std::vector<Task<absl::StatusOr<T>>> tasks) {
  std::vector<T> values;
  auto results = co_await WaitForAll(loop, std::move(tasks));
  for (absl::StatusOr<T>& result : results) {
    SIVF_CO_RETURN_IF_ERROR(result.status());
    values.push_back(*std::move(result));
  }
  co_return values;
}

// Returns at least `replication_factor` live workers, without those that failed
// recently if possible, or Unavailable if there are too few.
absl::StatusOr<NodeIds> SelectWorkers(const Term& term);

// As above, but two workers suffice with `allows_fewer_workers`.
absl::StatusOr<NodeIds> SelectWorkers(const Scope& scope);

// Assigns each segment to one of its live holders, balanced by rows. Returns
// the indexes into `segments` per holder, or Unavailable if a segment has none.
absl::StatusOr<std::map<NodeId, std::vector<size_t>>> AssignToHolders(
    const Term& term, const Segments& segments);

}  // namespace sivf
