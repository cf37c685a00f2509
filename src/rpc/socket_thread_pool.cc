#include "rpc/socket_thread_pool.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <tuple>
#include <utility>

#include "base/logging.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// A failure such as EMFILE persists, so an immediate retry would spin.
constexpr Duration kAcceptRetryDelay = 200ms;

// Waking this thread and the event loop costs more than decoding a search. With
// this many calls in progress, latency is several milliseconds anyway, so the
// thread lets events accumulate. See journal/one-machine-throughput.md.
constexpr size_t kMinCoalescingCallCount = 32;
constexpr Duration kCoalescingDelay = 500us;

// Returns once `io_context` is stopped.
void RunHandlers(asio::io_context& io_context,
                 const std::atomic<size_t>& call_count) {
  const auto work_guard = asio::make_work_guard(io_context);
  while (io_context.run_one() > 0) {
    io_context.poll();
    if (call_count >= kMinCoalescingCallCount) {
      std::this_thread::sleep_for(kCoalescingDelay);
    }
  }
}

}  // namespace

SocketThreadPool::SocketThreadPool(const std::string& name, size_t thread_count,
                                   const std::atomic<size_t>& call_count) {
  SIVF_CHECK(thread_count >= 1);
  while (threads_.size() < thread_count) {
    // One thread per io_context needs no strands and keeps its caches warm.
    asio::io_context& io_context =
        io_contexts_.emplace_back(/*concurrency_hint=*/1);
    threads_.emplace_back([name, &io_context, &call_count] {
      pthread_setname_np(pthread_self(), name.c_str());
      RunHandlers(io_context, call_count);
    });
  }
}

absl::StatusOr<uint16_t> SocketThreadPool::Listen(const std::string& address,
                                                  AcceptHandler handler) {
  asio::io_context& io_context = io_contexts_.front();
  SIVF_ASSIGN_OR_RETURN(const NetworkAddress parsed,
                        ParseNetworkAddress(address));
  SIVF_ASSIGN_OR_RETURN(TcpAcceptor acceptor, ListenTcp(io_context, parsed));
  const uint16_t port = acceptor.local_endpoint().port();
  ListeningSocket& listener = listeners_.emplace_back(
      std::move(acceptor), port, asio::steady_timer(io_context),
      std::move(handler));
  asio::post(io_context, [this, &listener] { AcceptConnection(listener); });
  return port;
}

void SocketThreadPool::Stop() {
  for (asio::io_context& io_context : io_contexts_) io_context.stop();
  threads_.clear();
}

void SocketThreadPool::AcceptConnection(ListeningSocket& listener) {
  const size_t thread_index = listener.accept_count++ % io_contexts_.size();
  listener.acceptor.async_accept(
      io_contexts_[thread_index].get_executor(),
      [this, &listener](error_code error, TcpSocket socket) {
        if (!error) {
          std::ignore = socket.set_option(asio::ip::tcp::no_delay(true), error);
          listener.handler(std::move(socket));
          return AcceptConnection(listener);
        }
        LogWarning("cannot accept a connection on port %d: %s", listener.port,
                   error.message());
        listener.retry_timer.expires_after(kAcceptRetryDelay);
        listener.retry_timer.async_wait(
            [this, &listener](error_code) { AcceptConnection(listener); });
      });
}

}  // namespace sivf
