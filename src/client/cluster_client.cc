#include "client/cluster_client.h"

#include <algorithm>
#include <set>
#include <utility>

#include "api/http/response_encoding.h"
#include "api/http/routes.h"
#include "base/async.h"
#include "base/quoted_text.h"
#include "client/endpoint_order.h"
#include "client/json_fields.h"
#include "rpc/asio_event_loop.h"

namespace sivf {
namespace {

// The pause after every endpoint has failed once. It doubles up to the maximum,
// which is the server's Retry-After.
constexpr Duration kInitialBackoff = 50ms;
constexpr Duration kMaxBackoff = 1s;
// An attempt with less time left could only time out.
constexpr Duration kMinAttemptDuration = 50ms;

// Bounds the retries of an upload that always fails after making progress.
constexpr size_t kMaxDeadlineExtensionCount = 8;

constexpr Duration kMaxResponseTime = 24h;  // See `waits_while_live`.

// A wrong endpoint fails quickly; waiting for a job outlasts a failover.
constexpr Duration kReachabilityTimeout = 10s;
constexpr Duration kNextEndpointDelay = 250ms;
constexpr Duration kJobCallTimeout = 100s;
constexpr Duration kJobPollInterval = 500ms;
constexpr CallOptions kBoundedAttempts = {.attempt_timeout = 6s};

// An endpoint that has failed is avoided for this multiple of the attempt's
// duration.
constexpr int kExclusionFactor = 10;

// Yields an error if the endpoint falls silent before `response` is resolved.
Task<absl::Status> ProbeEndpoint(
    AsioEventLoop& loop, HttpClient* client, Duration interval,
    Promise<absl::StatusOr<HttpResponse>> response) {
  while (true) {
    co_await SleepFor(loop, interval);
    // `client` may no longer exist then.
    if (response.await_ready()) co_return absl::OkStatus();
    const absl::StatusOr<HttpResponse> probe =
        co_await client->Send({"GET", "/livez"}, loop.GetTime() + interval);
    SIVF_CO_RETURN_IF_ERROR(probe.status());
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<ClusterClient>> ClusterClient::Create(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints) {
  std::unique_ptr<ClusterClient> client(new ClusterClient(loop));
  SIVF_ASSIGN_OR_RETURN(client->clients_, CreateHttpClients(loop, endpoints));
  client->exclusion_end_times_.resize(client->clients_.size());
  client->stride_ = ComputeStride(client->clients_.size());
  return client;
}

size_t ClusterClient::SelectFirstIndex(const CallOptions& options) const {
  const size_t first_index = options.endpoint_index.value_or(preferred_index_);
  if (!options.attempt_timeout.has_value()) return first_index;
  for (size_t step = 0; step < clients_.size(); ++step) {
    const size_t index =
        (first_index + ComputeEndpointOffset(step, stride_, clients_.size())) %
        clients_.size();
    if (exclusion_end_times_[index] <= loop_.GetTime()) return index;
  }
  return first_index;
}

Task<absl::StatusOr<HttpResponse>> ClusterClient::SendAttempt(
    size_t index, HttpRequest request, MonotonicTime deadline,
    CallOptions options) {
  HttpClient& client = *clients_[index];
  const MonotonicTime start_time = loop_.GetTime();
  if (options.waits_while_live) deadline = start_time + kMaxResponseTime;
  if (options.attempt_timeout.has_value()) {
    deadline = std::min(deadline, start_time + *options.attempt_timeout);
  }
  const Promise<absl::StatusOr<HttpResponse>> promise =
      StartTask(loop_, client.Send(std::move(request), deadline));
  if (!options.attempt_timeout.has_value() &&
      (clients_.size() > 1 || options.waits_while_live)) {
    Spawn(loop_, ProbeEndpoint(loop_, &client, options.probe_interval, promise),
          [promise](const absl::Status& status) {
            if (!status.ok()) promise.Resolve(status);
          });
  }
  absl::StatusOr<HttpResponse> response = co_await promise;
  // A node that is cut off from the others answers, but only at its timeout.
  if (!response.ok() || response->status_code >= 500) {
    const MonotonicTime now = loop_.GetTime();
    exclusion_end_times_[index] =
        std::max(exclusion_end_times_[index],
                 now + (kExclusionFactor * (now - start_time)));
  }
  co_return response;
}

Task<absl::StatusOr<std::string>> ClusterClient::CallForText(
    HttpRequest request, MonotonicTime deadline, CallOptions options) {
  const size_t first_index = SelectFirstIndex(options);
  Duration backoff = kInitialBackoff;
  absl::Status last_refusal;
  std::set<size_t> untrusted_indexes;
  for (size_t attempt_count = 1;; ++attempt_count) {
    const size_t index =
        (first_index +
         ComputeEndpointOffset(attempt_count - 1, stride_, clients_.size())) %
        clients_.size();
    // Shared, because an abandoned attempt may outlive this task.
    const auto upload_time = std::make_shared<Duration>();
    if (options.excludes_upload_time) {
      request.on_deadline_extension = [upload_time](Duration extension) {
        *upload_time += extension;
      };
    }
    if (attempt_count > 1 && options.is_retried != nullptr)
      *options.is_retried = true;
    absl::StatusOr<HttpResponse> response =
        co_await SendAttempt(index, request, deadline, options);
    if (attempt_count <= kMaxDeadlineExtensionCount) deadline += *upload_time;
    const bool is_answered = response.ok();
    absl::StatusOr<std::string> body = ExtractBody(std::move(response));
    if (!is_answered && absl::IsUnauthenticated(body.status())) {
      // An invalid certificate is the fault of one node, unless all have one.
      untrusted_indexes.insert(index);
      if (untrusted_indexes.size() == clients_.size()) co_return body;
      body = absl::UnavailableError(body.status().message());
      if (last_refusal.ok()) last_refusal = body.status();
    }
    if (!IsRetryable(body.status().code())) {
      preferred_index_ = index;
      co_return body;
    }
    if (is_answered) last_refusal = body.status();
    const bool has_tried_all = attempt_count % clients_.size() == 0;
    const Duration pause = has_tried_all ? backoff : Duration::zero();
    if ((has_tried_all && options.tries_each_endpoint_once) ||
        loop_.GetTime() + pause + kMinAttemptDuration >= deadline) {
      // A node's refusal explains more than the timeout of a later attempt.
      if (last_refusal.ok() || last_refusal == body.status()) co_return body;
      co_return AddContext(
          body.status(),
          absl::StrFormat("%s; last attempt", GetMessage(last_refusal)));
    }
    if (has_tried_all) {
      co_await SleepFor(loop_, pause);
      backoff = std::min(2 * backoff, kMaxBackoff);
    }
  }
}

Task<absl::StatusOr<boost::json::value>> ClusterClient::Call(
    HttpRequest request, MonotonicTime deadline, CallOptions options) {
  SIVF_CO_ASSIGN_OR_RETURN(
      const std::string body,
      co_await CallForText(std::move(request), deadline, options));
  co_return ParseResponseBody(body);
}

Task<absl::Status> ClusterClient::SelectEndpoint() {
  const MonotonicTime start_time = loop_.GetTime();
  const Promise<absl::Status> first_outcome(loop_);
  const auto call_endpoint = [=, this](size_t index) {
    Spawn(loop_,
          Call({"GET", "/v1/cluster"}, start_time + kReachabilityTimeout,
               {index, kBoundedAttempts.attempt_timeout}),
          [=](const auto& body) { first_outcome.Resolve(body.status()); });
  };
  std::vector<EventLoop::TimerId> timer_ids(clients_.size());
  for (size_t index = 0; index < clients_.size(); ++index) {
    timer_ids[index] =
        loop_.StartTimer(start_time + (index * kNextEndpointDelay), [=, this] {
          call_endpoint(ComputeEndpointOffset(index, stride_, clients_.size()));
        });
  }
  const absl::Status status = co_await first_outcome;
  for (const auto& timer_id : timer_ids) loop_.CancelTimer(timer_id);
  co_return status;
}

Task<absl::Status> ClusterClient::WaitForJob(
    std::string job_path,
    std::function<void(std::string_view)> report_progress) {
  const std::string target =
      absl::StrFormat("%s?wait_ms=%d", job_path, kJobPollInterval / 1ms);
  while (true) {
    SIVF_CO_ASSIGN_OR_RETURN(
        const boost::json::value job,
        co_await Call({"GET", target}, loop_.GetTime() + kJobCallTimeout,
                      kBoundedAttempts));
    SIVF_CO_RETURN_IF_ERROR(GetErrorField(job));
    if (GetStringField(job, "state") == "succeeded") co_return absl::OkStatus();
    const std::string step = GetStringField(job, "progress");
    report_progress(step.empty() ? "waiting for the controller" : step);
  }
}

absl::StatusOr<boost::json::value> CallCluster(
    const ClusterEndpoints& endpoints, HttpRequest request, Duration timeout,
    CallOptions options) {
  AsioEventLoop loop;
  SIVF_ASSIGN_OR_RETURN(const auto client,
                        ClusterClient::Create(loop, endpoints));
  SIVF_RETURN_IF_ERROR(loop.RunTask(client->SelectEndpoint()));
  return loop.RunTask(
      client->Call(std::move(request), loop.GetTime() + timeout, options));
}

absl::StatusOr<std::vector<std::unique_ptr<HttpClient>>> CreateHttpClients(
    AsioEventLoop& loop, const ClusterEndpoints& endpoints) {
  if (endpoints.urls.empty()) {
    return absl::InvalidArgumentError("expected at least one endpoint");
  }
  std::vector<std::unique_ptr<HttpClient>> clients;
  for (const std::string& url : endpoints.urls) {
    SIVF_ASSIGN_OR_RETURN(clients.emplace_back(),
                          HttpClient::Create(loop, url, endpoints.credentials));
  }
  return clients;
}

absl::StatusOr<std::string> ExtractBody(absl::StatusOr<HttpResponse> response) {
  SIVF_RETURN_IF_ERROR(response.status());
  const int status_class = response->status_code / 100;
  if (status_class == 2) return std::move(response->body);
  if (const auto body = ParseResponseBody(response->body); body.ok()) {
    SIVF_RETURN_IF_ERROR(GetErrorField(*body));
  }
  // The response is not from a node. A proxy's 5xx is usually temporary.
  return absl::Status(
      status_class == 5 ? absl::StatusCode::kUnavailable
                        : absl::StatusCode::kUnknown,
      absl::StrFormat("the endpoint answered with HTTP status %d and %s",
                      response->status_code, QuoteText(response->body)));
}

absl::StatusOr<std::string> MakeCollectionPath(std::string_view name) {
  SIVF_RETURN_IF_ERROR(ValidateCollectionName(name));
  return absl::StrFormat("/v1/collections/%s", name);
}

}  // namespace sivf
