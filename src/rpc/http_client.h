#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "base/task.h"
#include "base/types.h"

namespace sivf {

class AsioEventLoop;

struct HttpRequest {
  std::string method;  // Such as "POST".
  std::string target;  // Such as "/v1/collections".
  std::string body;
  std::string content_type = "application/json";
};

struct HttpResponse {
  int status_code = 0;
  std::string body;
};

// An HTTP/1.1 client for one server, with a pool of persistent connections that
// grows with the number of concurrent requests. Use it on its loop's thread.
class HttpClient {
 public:
  // Returns InvalidArgument unless `endpoint` has the form "http://host:port".
  static absl::StatusOr<std::unique_ptr<HttpClient>> Create(
      AsioEventLoop& loop, const std::string& endpoint);

  virtual ~HttpClient() = default;

  // Yields the response, whatever its status code, Unavailable if the
  // connection fails, or DeadlineExceeded. Never sends the request twice.
  virtual Task<absl::StatusOr<HttpResponse>> Send(HttpRequest request,
                                                  MonotonicTime deadline) = 0;
};

}  // namespace sivf
