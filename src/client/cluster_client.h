#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "rpc/http_client.h"

namespace sivf {

struct CallOptions {
  // The endpoint to try first, modulo their count. The default is the one that
  // answered last.
  std::optional<size_t> endpoint_index;
  // Moves on from an endpoint that has not answered in this time. Later calls
  // with this option start at another endpoint for a while.
  std::optional<Duration> attempt_timeout;
  // Yields a retryable error once every endpoint has failed.
  bool tries_each_endpoint_once = false;
  // Without `attempt_timeout`, probes a waiting endpoint at this interval, and
  // moves on if the probe has no answer within it.
  Duration probe_interval = std::chrono::seconds(5);
  // Waits for a response beyond the deadline, as long as the endpoint answers
  // those probes. The deadline then limits only the retries.
  bool waits_while_live = false;
  // The time until the last progress of the request's body counts neither
  // towards `attempt_timeout` nor, for the first attempts, the deadline.
  bool excludes_upload_time = false;
  // Unless null, is set to true when the call repeats its request.
  bool* is_retried = nullptr;
};

// Calls the public HTTP API of any of a cluster's nodes. Use it on its loop.
class ClusterClient {
 public:
  // Requires at least one endpoint of the form "http[s]://host:port".
  static absl::StatusOr<std::unique_ptr<ClusterClient>> Create(
      AsioEventLoop& loop, const ClusterEndpoints& endpoints);

  // Yields the body of a 2xx response. Converts an error response to the status
  // with its code and message. Until `deadline`, repeats `request`, which must
  // be idempotent, on another endpoint after a retryable error.
  Task<absl::StatusOr<std::string>> CallForText(HttpRequest request,
                                                MonotonicTime deadline,
                                                CallOptions options = {});

  // The same, for a JSON object. Boost.JSON may misround the last bits of a
  // fractional number; use CallForText where they matter.
  Task<absl::StatusOr<boost::json::value>> Call(HttpRequest request,
                                                MonotonicTime deadline,
                                                CallOptions options = {});

  // Makes an endpoint that answers within seconds the default. A silent one
  // only briefly delays the next; its request continues in the background.
  Task<absl::Status> SelectEndpoint();

  // Polls the job at `job_path` and passes each step to `report_progress`.
  // Yields the job's outcome.
  Task<absl::Status> WaitForJob(
      std::string job_path,
      std::function<void(std::string_view)> report_progress);

  size_t GetEndpointCount() const { return clients_.size(); }

 private:
  explicit ClusterClient(AsioEventLoop& loop) : loop_(loop) {}

  size_t SelectFirstIndex(const CallOptions& options) const;
  Task<absl::StatusOr<HttpResponse>> SendAttempt(size_t index,
                                                 HttpRequest request,
                                                 MonotonicTime deadline,
                                                 CallOptions options);

  AsioEventLoop& loop_;
  std::vector<std::unique_ptr<HttpClient>> clients_;
  std::vector<MonotonicTime> exclusion_end_times_;  // Per endpoint.
  size_t preferred_index_ = 0;
  size_t stride_ = 1;  // Between the endpoints of consecutive attempts.
};

// Blocks for one ClusterClient::Call, after one of `endpoints` has proved to be
// reachable within seconds.
absl::StatusOr<boost::json::value> CallCluster(
    const ClusterEndpoints& endpoints, HttpRequest request, Duration timeout,
    CallOptions options = {});

// Returns one client per URL. Returns InvalidArgument if there is no URL, or if
// one does not have the form "http[s]://host:port".
absl::StatusOr<std::vector<std::unique_ptr<HttpClient>>> CreateHttpClients(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints);

// Returns the body of a 2xx `response`, or else its error.
absl::StatusOr<std::string> ExtractBody(absl::StatusOr<HttpResponse> response);

// Returns "/v1/collections/`name`", or InvalidArgument for an invalid name.
absl::StatusOr<std::string> MakeCollectionPath(std::string_view name);

}  // namespace sivf
