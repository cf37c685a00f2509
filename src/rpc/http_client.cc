#include "rpc/http_client.h"

#include <sys/socket.h>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <cerrno>
#include <optional>
#include <utility>
#include <vector>

#include "base/async.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

// Above the largest batch of search results.
constexpr uint64_t kMaxResponseBytes = uint64_t{1} << 30;
// Beast reads no more per system call than the buffer has capacity for.
constexpr size_t kReadBufferBytes = size_t{32} << 10;
// Below the idle timeout of common servers, whose close could race a request.
constexpr Duration kMaxIdleDuration = 10s;
constexpr unsigned kHttpVersion = 11;

// Sends one request at a time. Completion handlers keep it alive.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(AsioEventLoop& loop, TcpSocket socket)
      : loop_(loop), socket_(std::move(socket)), result_(loop) {
    buffer_.reserve(kReadBufferBytes);
  }

  Task<absl::StatusOr<HttpResponse>> Send(const std::string& host,
                                          HttpRequest request,
                                          MonotonicTime deadline) {
    StartRequest(host, std::move(request));
    const absl::Status status = co_await result_.WaitUntil(
        deadline, absl::DeadlineExceededError("no response by the deadline"));
    if (!status.ok() || !parser_->is_done() || !parser_->keep_alive()) {
      CloseSocket(socket_);
    }
    if (!status.ok()) co_return AddContext(status, host);
    idle_time_ = loop_.GetTime();
    request_ = {};
    co_return HttpResponse{static_cast<int>(parser_->get().result_int()),
                           std::move(parser_->get().body())};
  }

  bool IsOpen() const { return socket_.is_open(); }

  // Returns false if the server has closed the connection, or may do so soon.
  bool IsReusable() {
    char byte = 0;
    return loop_.GetTime() - idle_time_ < kMaxIdleDuration &&
           buffer_.size() == 0 &&
           recv(socket_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) <
               0 &&
           errno == EAGAIN;
  }

 private:
  void StartRequest(const std::string& host, HttpRequest request) {
    request_.version(kHttpVersion);
    request_.method_string(request.method);
    request_.target(request.target);
    request_.set(http::field::host, host);
    request_.set(http::field::content_type, request.content_type);
    request_.body() = std::move(request.body);
    request_.prepare_payload();
    is_body_sufficient_ = std::move(request.is_body_sufficient);
    parser_.emplace();
    // An eager parser withholds a chunk until it has read the next header.
    parser_->eager(!is_body_sufficient_);
    parser_->body_limit(kMaxResponseBytes);
    result_ = Promise<absl::Status>(loop_);
    // Reads after a failed write too: a server that refuses a request may
    // respond and close the connection before it has read the body.
    http::async_write(socket_, request_,
                      [self = shared_from_this()](error_code, size_t) {
                        self->ReadResponse();
                      });
  }

  void ReadResponse() {
    http::async_read_some(
        socket_, buffer_, *parser_,
        [self = shared_from_this()](error_code error, size_t) {
          self->HandleRead(error);
        });
  }

  void HandleRead(error_code error) {
    if (!IsOpen()) return;
    if (error) {
      result_.Resolve(absl::UnavailableError(
          absl::StrFormat("connection failed: %s", error.message())));
    } else if (parser_->is_done() ||
               (is_body_sufficient_ && parser_->is_header_done() &&
                is_body_sufficient_(parser_->get().body()))) {
      result_.Resolve(absl::OkStatus());
    } else {
      ReadResponse();
    }
  }

  AsioEventLoop& loop_;
  TcpSocket socket_;
  boost::beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  std::function<bool(std::string_view)> is_body_sufficient_;
  Promise<absl::Status> result_;
  MonotonicTime idle_time_;
};

struct ConnectionPool {
  // Returns nullptr if no idle connection is reusable.
  std::shared_ptr<HttpConnection> TakeIdleConnection() {
    while (!idle_connections.empty()) {
      auto connection = std::move(idle_connections.back());
      idle_connections.pop_back();
      if (connection->IsReusable()) return connection;
    }
    return nullptr;
  }

  AsioEventLoop& loop;
  NetworkAddress address;
  std::string host_header;
  std::vector<std::shared_ptr<HttpConnection>> idle_connections;
};

Task<absl::StatusOr<HttpResponse>> SendWithPool(
    std::shared_ptr<ConnectionPool> pool, HttpRequest request,
    MonotonicTime deadline) {
  std::shared_ptr<HttpConnection> connection = pool->TakeIdleConnection();
  if (connection == nullptr) {
    SIVF_CO_ASSIGN_OR_RETURN(
        TcpSocket socket,
        co_await ConnectTcp(pool->loop, pool->address, deadline));
    connection =
        std::make_shared<HttpConnection>(pool->loop, std::move(socket));
  }
  absl::StatusOr<HttpResponse> response = co_await connection->Send(
      pool->host_header, std::move(request), deadline);
  if (connection->IsOpen()) {
    pool->idle_connections.push_back(std::move(connection));
  } else if (absl::IsUnavailable(response.status())) {
    // After the server's host has restarted, all its connections are dead.
    pool->idle_connections.clear();
  }
  co_return response;
}

class PooledHttpClient final : public HttpClient {
 public:
  PooledHttpClient(AsioEventLoop& loop, const NetworkAddress& address)
      : pool_(std::make_shared<ConnectionPool>(
            ConnectionPool{loop, address, address.ToString()})) {}

  Task<absl::StatusOr<HttpResponse>> Send(HttpRequest request,
                                          MonotonicTime deadline) override {
    return SendWithPool(pool_, std::move(request), deadline);
  }

 private:
  const std::shared_ptr<ConnectionPool> pool_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpClient>> HttpClient::Create(
    AsioEventLoop& loop, const std::string& endpoint) {
  constexpr std::string_view kScheme = "http://";
  if (endpoint.starts_with(kScheme)) {
    std::string_view authority = endpoint;
    authority.remove_prefix(kScheme.size());
    if (authority.ends_with('/')) authority.remove_suffix(1);
    if (const auto address = ParseNetworkAddress(authority); address.ok()) {
      return std::make_unique<PooledHttpClient>(loop, *address);
    }
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "endpoint \"%s\" is invalid, expected http://host:port", endpoint));
}

}  // namespace sivf
