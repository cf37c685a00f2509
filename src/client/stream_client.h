#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "base/task.h"
#include "base/types.h"
#include "rpc/asio_event_loop.h"
#include "rpc/endpoint.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {

// Sends any number of concurrent requests to one node over one gRPC stream,
// which it opens on demand. The requests of one turn of the loop share a write.
// Use it on its loop's thread.
class StreamClient {
 public:
  // Fails like ParseEndpoint.
  static absl::StatusOr<std::unique_ptr<StreamClient>> Create(
      AsioEventLoop& loop, const std::string& url,
      const ClientCredentials& credentials = {});

  virtual ~StreamClient() = default;

  // Assigns an ID to `request` and sends it at most once; does not retain it.
  // Yields the response, the error in it, Unavailable if the connection fails,
  // or DeadlineExceeded. The task may outlive the client.
  virtual Task<absl::StatusOr<v1::StreamResponse>> Send(
      v1::StreamRequest& request, MonotonicTime deadline) = 0;

  // Returns whether the node has sent nothing since before a request that timed
  // out. After some seconds of that, the client closes the connection.
  virtual bool IsStalled() const = 0;
};

}  // namespace sivf
