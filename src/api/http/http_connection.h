// The part of HttpServer that serves one client.

#pragma once

#include <atomic>

#include "api/access_control.h"
#include "api/connection_table.h"
#include "api/http/http_server.h"
#include "base/executor.h"
#include "base/memory_budget.h"
#include "rpc/tcp_socket.h"

namespace sivf {

// What all connections of a server share. Thread-safe.
struct HttpServerContext {
  EventLoop& loop;
  Service& service;
  // Decodes and encodes large bodies, which would delay other connections.
  Executor* large_body_executor = nullptr;
  // The same for searches, whose timeouts are much shorter.
  Executor* large_search_executor = nullptr;
  HttpLimits limits;
  ApiSecurity security;
  ConnectionTable connections{limits.max_connection_count};
  std::atomic<size_t> call_count = 0;  // Requests that await their reply.
  std::atomic<size_t> in_flight_bytes = 0;
  std::atomic<size_t> keyless_stream_count = 0;
  MemoryBudget responses{limits.max_response_bytes, "unsent responses"};
};

// Answers the requests on `socket` in order, on the single thread that runs its
// io_context, until the connection ends. Counts the connection in `context`
// before it returns. `context` must outlive the io_context.
void ServeHttpConnection(TcpSocket socket, HttpServerContext& context);

}  // namespace sivf
