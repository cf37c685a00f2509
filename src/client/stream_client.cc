#include "client/stream_client.h"

#include <array>
#include <boost/asio/write.hpp>
#include <optional>
#include <unordered_map>
#include <utility>

#include "absl/strings/numbers.h"
#include "api/grpc/grpc_methods.h"
#include "base/async.h"
#include "grpc/grpc_wire.h"
#include "grpc/http2_session.h"
#include "rpc/byte_stream.h"

namespace sivf {
namespace {

using ErrorCode = boost::system::error_code;
using StreamResult = absl::StatusOr<v1::StreamResponse>;

// Bounds the time to connect, and the time that a connection stays stalled.
constexpr Duration kReconnectTimeout = 5s;
// Further requests fail until the node reads.
constexpr size_t kMaxUnsentBytes = size_t{16} << 20;
constexpr size_t kReadBytes = size_t{64} << 10;

Http2Headers MakeRequestHeaders(const ParsedEndpoint& endpoint,
                                const std::string& api_key) {
  Http2Headers headers = {
      {":method", "POST"},
      {":scheme", endpoint.tls.IsEnabled() ? "https" : "http"},
      {":path", endpoint.path_prefix + std::string(kGrpcPathPrefix) + "Stream"},
      {":authority", endpoint.authority},
      {"te", "trailers"},
      {"content-type", std::string(kGrpcContentType)}};
  if (!api_key.empty())
    headers.emplace_back("authorization", "Bearer " + api_key);
  return headers;
}

absl::Status ConvertError(const v1::Error& error) {
  const auto code = static_cast<absl::StatusCode>(error.code());
  absl::Status status(
      code == absl::StatusCode::kOk ? absl::StatusCode::kUnknown : code,
      error.message());
  const auto& missing_ids = error.missing_segment_ids();
  if (missing_ids.empty()) return status;
  return AttachMissingSegmentIds(status,
                                 {missing_ids.begin(), missing_ids.end()});
}

// Returns the code that gRPC assigns to a response without grpc-status, such as
// that of a proxy.
absl::StatusCode ConvertHttpStatus(std::string_view http_status) {
  using enum absl::StatusCode;
  if (http_status == "400") return kInternal;
  if (http_status == "401") return kUnauthenticated;
  if (http_status == "403") return kPermissionDenied;
  if (http_status == "404") return kUnimplemented;
  for (const std::string_view retryable : {"429", "502", "503", "504"}) {
    if (http_status == retryable) return kUnavailable;
  }
  return kUnknown;
}

// One connection with one call of Stream. Completion handlers keep it alive.
class StreamConnection final
    : public std::enable_shared_from_this<StreamConnection>,
      private Http2Listener {
 public:
  StreamConnection(AsioEventLoop& loop, ParsedEndpoint endpoint,
                   const Http2Headers& headers)
      : loop_(loop),
        endpoint_(std::move(endpoint)),
        http2_(Http2Session::Role::kClient, *this),
        stream_id_(http2_.StartRequest(headers)) {}

  void Connect() {
    Spawn(loop_,
          ConnectStream(loop_, endpoint_.address, endpoint_.tls, "h2",
                        loop_.GetTime() + kReconnectTimeout),
          [this, self = shared_from_this()](absl::StatusOr<ByteStream> stream) {
            if (!stream.ok()) return Close(stream.status());
            if (is_closed_) return;
            stream_.emplace(*std::move(stream));
            WriteOutput();
            ReadInput();
          });
  }

  // Fails the outstanding requests with `error`. Idempotent.
  void Close(const absl::Status& error) {
    is_closed_ = true;
    if (stream_.has_value()) stream_->Close();
    loop_.CancelTimer(std::exchange(stall_timer_id_, 0));
    while (!requests_.empty()) FinishRequest(requests_.begin()->first, error);
  }

  bool IsClosed() const { return is_closed_; }
  bool IsStalled() const { return stall_timer_id_ != 0; }

  Promise<StreamResult> Send(v1::StreamRequest& request,
                             MonotonicTime deadline) {
    const Promise<StreamResult> result(loop_);
    if (http2_.GetUnsentBytes() > kMaxUnsentBytes) {
      result.Resolve(MakeConnectionError("the node reads no requests"));
      return result;
    }
    const uint64_t request_id = ++last_request_id_;
    request.set_request_id(request_id);
    const EventLoop::TimerId timer_id = loop_.StartTimer(
        deadline, [this, request_id] { HandleTimeout(request_id); });
    requests_.emplace(request_id,
                      OutstandingRequest{result, timer_id, read_count_});
    http2_.SendData(stream_id_, FrameGrpcMessage(request));
    if (!std::exchange(is_write_posted_, true)) {
      loop_.Post([this, self = shared_from_this()] {
        is_write_posted_ = false;
        WriteOutput();
      });
    }
    return result;
  }

 private:
  struct OutstandingRequest {
    Promise<StreamResult> result;
    EventLoop::TimerId timer_id = 0;
    uint64_t initial_read_count = 0;
  };

  absl::Status MakeConnectionError(std::string_view cause) const {
    return absl::UnavailableError(absl::StrFormat(
        "%s: connection failed: %s", endpoint_.address.ToString(), cause));
  }

  void WriteOutput() {
    if (is_writing_ || is_closed_ || !stream_.has_value()) return;
    http2_.TakeOutput(output_);
    if (output_.empty()) {
      if (http2_.IsFinished()) Close(MakeConnectionError("HTTP/2 has ended"));
      return;
    }
    is_writing_ = true;
    boost::asio::async_write(
        *stream_, boost::asio::buffer(output_), GetMaxWriteBytes,
        [this, self = shared_from_this()](ErrorCode error, size_t) {
          if (error) return Close(MakeConnectionError(error.message()));
          is_writing_ = false;
          WriteOutput();
        });
  }

  void ReadInput() {
    stream_->async_read_some(
        boost::asio::buffer(input_),
        [this, self = shared_from_this()](ErrorCode error, size_t byte_count) {
          if (error) return Close(MakeConnectionError(error.message()));
          ++read_count_;
          loop_.CancelTimer(std::exchange(stall_timer_id_, 0));
          http2_.Receive({input_.data(), byte_count});
          WriteOutput();
          if (!is_closed_) ReadInput();
        });
  }

  void HandleTimeout(uint64_t request_id) {
    if (requests_.at(request_id).initial_read_count == read_count_ &&
        !IsStalled()) {
      stall_timer_id_ = loop_.StartTimer(
          loop_.GetTime() + kReconnectTimeout,
          [this] { Close(MakeConnectionError("the node does not respond")); });
    }
    FinishRequest(request_id,
                  absl::DeadlineExceededError(endpoint_.address.ToString() +
                                              ": no response by the deadline"));
  }

  // Ignores a request that has timed out.
  void FinishRequest(uint64_t request_id, StreamResult result) {
    const auto entry = requests_.extract(request_id);
    if (entry.empty()) return;
    loop_.CancelTimer(entry.mapped().timer_id);
    entry.mapped().result.Resolve(std::move(result));
  }

  absl::Status DeliverResponses() {
    while (true) {
      SIVF_ASSIGN_OR_RETURN(const std::optional<std::string> message,
                            reader_.TakeMessage(kMaxBodyBytes));
      if (!message.has_value()) return absl::OkStatus();
      v1::StreamResponse response;
      if (!response.ParseFromString(*message)) {
        return absl::InvalidArgumentError("a response is malformed protobuf");
      }
      const uint64_t request_id = response.request_id();
      if (response.has_error()) {
        FinishRequest(request_id, ConvertError(response.error()));
      } else {
        FinishRequest(request_id, std::move(response));
      }
    }
  }

  void HandleHeader(Http2StreamId /*stream_id*/, std::string_view name,
                    std::string_view value) override {
    uint32_t code = 0;
    if (name == ":status" && value != "200") {
      // Pseudo-headers come first, so a grpc-status replaces this one.
      call_status_.set_code(static_cast<uint32_t>(ConvertHttpStatus(value)));
      call_status_.set_message(
          absl::StrFormat("%s responded with HTTP status %s, expected 200",
                          endpoint_.address.ToString(), value));
    } else if (name == "grpc-message") {
      call_status_.set_message(DecodeGrpcStatusMessage(value));
    } else if (name == "grpc-status" &&
               absl::SimpleAtoi({value.data(), value.size()}, &code)) {
      call_status_.set_code(code);
    }
  }

  void HandleHeadersEnd(Http2StreamId /*stream_id*/) override {}

  void HandleData(Http2StreamId stream_id, std::string_view bytes) override {
    http2_.ReleaseWindow(stream_id, bytes.size());
    reader_.Append(bytes);
    if (const absl::Status status = DeliverResponses(); !status.ok()) {
      Close(MakeConnectionError(GetMessage(status)));
    }
  }

  void HandleInputEnd(Http2StreamId /*stream_id*/) override {
    Close(call_status_.code() != 0
              ? ConvertError(call_status_)
              : MakeConnectionError("the stream has ended"));
  }

  void HandleStreamClose(Http2StreamId stream_id) override {
    HandleInputEnd(stream_id);
  }

  AsioEventLoop& loop_;
  const ParsedEndpoint endpoint_;
  Http2Session http2_;
  const Http2StreamId stream_id_;
  std::optional<ByteStream> stream_;  // Set once connected.
  GrpcMessageReader reader_;
  v1::Error call_status_;  // From the trailers.

  std::unordered_map<uint64_t, OutstandingRequest> requests_;
  uint64_t last_request_id_ = 0;
  uint64_t read_count_ = 0;
  EventLoop::TimerId stall_timer_id_ = 0;
  bool is_write_posted_ = false;
  bool is_writing_ = false;
  bool is_closed_ = false;
  std::string output_;
  std::array<char, kReadBytes> input_;
};

Task<StreamResult> AwaitResult(Promise<StreamResult> result) {
  co_return co_await result;
}

class ReconnectingStreamClient final : public StreamClient {
 public:
  ReconnectingStreamClient(AsioEventLoop& loop, ParsedEndpoint endpoint,
                           const std::string& api_key)
      : loop_(loop),
        endpoint_(std::move(endpoint)),
        headers_(MakeRequestHeaders(endpoint_, api_key)) {}

  ~ReconnectingStreamClient() override {
    if (connection_ == nullptr) return;
    connection_->Close(absl::CancelledError("the client was destroyed"));
  }

  Task<StreamResult> Send(v1::StreamRequest& request,
                          MonotonicTime deadline) override {
    if (connection_ == nullptr || connection_->IsClosed()) {
      connection_ =
          std::make_shared<StreamConnection>(loop_, endpoint_, headers_);
      connection_->Connect();
    }
    return AwaitResult(connection_->Send(request, deadline));
  }

  bool IsStalled() const override {
    return connection_ != nullptr && connection_->IsStalled();
  }

 private:
  AsioEventLoop& loop_;
  const ParsedEndpoint endpoint_;
  const Http2Headers headers_;
  std::shared_ptr<StreamConnection> connection_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<StreamClient>> StreamClient::Create(
    AsioEventLoop& loop, const std::string& url,
    const ClientCredentials& credentials) {
  SIVF_ASSIGN_OR_RETURN(ParsedEndpoint endpoint,
                        ParseEndpoint(url, credentials));
  return std::make_unique<ReconnectingStreamClient>(loop, std::move(endpoint),
                                                    credentials.api_key);
}

}  // namespace sivf
