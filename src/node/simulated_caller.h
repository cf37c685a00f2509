// Test support: runs clients beside the nodes of a simulation, and carries
// their requests.

#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <utility>

#include "base/async.h"
#include "node/simulated_deployment.h"

namespace sivf {

class SimulatedCaller {
 public:
  static constexpr Duration kDefaultTimeout = 1500ms;

  // Runs on the node's loop, and receives the node's time.
  template <typename T>
  using Request = std::function<Service::Result<T>(Service&, MonotonicTime)>;

  explicit SimulatedCaller(SimulatedDeployment& nodes)
      : nodes_(nodes), loop_(nodes.GetLoop()) {}

  static Service::Result<bool> YieldTrueIfOk(Task<absl::Status> task) {
    SIVF_CO_RETURN_IF_ERROR(co_await task);
    co_return true;
  }

  // Returns whether a client would send the request again after `status`.
  static bool IsRetryable(const absl::Status& status) {
    return !status.ok() && !absl::IsInvalidArgument(status) &&
           !absl::IsNotFound(status);
  }

  void StartClient(Task<> client) {
    ++running_client_count_;
    Spawn(loop_, std::move(client), [this] { --running_client_count_; });
  }

  bool IsStopping() const { return is_stopping_; }

  // Each client ends once its current write or job has a definite outcome.
  void StopClients() {
    is_stopping_ = true;
    nodes_.WaitUntil(
        "the clients have ended", [&] { return running_client_count_ == 0; },
        SimulatedDeployment::kRecoveryTimeout, 50ms);
  }

  Task<> SleepUpTo(Duration maximum) {
    return SleepFor(loop_, nodes_.GetRandom().GenerateDuration({1ms, maximum}));
  }

  // A request that times out still waits in a paused node, as in a socket.
  template <typename T>
  Service::Result<T> CallNode(size_t machine, Request<T> request,
                              Duration timeout = kDefaultTimeout) {
    if (!nodes_.IsRunning(machine)) co_return absl::UnavailableError("down");
    const Promise<absl::StatusOr<T>> response(loop_);
    EventLoop& node_loop = nodes_.GetContext(machine).loop;
    node_loop.Post(
        [&node_loop, &service = nodes_.GetService(machine), request, response] {
          Spawn(node_loop, request(service, node_loop.GetTime()),
                [response](absl::StatusOr<T> result) {
                  response.Resolve(std::move(result));
                });
        });
    co_return co_await response.WaitUntil(
        loop_.GetTime() + timeout, absl::DeadlineExceededError("client"));
  }

  // Repeats `request` on random nodes until the outcome is not retryable.
  template <typename T>
  Service::Result<T> CallCluster(Request<T> request) {
    while (true) {
      absl::StatusOr<T> result =
          co_await CallNode(nodes_.ChooseMachine(), request);
      if (!IsRetryable(result.status())) co_return result;
      co_await SleepUpTo(100ms);
    }
  }

  // The same for a valid request. Any other outcome than success fails the test
  // and suspends the client.
  template <typename T>
  Task<T> CallUntilSuccess(Request<T> request) {
    absl::StatusOr<T> result = co_await CallCluster(request);
    while (!result.ok()) {
      ADD_FAILURE() << "a valid request was refused: " << result.status();
      co_await SleepFor(loop_, 1000h);
    }
    co_return *std::move(result);
  }

  // Yields whether the job succeeded.
  Task<bool> WaitForJob(std::string job_id) {
    while (true) {
      const JobDescription job = co_await CallUntilSuccess<JobDescription>(
          [job_id](Service& service, MonotonicTime) {
            return service.DescribeJob(job_id, 1s);
          });
      if (job.state == "failed") co_return false;
      if (job.state == "succeeded") co_return true;
    }
  }

  Task<std::string> OpenSession() {
    return CallUntilSuccess<std::string>([](Service& service, MonotonicTime) {
      return service.CreateSession(SimulatedDeployment::kCollectionName);
    });
  }

  // Upserts `rows`, or deletes their IDs, and yields the acknowledged version.
  Task<LogIndex> WriteRows(const RowBatch& rows, bool is_delete,
                           const WriteIdentity& identity) {
    return CallUntilSuccess<LogIndex>([=](Service& service, MonotonicTime) {
      constexpr const char* kName = SimulatedDeployment::kCollectionName;
      return is_delete ? service.DeleteRows(kName, rows.ids, identity)
                       : service.UpsertRows(kName, rows.ids,
                                            MakeRequestRows(rows), identity);
    });
  }

 private:
  SimulatedDeployment& nodes_;
  EventLoop& loop_;
  bool is_stopping_ = false;
  size_t running_client_count_ = 0;
};

}  // namespace sivf
