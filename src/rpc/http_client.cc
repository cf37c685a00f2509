#include "rpc/http_client.h"

#include <algorithm>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/async.h"
#include "rpc/byte_stream.h"

namespace sivf {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

// Above the largest batch of search results.
constexpr uint64_t kMaxResponseBytes = uint64_t{1} << 30;
// Beast reads no more per system call than the buffer has capacity for. It is
// also the buffer's limit, since Beast throws on a trailer field of 64 KiB.
constexpr size_t kReadBufferBytes = size_t{32} << 10;
// Below the idle timeout of common servers, whose close could race a request.
constexpr Duration kMaxIdleDuration = 10s;
// With a handshake for each waiting request, a short stall would saturate both
// sides with handshakes, and never end. See journal/security.md.
constexpr size_t kMaxConcurrentHandshakeCount = 2;
constexpr Duration kUploadPollInterval = 100ms;
constexpr unsigned kHttpVersion = 11;

// The values that all requests of a client share.
struct CommonHeaders {
  std::string host;
  std::string path_prefix;
  std::string authorization;  // Omitted if empty.
};

// Sends one request at a time. Completion handlers keep it alive.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  HttpConnection(AsioEventLoop& loop, ByteStream stream)
      : loop_(loop), stream_(std::move(stream)), result_(loop) {
    buffer_.reserve(kReadBufferBytes);
  }

  Task<absl::StatusOr<HttpResponse>> Send(const CommonHeaders& headers,
                                          HttpRequest request,
                                          MonotonicTime deadline) {
    Upload upload{std::move(request.on_deadline_extension), deadline,
                  loop_.GetTime()};
    StartRequest(headers, std::move(request));
    StartDeadlineTimer(std::move(upload));
    const absl::Status status = co_await result_;
    loop_.CancelTimer(timer_id_);
    if (!status.ok() || !parser_->is_done() || !parser_->keep_alive()) {
      stream_.Close();
    }
    if (!status.ok()) co_return AddContext(status, headers.host);
    idle_time_ = loop_.GetTime();
    request_ = {};
    co_return HttpResponse{static_cast<int>(parser_->get().result_int()),
                           std::move(parser_->get().body())};
  }

  bool IsOpen() const { return stream_.IsOpen(); }

  // Both require an idle connection.
  bool MayExpireSoon() const {
    return loop_.GetTime() - idle_time_ >= kMaxIdleDuration;
  }
  bool IsClosedByServer() {
    return buffer_.size() != 0 || stream_.HasUnreadInput();
  }

 private:
  struct Upload {
    std::function<void(Duration)> on_deadline_extension;
    MonotonicTime deadline;
    MonotonicTime progress_time;
    size_t unacknowledged_byte_count = 0;
  };

  void StartDeadlineTimer(Upload upload) {
    const MonotonicTime time =
        upload.on_deadline_extension
            ? std::min(upload.deadline, loop_.GetTime() + kUploadPollInterval)
            : upload.deadline;
    timer_id_ = loop_.StartTimer(
        time, [weak = weak_from_this(), upload = std::move(upload)] {
          if (const auto self = weak.lock()) self->CheckDeadline(upload);
        });
  }

  // Completed writes do not show progress: the socket's buffer can hold minutes
  // of a slow link's data.
  void CheckDeadline(Upload upload) {
    const MonotonicTime now = loop_.GetTime();
    if (upload.on_deadline_extension) {
      const size_t byte_count = stream_.GetUnacknowledgedByteCount();
      if (byte_count != upload.unacknowledged_byte_count) {
        upload.unacknowledged_byte_count = byte_count;
        const Duration extension = now - upload.progress_time;
        upload.progress_time = now;
        upload.deadline += extension;
        upload.on_deadline_extension(extension);
      }
      if (now < upload.deadline) return StartDeadlineTimer(std::move(upload));
    }
    result_.Resolve(absl::DeadlineExceededError("no response by the deadline"));
  }

  void StartRequest(const CommonHeaders& headers, HttpRequest request) {
    request_.version(kHttpVersion);
    request_.method_string(request.method);
    request_.target(headers.path_prefix + request.target);
    request_.set(http::field::host, headers.host);
    if (!headers.authorization.empty()) {
      request_.set(http::field::authorization, headers.authorization);
    }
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
    http::async_write(stream_, request_,
                      [self = shared_from_this()](error_code, size_t) {
                        self->ReadResponse();
                      });
  }

  void ReadResponse() {
    http::async_read_some(
        stream_, buffer_, *parser_,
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
  ByteStream stream_;
  boost::beast::flat_buffer buffer_{kReadBufferBytes};
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  std::function<bool(std::string_view)> is_body_sufficient_;
  Promise<absl::Status> result_;
  EventLoop::TimerId timer_id_{};
  MonotonicTime idle_time_;
};

struct ConnectionPool {
  // Returns nullptr if no idle connection is reusable.
  std::shared_ptr<HttpConnection> TakeIdleConnection() {
    while (!idle_connections.empty()) {
      auto connection = std::move(idle_connections.back());
      idle_connections.pop_back();
      if (connection->MayExpireSoon()) continue;
      if (!connection->IsClosedByServer()) return connection;
      ++lost_connection_count;
    }
    return nullptr;
  }

  // Yields a new connection, or one that becomes idle first. The pool must
  // outlive the task.
  Task<absl::StatusOr<std::shared_ptr<HttpConnection>>> AcquireConnection(
      MonotonicTime deadline) {
    while (endpoint.tls.IsEnabled() &&
           connecting_count >= kMaxConcurrentHandshakeCount) {
      const bool was_woken =
          co_await waiters.emplace_back(loop).WaitUntil(deadline, false);
      if (!was_woken) {
        while (!waiters.empty() && waiters.front().await_ready()) {
          waiters.pop_front();
        }
        co_return absl::DeadlineExceededError(
            headers.host + ": no connection by the deadline");
      }
      if (auto connection = TakeIdleConnection()) co_return connection;
    }
    ++connecting_count;
    absl::StatusOr<ByteStream> stream = co_await ConnectStream(
        loop, endpoint.address, endpoint.tls, "http/1.1", deadline);
    --connecting_count;
    WakeNewestWaiter();
    SIVF_CO_RETURN_IF_ERROR(stream.status());
    co_return std::make_shared<HttpConnection>(loop, *std::move(stream));
  }

  // Call it when a connection becomes idle or closes, or a handshake ends.
  // Under overload, the oldest waiter would time out and so close the
  // connection.
  void WakeNewestWaiter() {
    while (!waiters.empty() && waiters.back().await_ready()) {
      waiters.pop_back();  // It has timed out.
    }
    if (waiters.empty()) return;
    waiters.back().Resolve(true);
    waiters.pop_back();
  }

  AsioEventLoop& loop;
  ParsedEndpoint endpoint;
  CommonHeaders headers;
  std::vector<std::shared_ptr<HttpConnection>> idle_connections;
  size_t connecting_count = 0;
  std::deque<Promise<bool>> waiters;
  uint64_t lost_connection_count = 0;
};

Task<absl::StatusOr<HttpResponse>> SendWithPool(
    std::shared_ptr<ConnectionPool> pool, HttpRequest request,
    MonotonicTime deadline) {
  std::shared_ptr<HttpConnection> connection = pool->TakeIdleConnection();
  if (connection == nullptr) {
    SIVF_CO_ASSIGN_OR_RETURN(connection,
                             co_await pool->AcquireConnection(deadline));
  }
  absl::StatusOr<HttpResponse> response =
      co_await connection->Send(pool->headers, std::move(request), deadline);
  if (connection->IsOpen()) {
    pool->idle_connections.push_back(std::move(connection));
  } else if (absl::IsUnavailable(response.status())) {
    // After the server's host has restarted, all its connections are dead.
    pool->idle_connections.clear();
    ++pool->lost_connection_count;
  }
  pool->WakeNewestWaiter();
  co_return response;
}

class PooledHttpClient final : public HttpClient {
 public:
  explicit PooledHttpClient(ConnectionPool pool)
      : pool_(std::make_shared<ConnectionPool>(std::move(pool))) {}

  Task<absl::StatusOr<HttpResponse>> Send(HttpRequest request,
                                          MonotonicTime deadline) override {
    return SendWithPool(pool_, std::move(request), deadline);
  }

  uint64_t GetLostConnectionCount() const override {
    return pool_->lost_connection_count;
  }

 private:
  const std::shared_ptr<ConnectionPool> pool_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpClient>> HttpClient::Create(
    AsioEventLoop& loop, const std::string& endpoint,
    const ClientCredentials& credentials) {
  SIVF_ASSIGN_OR_RETURN(const ParsedEndpoint parsed,
                        ParseEndpoint(endpoint, credentials));
  CommonHeaders headers{.host = parsed.authority,
                        .path_prefix = parsed.path_prefix};
  if (!credentials.api_key.empty()) {
    headers.authorization = "Bearer " + credentials.api_key;
  }
  return std::make_unique<PooledHttpClient>(
      ConnectionPool{loop, parsed, std::move(headers)});
}

}  // namespace sivf
