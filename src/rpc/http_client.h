#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/task.h"
#include "base/types.h"
#include "rpc/endpoint.h"

namespace sivf {

class AsioEventLoop;

struct HttpRequest {
  std::string method;  // Such as "POST".
  std::string target;  // Such as "/v1/collections".
  std::string body;
  std::string content_type = "application/json";
  // For a response that streams: if set, called with the body received so far.
  // Returning true completes the request and closes its connection.
  std::function<bool(std::string_view)> is_body_sufficient;
  // If set, the deadline bounds a stall of the upload instead of its duration:
  // progress of `body` postpones the deadline by the time since the previous
  // progress, and calls this function with that time.
  std::function<void(Duration)> on_deadline_extension;
};

struct HttpResponse {
  int status_code = 0;
  std::string body;
};

// An HTTP/1.1 client for one server, with a pool of persistent connections that
// grows with the number of concurrent requests. Use it on its loop's thread.
class HttpClient {
 public:
  // Fails like ParseEndpoint.
  static absl::StatusOr<std::unique_ptr<HttpClient>> Create(
      AsioEventLoop& loop, const std::string& endpoint,
      const ClientCredentials& credentials = {});

  virtual ~HttpClient() = default;

  // Yields the response, whatever its status code, Unavailable if the
  // connection fails, Unauthenticated if the server's certificate is invalid,
  // or DeadlineExceeded. Never sends the request twice. The task may outlive
  // the client.
  virtual Task<absl::StatusOr<HttpResponse>> Send(HttpRequest request,
                                                  MonotonicTime deadline) = 0;

  // Counts the connections that were found to have failed or to be closed by
  // the server, as after its restart.
  virtual uint64_t GetLostConnectionCount() const { return 0; }
};

}  // namespace sivf
