#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "rpc/tcp_socket.h"

namespace sivf {

// Threads that accept and serve the connections of clients, off the event loop.
// Each connection stays on one thread, so it needs no locks.
class SocketThreadPool {
 public:
  // Receives an accepted socket with TCP_NODELAY on the first thread. It must
  // post all use of the socket to the socket's executor.
  using AcceptHandler = absl::AnyInvocable<void(TcpSocket)>;

  // Starts `thread_count` >= 1 threads named `name`. `call_count` is the number
  // of requests that await their reply; while it is high, the threads let
  // events accumulate. It must outlive the pool.
  SocketThreadPool(const std::string& name, size_t thread_count,
                   const std::atomic<size_t>& call_count);

  // Stops, then destroys the pending handlers and so their connections.
  ~SocketThreadPool() { Stop(); }

  // Accepts on `address` ("host:port"; port 0 selects a free one) and returns
  // the port. May be called for several addresses, on one thread.
  absl::StatusOr<uint16_t> Listen(const std::string& address,
                                  AcceptHandler handler);

  // Joins the threads. Handlers that are posted later never run. Idempotent.
  void Stop();

 private:
  struct ListeningSocket {
    TcpAcceptor acceptor;
    uint16_t port;
    boost::asio::steady_timer retry_timer;
    AcceptHandler handler;
    size_t accept_count = 0;
  };

  void AcceptConnection(ListeningSocket& listener);

  std::deque<boost::asio::io_context> io_contexts_;
  std::deque<ListeningSocket> listeners_;
  std::vector<std::jthread> threads_;
};

}  // namespace sivf
