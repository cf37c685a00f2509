#include "api/http_server.h"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <thread>
#include <utility>
#include <vector>

#include "api/http_connection.h"
#include "base/logging.h"
#include "base/thread_pool.h"
#include "rpc/network_address.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

// A failure such as EMFILE persists, so an immediate retry would spin.
constexpr Duration kAcceptRetryDelay = 200ms;

// With one thread, a 64 MiB body would delay every other large one.
constexpr size_t kMinLargeBodyThreadCount = 2;

// Waking this thread and the event loop costs more than decoding a search. With
// this many calls in progress, latency is several milliseconds anyway, so the
// thread lets events accumulate. See journal/one-machine-throughput.md.
constexpr size_t kMinCoalescingCallCount = 32;
constexpr Duration kCoalescingDelay = 500us;

class BeastHttpServer final : public HttpServer {
 public:
  BeastHttpServer(size_t thread_count, EventLoop& loop, Service& service,
                  const HttpLimits& limits)
      : context_{.loop = loop, .service = service, .limits = limits},
        io_contexts_(MakeIoContexts(thread_count)),
        acceptor_(io_contexts_.front()),
        retry_timer_(io_contexts_.front()),
        large_body_pool_("http-large",
                         std::max(thread_count, kMinLargeBodyThreadCount)) {
    context_.large_body_executor = &large_body_pool_;
  }

  ~BeastHttpServer() override {
    for (asio::io_context& io_context : io_contexts_) io_context.stop();
  }

  uint16_t GetPort() const override { return port_; }

  // Throws boost::system::system_error.
  void Listen(const NetworkAddress& address) {
    const Tcp::endpoint endpoint =
        *Tcp::resolver(io_contexts_.front())
             .resolve(address.host, std::to_string(address.port))
             .begin();
    acceptor_ = Tcp::acceptor(io_contexts_.front(), endpoint);
    port_ = acceptor_.local_endpoint().port();
    AcceptConnection();
    for (asio::io_context& io_context : io_contexts_) {
      threads_.emplace_back([this, &io_context] {
        pthread_setname_np(pthread_self(), "http");
        RunHandlers(io_context);
      });
    }
  }

 private:
  // One thread per io_context needs no strands and keeps its caches warm.
  static std::deque<asio::io_context> MakeIoContexts(size_t count) {
    std::deque<asio::io_context> io_contexts;
    while (io_contexts.size() < count) {
      io_contexts.emplace_back(/*concurrency_hint=*/1);
    }
    return io_contexts;
  }

  // Returns once `io_context` is stopped.
  void RunHandlers(asio::io_context& io_context) const {
    const auto work_guard = asio::make_work_guard(io_context);
    while (io_context.run_one() > 0) {
      io_context.poll();
      if (context_.call_count >= kMinCoalescingCallCount) {
        std::this_thread::sleep_for(kCoalescingDelay);
      }
    }
  }

  void AcceptConnection() {
    acceptor_.async_accept(
        io_contexts_[accept_count_++ % io_contexts_.size()].get_executor(),
        [this](ErrorCode error, HttpSocket socket) {
          if (error) return RetryAccepting(error);
          // Connections that are being refused are bounded too.
          if (context_.connection_count <
              2 * context_.limits.max_connection_count) {
            ServeHttpConnection(std::move(socket), context_);
          }
          AcceptConnection();
        });
  }

  void RetryAccepting(ErrorCode error) {
    LogWarning("cannot accept an HTTP connection on port %d: %s", port_,
               error.message());
    retry_timer_.expires_after(kAcceptRetryDelay);
    retry_timer_.async_wait([this](ErrorCode) { AcceptConnection(); });
  }

  // Each member may refer to those above it.
  HttpServerContext context_;
  std::deque<asio::io_context> io_contexts_;
  Tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  uint16_t port_ = 0;
  size_t accept_count_ = 0;
  ThreadPool large_body_pool_;
  std::vector<std::jthread> threads_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(
    const std::string& address, size_t thread_count, EventLoop& loop,
    Service& service, const HttpLimits& limits) {
  SIVF_CHECK(thread_count >= 1);
  SIVF_ASSIGN_OR_RETURN(const NetworkAddress parsed,
                        ParseNetworkAddress(address));
  auto server =
      std::make_unique<BeastHttpServer>(thread_count, loop, service, limits);
  try {
    server->Listen(parsed);
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(absl::StrFormat(
        "cannot serve HTTP on %s: %s", address, error.code().message()));
  }
  return server;
}

}  // namespace sivf
