#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "api/access_control.h"
#include "base/event_loop.h"
#include "base/status.h"
#include "service/service.h"

namespace sivf {

struct HttpLimits {
  // The server holds at most this many sockets per `max_connection_count`,
  // including those that it is refusing or closing.
  static constexpr size_t kSocketsPerConnectionSlot = 2;

  // A further connection replaces the one that has been idle for the longest
  // time. If none is idle, it is answered with 429. With API keys, a
  // connection counts from its first request with a valid one.
  size_t max_connection_count = 8192;
  // The HTTP/2 requests in progress on all connections that have presented no
  // valid key, beyond the first of each. A connection that exceeds it is
  // closed. Each holds at most a header and a static file.
  size_t max_keyless_stream_count = 512;
  // The total size of the large request bodies in flight, above which a request
  // with a large body is answered with 429. Bodies that MemoryBudget would call
  // small get its additional share. The connection count bounds the smallest.
  size_t max_in_flight_bytes = size_t{1} << 30;
  // The MemoryBudget of large responses that are being encoded or sent. Beyond
  // it, large results of reads are replaced by 429.
  size_t max_response_bytes = size_t{512} << 20;
  // Closes a connection that waits this long for its next request.
  Duration idle_timeout = 10min;
  // Closes a connection that transfers less than 64 KiB of an unfinished
  // request or response in this time.
  Duration transfer_timeout = 30s;
  // Closes a connection whose TLS handshake is unfinished after this time.
  Duration handshake_timeout = 10s;
};

// Serves the public API as JSON over HTTP/1.1 or HTTP/2, and as gRPC, on one
// port. Sockets, decoding and encoding run on the server's own threads; only
// the calls of `service` run on the event loop.
class HttpServer {
 public:
  // Listens on `address` ("host:port"; port 0 selects a free one) with
  // `thread_count` >= 1 socket threads. May be called on any thread.
  //
  // `loop` and `service` must outlive the server. Calls in progress refer to
  // the server, so destroy it only once `loop` will run no further closure.
  static absl::StatusOr<std::unique_ptr<HttpServer>> Start(
      const std::string& address, size_t thread_count, EventLoop& loop,
      Service& service, const HttpLimits& limits = {},
      const ApiSecurity& security = {});

  // Closes all connections and joins the threads.
  virtual ~HttpServer() = default;

  virtual uint16_t GetPort() const = 0;
};

}  // namespace sivf
