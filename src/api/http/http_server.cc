#include "api/http/http_server.h"

#include <algorithm>
#include <utility>

#include "api/http/http_connection.h"
#include "base/thread_pool.h"
#include "rpc/socket_thread_pool.h"

namespace sivf {
namespace {

// With one thread, a 64 MiB body would delay every other large one.
constexpr size_t kMinLargeBodyThreadCount = 2;

class BeastHttpServer final : public HttpServer {
 public:
  BeastHttpServer(size_t thread_count, EventLoop& loop, Service& service,
                  const HttpLimits& limits, const ApiSecurity& security)
      : context_{.loop = loop,
                 .service = service,
                 .limits = limits,
                 .security = security},
        socket_pool_("http", thread_count, context_.call_count),
        large_body_pool_("http-large",
                         std::max(thread_count, kMinLargeBodyThreadCount)),
        large_search_pool_("http-search", large_body_pool_.GetConcurrency()) {
    context_.large_search_executor = &large_search_pool_;
    context_.large_body_executor = &large_body_pool_;
  }

  // The socket threads submit to the other pools, which are destroyed first.
  ~BeastHttpServer() override { socket_pool_.Stop(); }

  uint16_t GetPort() const override { return port_; }

  absl::Status Listen(const std::string& address) {
    const auto serve = [this](TcpSocket socket) {
      if (context_.connections.ReserveSocket()) {
        ServeHttpConnection(std::move(socket), context_);
      }
    };
    SIVF_ASSIGN_OR_RETURN(port_, socket_pool_.Listen(address, serve));
    return absl::OkStatus();
  }

 private:
  // Each member may refer to those above it.
  HttpServerContext context_;
  SocketThreadPool socket_pool_;
  ThreadPool large_body_pool_;
  ThreadPool large_search_pool_;
  uint16_t port_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(
    const std::string& address, size_t thread_count, EventLoop& loop,
    Service& service, const HttpLimits& limits, const ApiSecurity& security) {
  auto server = std::make_unique<BeastHttpServer>(thread_count, loop, service,
                                                  limits, security);
  SIVF_RETURN_IF_ERROR(server->Listen(address));
  return server;
}

}  // namespace sivf
