#include "api/http/http_connection.h"

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/error.hpp>
#include <boost/beast/http/status.hpp>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "api/connection_limits.h"
#include "api/grpc/grpc_connection.h"
#include "api/http/api_dispatch.h"
#include "api/http/request_parser.h"
#include "rpc/byte_stream.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;
using Clock = std::chrono::steady_clock;

// A proxy that offers both needs HTTP/2, which carries gRPC as well as JSON.
constexpr std::string_view kAlpnProtocols = "h2,http/1.1";
constexpr size_t kSmallReadBytes = size_t{16} << 10;
constexpr size_t kLargeReadBytes = size_t{256} << 10;

ApiResponse MakeProtocolError(const std::string& message) {
  return MakeErrorResponse(absl::InvalidArgumentError(message));
}

ApiResponse MakeParserError(ErrorCode error) {
  if (error == http::error::body_limit) return MakeBodyLimitResponse();
  if (error == http::error::header_limit) {
    return MakeProtocolError(absl::StrFormat(
        "the request header or trailer exceeds the limit of %d bytes",
        RequestParser::kMaxHeaderBytes));
  }
  return MakeProtocolError("malformed HTTP request: " + error.message());
}

// Reads a request, calls the service, writes the response, and repeats.
//
// The pending deadline check owns the connection. It has no deadline and does
// not close during a call, so other threads may refer to it until they reply.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(TcpSocket socket, HttpServerContext& context)
      : context_(context),
        account_(context),
        executor_(socket.get_executor()),
        stream_(std::move(socket), context.security.tls, kAlpnProtocols),
        timer_(executor_),
        deadline_(context.limits) {}

  void Start() {
    account_.EnableEviction(weak_from_this(), executor_);
    asio::post(executor_, [this, self = shared_from_this()] {
      deadline_.StartHandshakeTimeout();
      ScheduleDeadlineCheck();
      stream_.StartHandshake([this, self](const absl::Status& status) {
        HandleHandshake(status);
      });
    });
  }

  // Only a connection that is not admitted can be evicted during a call.
  void Evict() {
    is_evicted_ = true;
    if (!is_in_call_) Close();
  }

 private:
  void HandleHandshake(const absl::Status& status) {
    if (absl::IsInvalidArgument(status)) {
      stream_.DisableTls();
      return Refuse(MakeErrorResponse(status));
    }
    if (!status.ok()) return Close();
    BeginRequest();
  }

  // Returns a completion handler that closes the connection after an error, and
  // otherwise calls `next` with the number of bytes transferred.
  template <typename Next>
  auto MakeHandler(Next next) {
    return [this, self = shared_from_this(), next](ErrorCode error,
                                                   size_t byte_count) {
      if (error || !stream_.IsOpen()) return Close();
      next(byte_count);
    };
  }

  void Close() {
    stream_.Close();
    timer_.cancel();
  }

  void ScheduleDeadlineCheck() {
    timer_.expires_after(deadline_.GetCheckInterval());
    timer_.async_wait([this, self = shared_from_this()](ErrorCode /*error*/) {
      deadline_.RecordSendQueueSize(stream_.GetUnacknowledgedByteCount());
      if (!stream_.IsOpen() || deadline_.HasExpired()) return Close();
      ScheduleDeadlineCheck();
    });
  }

  void BeginRequest() {
    parser_.emplace();
    is_header_checked_ = false;
    has_sent_continue_ = false;
    is_head_ = false;
    if (buffer_.size() > 0) {
      deadline_.StartTransferTimeout();
      return ParseRequest();
    }
    if (buffer_.capacity() >= kLargeReadBytes) buffer_.shrink_to_fit();
    if (account_.IsRefused()) {
      deadline_.StartTransferTimeout();
    } else {
      deadline_.StartIdleTimeout();
    }
    account_.MarkIdle();
    ReadRequest();
  }

  void ReadRequest() {
    stream_.async_read_some(
        buffer_.prepare(account_.HasLargeBody() ? kLargeReadBytes
                                                : kSmallReadBytes),
        MakeHandler([this](size_t byte_count) {
          if (!account_.MarkBusy()) return Close();
          if (!parser_->got_some() && buffer_.size() == 0)
            deadline_.StartTransferTimeout();
          deadline_.RecordProgress(byte_count);
          buffer_.commit(byte_count);
          ParseRequest();
        }));
  }

  std::string_view GetUnparsedBytes() const {
    return {static_cast<const char*>(buffer_.data().data()), buffer_.size()};
  }

  // Hands the connection over if it starts with the preface of HTTP/2.
  void SelectProtocol() {
    const std::string_view bytes = GetUnparsedBytes();
    if (bytes.starts_with(kHttp2Preface)) {
      ServeGrpcConnection(std::move(stream_), bytes, std::move(account_),
                          context_);
      return Close();
    }
    if (kHttp2Preface.starts_with(bytes)) return ReadRequest();
    is_protocol_known_ = true;
    ParseRequest();
  }

  void ParseRequest() {
    if (!is_protocol_known_) return SelectProtocol();
    if (!parser_->got_some()) {
      // Empty lines may precede a request (RFC 9112, 2.2).
      buffer_.consume(GetUnparsedBytes().find_first_not_of("\r\n"));
      if (buffer_.size() == 0) return BeginRequest();
    }
    ErrorCode error;
    buffer_.consume(parser_->Parse(GetUnparsedBytes(), error));
    if (error) return Refuse(MakeParserError(error));
    if (!parser_->is_header_done()) return ReadRequest();

    absl::Status status;
    if (!std::exchange(is_header_checked_, true)) status = CheckHeader();
    if (status.ok()) status = ReserveBodyMemory();
    if (!status.ok()) return Refuse(MakeErrorResponse(status));
    if (parser_->is_done()) return DispatchRequest();
    if (!has_sent_continue_ && parser_->ExpectsContinue()) {
      return SendContinue();
    }
    ReadRequest();
  }

  absl::Status CheckHeader() {
    SIVF_RETURN_IF_ERROR(parser_->CheckTransferEncoding());
    key_status_ = parser_->GetHeaders().CheckKey(context_.security.keys);
    if (key_status_.ok()) {
      absl::Status admission = account_.Admit();
      if (admission.ok() || !IsProbeTarget(parser_->GetHeaders().target)) {
        return admission;
      }
      // A refused probe would restart a busy node. It has a keyless request's
      // limits.
      key_status_ = admission;
    }
    parser_->DiscardBody();  // No public route has one.
    return absl::OkStatus();
  }

  absl::Status ReserveBodyMemory() {
    const size_t body_bytes =
        parser_->content_length().value_or(parser_->GetBodyBytes());
    // Only a client with a key may use the shared budget for large bodies.
    if (body_bytes > kMaxSmallBodyBytes) SIVF_RETURN_IF_ERROR(key_status_);
    return account_.SetInFlightBytes(body_bytes);
  }

  void SendContinue() {
    static constexpr std::string_view kContinue =
        "HTTP/1.1 100 Continue\r\n\r\n";
    has_sent_continue_ = true;
    asio::async_write(stream_, asio::buffer(kContinue),
                      MakeHandler([this](size_t) { ReadRequest(); }));
  }

  void DispatchRequest() {
    deadline_.Disable();
    is_in_call_ = true;
    arrival_time_ = Clock::now();
    keeps_alive_ = parser_->keep_alive();
    is_head_ = parser_->GetHeaders().method == "HEAD";
    DispatchApiRequest(
        context_, executor_, arrival_time_, account_.HasLargeBody(),
        IsSearchTarget(parser_->GetHeaders().target),
        [this] { return DecodeRequest(); },
        [this](ApiResponse response) { SendResponse(std::move(response)); });
  }

  // Also frees the request's body.
  ServiceCall DecodeRequest() {
    return DecodeJsonRequest(parser_->GetHeaders(), parser_->TakeBody(),
                             arrival_time_, context_.security);
  }

  // Answers before the end of the request, and so ends the connection.
  void Refuse(ApiResponse response) {
    parser_.reset();
    keeps_alive_ = false;
    SendResponse(std::move(response));
  }

  void SendResponse(ApiResponse response) {
    is_in_call_ = false;
    if (is_evicted_) return Close();
    response_body_ = std::move(response.body);
    response_header_.clear();
    absl::StrAppendFormat(
        &response_header_,
        "HTTP/1.1 %d %s\r\nContent-Type: %s\r\n"
        "Content-Length: %d\r\nConnection: %s\r\n%s\r\n",
        response.status_code,
        std::string_view(
            http::obsolete_reason(http::int_to_status(response.status_code))),
        response.content_type, response_body_.size(),
        keeps_alive_ ? "keep-alive" : "close", response.headers);
    unsent_ = {
        asio::buffer(response_header_),
        asio::buffer(response_body_, is_head_ ? 0 : response_body_.size())};
    account_.SetInFlightBytes(0).IgnoreError();
    account_.SetUnsentBytes(response_body_.size());
    deadline_.StartTransferTimeout();
    WriteResponse();
  }

  void WriteResponse() {
    stream_.async_write_some(unsent_, MakeHandler([this](size_t byte_count) {
                               deadline_.RecordProgress(byte_count);
                               const size_t header_bytes =
                                   std::min(byte_count, unsent_[0].size());
                               unsent_[0] += header_bytes;
                               unsent_[1] += byte_count - header_bytes;
                               if (asio::buffer_size(unsent_) > 0)
                                 return WriteResponse();
                               FinishResponse();
                             }));
  }

  void FinishResponse() {
    std::string().swap(response_body_);
    account_.SetUnsentBytes(0);
    if (keeps_alive_) return BeginRequest();
    stream_.ShutDownWriting();
    buffer_.clear();
    account_.MarkIdle();
    DiscardInput();
  }

  // Reads until the client closes or the transfer timeout expires. Closing with
  // unread input would reset the connection, and a client that is still sending
  // would never read the response.
  void DiscardInput() {
    stream_.async_read_some(buffer_.prepare(kSmallReadBytes),
                            MakeHandler([this](size_t) { DiscardInput(); }));
  }

  HttpServerContext& context_;
  ConnectionAccount account_;
  const TcpSocket::executor_type executor_;
  ByteStream stream_;

  asio::steady_timer timer_;
  ConnectionDeadline deadline_;

  boost::beast::flat_buffer buffer_;
  std::optional<RequestParser> parser_;
  absl::Status key_status_;  // Of the request in `parser_`.
  MonotonicTime arrival_time_;
  bool is_protocol_known_ = false;
  bool is_header_checked_ = false;
  bool is_in_call_ = false;
  bool is_evicted_ = false;
  bool has_sent_continue_ = false;
  bool is_head_ = false;
  bool keeps_alive_ = false;

  std::string response_header_;
  std::string response_body_;
  std::array<asio::const_buffer, 2> unsent_;  // Of the header and the body.
};

}  // namespace

void ServeHttpConnection(TcpSocket socket, HttpServerContext& context) {
  std::make_shared<Connection>(std::move(socket), context)->Start();
}

}  // namespace sivf
