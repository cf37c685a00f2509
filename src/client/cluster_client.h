#pragma once

#include <boost/json/value.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "rpc/http_client.h"

namespace sivf {

// Calls the public HTTP API of any of a cluster's nodes. Use it on its loop.
class ClusterClient {
 public:
  // Requires at least one endpoint of the form "http://host:port".
  static absl::StatusOr<std::unique_ptr<ClusterClient>> Create(
      AsioEventLoop& loop, const std::vector<std::string>& endpoints);

  virtual ~ClusterClient() = default;

  // Yields the body of a 2xx response. Converts an error response to the status
  // with its code and message. Until `deadline`, repeats `request`, which must
  // be idempotent, on the next endpoint after a retryable error.
  virtual Task<absl::StatusOr<boost::json::value>> Call(
      HttpRequest request, MonotonicTime deadline) = 0;
};

}  // namespace sivf
