#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "api/grpc/grpc_methods.h"
#include "api/http/request_headers.h"
#include "api/http/routes.h"
#include "grpc/grpc_wire.h"
#include "grpc/http2_session.h"

namespace sivf {

// Identifies a request from TakeRequests to CompleteRequest.
struct GrpcRequestHandle {
  Http2StreamId stream_id = 0;
  size_t message_bytes = 0;
};

struct GrpcRequest {
  // Requires that `json_headers` is null.
  GrpcServiceCall Bind() const { return method->bind(message, context); }

  GrpcRequestHandle handle;
  const GrpcMethod* method = nullptr;
  std::string message;
  GrpcContext context;
  // If not null, `message` is the body of a request to the JSON API.
  std::shared_ptr<const JsonRequestHeaders> json_headers;
};

// The server side of one HTTP/2 connection: turns received bytes into request
// messages, and responses into bytes to send. A stream without gRPC's content
// type is one request to the JSON API, under the same limits. Performs no I/O
// and reads no clock. Not thread-safe.
//
// At any of the limits below, it yields no request and withholds the receive
// window, so a client that sends faster than it reads is made to wait.
class GrpcSession final : private Http2Listener {
 public:
  static constexpr size_t kMaxPendingRequestCount = 4096;
  static constexpr size_t kMaxPendingRequestBytes = kMaxBodyBytes;
  static constexpr size_t kMaxUnsentBytes = size_t{4} << 20;
  // Further JSON requests without a valid key are reset with REFUSED_STREAM.
  static constexpr size_t kMaxKeylessStreamCount = 32;

  // `keys` must outlive the session. It calls `admit` for each call with a
  // valid key, which fails unless the result is OK.
  explicit GrpcSession(const ApiKeys& keys,
                       std::function<absl::Status()> admit = absl::OkStatus);

  void Receive(std::string_view bytes, MonotonicTime now);

  // Removes and returns the complete requests. If `memory_status` is not OK,
  // calls whose incomplete messages occupy much memory fail with it. On a
  // stream, only that request does.
  std::vector<GrpcRequest> TakeRequests(MonotonicTime now,
                                        const absl::Status& memory_status);

  // Call it once for each request. Discards `response` if the call has ended.
  void CompleteRequest(GrpcRequestHandle handle, GrpcResponse response);

  // The same, for a request with `json_headers`.
  void CompleteJsonRequest(GrpcRequestHandle handle, ApiResponse response);

  // Ends with DeadlineExceeded the calls whose grpc-timeout has expired.
  void FinishExpiredCalls(MonotonicTime now);

  // Returns a time before which no call expires.
  MonotonicTime GetNextDeadline() const { return next_deadline_; }

  // See Http2Session.
  bool HasOutput() const { return http2_.HasOutput(); }
  void TakeOutput(std::string& output) { http2_.TakeOutput(output); }
  void Terminate() { http2_.Terminate(); }
  bool IsFinished() const { return http2_.IsFinished(); }

  // Returns the number of requests that await CompleteRequest.
  size_t GetPendingRequestCount() const { return pending_request_count_; }

  // Returns the number of JSON requests without a valid key whose responses the
  // client has yet to accept.
  size_t GetKeylessStreamCount() const { return keyless_stream_ids_.size(); }

  // Returns the size of all requests that are buffered or pending.
  size_t GetInFlightBytes() const;

  // Returns the size of the responses that the client has yet to accept.
  size_t GetUnsentBytes() const { return http2_.GetUnsentBytes(); }

  // Returns whether only the client can advance an unfinished message.
  bool IsWaitingForClient() const;

 private:
  // The headers of the request that is arriving. HTTP/2 does not interleave
  // header blocks.
  struct RequestHeaders {
    Http2StreamId stream_id = 0;
    size_t byte_count = 0;
    bool has_grpc_content_type = false;
    JsonRequestHeaders fields;  // gRPC shares the method, the path and the key.
    std::string encoding = "identity";
    std::optional<std::string> timeout;
  };

  // A call whose status has not been sent.
  struct Call {
    // Exactly one of these two is set.
    const GrpcMethod* method = nullptr;
    std::shared_ptr<const JsonRequestHeaders> json_headers;
    // Authenticated for each message, since a stream may outlast its key.
    std::string bearer_token;
    MonotonicTime deadline = MonotonicTime::max();
    GrpcMessageReader reader;
    // A unary call executes only once it is known to have no second message.
    // A JSON request's body accumulates here.
    std::optional<std::string> next_message;
    // Of the two members above, and of an incomplete request's `json_headers`.
    size_t buffered_bytes = 0;
    size_t withheld_window_bytes = 0;
    size_t pending_request_count = 0;
    bool is_readable = false;  // Whether it is in `readable_stream_ids_`.
    bool has_input_ended = false;
    bool has_response_started = false;
    // Unless OK, further input is discarded, and the stream ends with it once
    // its pending requests are answered.
    absl::Status input_error;
  };

  void HandleHeader(Http2StreamId stream_id, std::string_view name,
                    std::string_view value) override;
  void HandleHeadersEnd(Http2StreamId stream_id) override;
  void HandleData(Http2StreamId stream_id, std::string_view bytes) override;
  void HandleInputEnd(Http2StreamId stream_id) override;
  void HandleStreamClose(Http2StreamId stream_id) override;

  static absl::Status CheckHeaderSize(const RequestHeaders& headers);
  void StartJsonCall(Http2StreamId stream_id, const RequestHeaders& headers);
  absl::StatusOr<Call> CreateCall(const RequestHeaders& headers) const;
  Call* FindCall(Http2StreamId stream_id);
  void MarkReadable(Http2StreamId stream_id, Call& call);
  void StartResponse(Http2StreamId stream_id, Call& call);  // Idempotent.
  bool IsSaturated() const;
  // Stops counting all bytes of `call` but those in its reader.
  void CountBufferedBytes(Call& call);

  // Returns the next message that `call` may execute, if there is one.
  absl::StatusOr<std::optional<std::string>> TakeMessage(Call& call);
  std::optional<std::string> TakeJsonBody(Call& call);

  // These may destroy `call`.
  void RefuseIncompleteMessage(Http2StreamId stream_id, Call& call,
                               const absl::Status& error);
  void FailInput(Http2StreamId stream_id, Call& call,
                 const absl::Status& error);
  void FinishCallIfDrained(Http2StreamId stream_id, const Call& call);
  void FinishCall(Http2StreamId stream_id, const absl::Status& status);
  void FinishJsonCall(Http2StreamId stream_id, ApiResponse response);
  void RemoveCall(Http2StreamId stream_id);

  const ApiKeys& keys_;
  const std::function<absl::Status()> admit_;
  Http2Session http2_;
  MonotonicTime receive_time_;
  RequestHeaders headers_;
  Http2StreamId last_stream_id_ = 0;

  std::unordered_map<Http2StreamId, Call> calls_;
  std::unordered_set<Http2StreamId> keyless_stream_ids_;
  // The calls with unexamined input, which take turns.
  std::deque<Http2StreamId> readable_stream_ids_;
  MonotonicTime next_deadline_ = MonotonicTime::max();
  size_t buffered_bytes_ = 0;
  size_t pending_request_count_ = 0;
  size_t pending_request_bytes_ = 0;
};

}  // namespace sivf
