// Maps HTTP requests to calls of Service. Performs no I/O.
//
// A request passes three steps, so that the event loop runs only the second:
// RouteRequest decodes it, the ServiceCall executes it, and the Reply encodes
// the result.

#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "absl/functional/any_invocable.h"
#include "api/access_control.h"
#include "service/service.h"

namespace sivf {

struct ApiRequest {
  std::string_view method;
  std::string_view target;  // The path and the query string.
  std::string_view body;
  MonotonicTime arrival_time;
  std::string_view bearer_token;
  std::string_view content_encoding;
  // The answering node's. They outlive the call.
  std::span<const CertificateExpiry> certificates;
};

struct ApiResponse {
  int status_code = 200;
  std::string body;
  std::string headers;  // Additional lines, each ending in CRLF.
  std::string_view content_type = "application/json";  // A constant.
};

// The result of a call, not yet encoded.
struct Reply {
  // Call it once, on any thread, with the time since the request's arrival.
  absl::AnyInvocable<ApiResponse(Duration)> encode;
  // Whether encoding takes long enough to delay other requests.
  bool is_large = false;
  size_t refusable_bytes = 0;                    // See EstimateRefusableBytes.
  std::optional<MonotonicTime> search_deadline;  // Absent for other calls.
};

using ReplyCallback = absl::AnyInvocable<void(Reply)>;

// Call it once, on the loop's thread. It calls the callback once, also there.
using ServiceCall =
    absl::AnyInvocable<void(EventLoop&, Service&, ReplyCallback)>;

// Returns the call for `request`, which it does not retain. The call for an
// invalid request, or one that `keys` do not permit, replies with the error and
// does not use the service.
ServiceCall RouteRequest(const ApiRequest& request, const ApiKeys& keys);

// Both take an ApiRequest::target. The probes are /livez and /readyz.
bool IsSearchTarget(std::string_view target);
bool IsProbeTarget(std::string_view target);

// Returns the response for `error`, with the status code of its error code.
ApiResponse MakeErrorResponse(const absl::Status& error);

// Returns the response for a body of more than kMaxBodyBytes.
ApiResponse MakeBodyLimitResponse();

}  // namespace sivf
