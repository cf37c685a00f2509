#include "api/grpc/grpc_session.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/quoted_text.h"

namespace sivf {
namespace {

// The connection count bounds the memory of this much incomplete input.
constexpr size_t kMaxUnaccountedBytes = size_t{128} << 10;

// A tag and a varint.
constexpr size_t kMaxRequestIdBytes = 11;

// Clients refuse trailers above 8 KiB.
constexpr size_t kMaxStatusMessageBytes = 700;
constexpr size_t kMaxListedSegmentCount = 256;

// What SETTINGS_MAX_HEADER_LIST_SIZE adds to each header's name and value.
constexpr size_t kHeaderOverheadBytes = 32;

Http2Headers MakeResponseHeaders() {
  return {{":status", "200"},
          {"content-type", std::string(kGrpcContentType)},
          {"grpc-accept-encoding", "identity"}};
}

Http2Headers AppendStatus(const absl::Status& status, Http2Headers headers) {
  headers.emplace_back("grpc-status", std::to_string(status.raw_code()));
  if (status.ok()) return headers;
  headers.emplace_back("grpc-message",
                       EncodeGrpcStatusMessage(GetMessage(status).substr(
                           0, kMaxStatusMessageBytes)));
  std::vector<SegmentId> missing_ids = GetMissingSegmentIds(status);
  if (missing_ids.empty()) return headers;
  missing_ids.resize(std::min(missing_ids.size(), kMaxListedSegmentCount));
  headers.emplace_back("sivf-missing-segment-ids",
                       absl::StrJoin(missing_ids, ","));
  return headers;
}

// The names in the result refer to `response`. nghttp2 makes them lowercase.
Http2Headers MakeJsonResponseHeaders(const ApiResponse& response) {
  Http2Headers headers = {
      {":status", std::to_string(response.status_code)},
      {"content-type", std::string(response.content_type)},
      {"content-length", std::to_string(response.body.size())}};
  for (const absl::string_view line :
       absl::StrSplit(response.headers, "\r\n", absl::SkipEmpty())) {
    const size_t name_size = line.find(": ");
    headers.emplace_back(std::string_view(line.data(), name_size),
                         line.substr(name_size + 2));
  }
  return headers;
}

}  // namespace

GrpcSession::GrpcSession(const ApiKeys& keys,
                         std::function<absl::Status()> admit)
    : keys_(keys),
      admit_(std::move(admit)),
      http2_(Http2Session::Role::kServer, *this) {}

void GrpcSession::Receive(std::string_view bytes, MonotonicTime now) {
  receive_time_ = now;
  http2_.Receive(bytes);
}

std::vector<GrpcRequest> GrpcSession::TakeRequests(
    MonotonicTime now, const absl::Status& memory_status) {
  FinishExpiredCalls(now);
  std::vector<GrpcRequest> requests;
  while (!readable_stream_ids_.empty() && !IsSaturated()) {
    const Http2StreamId stream_id = readable_stream_ids_.front();
    readable_stream_ids_.pop_front();
    Call& call = calls_.at(stream_id);
    call.is_readable = false;
    absl::StatusOr<std::optional<std::string>> message = TakeMessage(call);
    if (!message.ok()) {
      FailInput(stream_id, call, message.status());
    } else if (message->has_value()) {
      absl::StatusOr<Caller> caller =
          call.method == nullptr ? Caller()
                                 : keys_.Authenticate(call.bearer_token);
      if (!caller.ok()) {
        FailInput(stream_id, call, caller.status());
        continue;
      }
      const size_t message_bytes = (*message)->size();
      requests.push_back({{stream_id, message_bytes},
                          call.method,
                          **std::move(message),
                          {now, *std::move(caller), call.method},
                          call.json_headers});
      ++call.pending_request_count;
      ++pending_request_count_;
      pending_request_bytes_ += message_bytes;
      MarkReadable(stream_id, call);
    } else if (!memory_status.ok() && call.buffered_bytes > 0 &&
               buffered_bytes_ > kMaxUnaccountedBytes) {
      RefuseIncompleteMessage(stream_id, call, memory_status);
    } else {
      http2_.ReleaseWindow(stream_id,
                           std::exchange(call.withheld_window_bytes, 0));
      FinishCallIfDrained(stream_id, call);
    }
  }
  return requests;
}

void GrpcSession::CompleteRequest(GrpcRequestHandle handle,
                                  GrpcResponse response) {
  --pending_request_count_;
  pending_request_bytes_ -= handle.message_bytes;
  Call* const call = FindCall(handle.stream_id);
  if (call == nullptr) return;
  --call->pending_request_count;
  if (!response.ok()) {
    return FailInput(handle.stream_id, *call, response.status());
  }
  StartResponse(handle.stream_id, *call);
  http2_.SendData(handle.stream_id, *std::move(response));
  FinishCallIfDrained(handle.stream_id, *call);
}

void GrpcSession::CompleteJsonRequest(GrpcRequestHandle handle,
                                      ApiResponse response) {
  --pending_request_count_;
  pending_request_bytes_ -= handle.message_bytes;
  if (FindCall(handle.stream_id) == nullptr) return;
  FinishJsonCall(handle.stream_id, std::move(response));
}

void GrpcSession::FinishExpiredCalls(MonotonicTime now) {
  if (now < next_deadline_) return;
  next_deadline_ = MonotonicTime::max();
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto& [stream_id, call] = *next++;
    if (now < call.deadline) {
      next_deadline_ = std::min(next_deadline_, call.deadline);
    } else {
      // The protocol suggests a reset, but grpcio reports that as CANCELLED if
      // it arrives before the client's own timer has fired.
      FinishCall(stream_id, absl::DeadlineExceededError(
                                "the call did not finish in grpc-timeout"));
    }
  }
}

size_t GrpcSession::GetInFlightBytes() const {
  return buffered_bytes_ + pending_request_bytes_;
}

bool GrpcSession::IsWaitingForClient() const {
  return http2_.GetUnsentBytes() > 0 || (buffered_bytes_ > 0 && !IsSaturated());
}

void GrpcSession::HandleHeader(Http2StreamId stream_id, std::string_view name,
                               std::string_view value) {
  // An invalid header block has no HandleHeadersEnd.
  if (headers_.stream_id != stream_id) headers_ = {.stream_id = stream_id};
  headers_.byte_count += name.size() + value.size() + kHeaderOverheadBytes;
  headers_.fields.AddField(name, value);
  if (name == "content-type") {
    headers_.has_grpc_content_type = value.starts_with(kGrpcContentType);
  } else if (name == "grpc-encoding") {
    headers_.encoding = value;
  } else if (name == "grpc-timeout") {
    headers_.timeout = value;
  }
}

void GrpcSession::HandleHeadersEnd(Http2StreamId stream_id) {
  const RequestHeaders headers = std::exchange(headers_, {});
  // Stream IDs ascend, so these would be a request's trailers.
  if (stream_id <= last_stream_id_) return;
  last_stream_id_ = stream_id;
  if (headers.fields.method != "POST" || !headers.has_grpc_content_type) {
    return StartJsonCall(stream_id, headers);
  }
  absl::StatusOr<Call> call = CreateCall(headers);
  if (!call.ok()) return FinishCall(stream_id, call.status());
  next_deadline_ = std::min(next_deadline_, call->deadline);
  // Some clients send no message until they have the response's headers.
  if (call->method->is_streaming) StartResponse(stream_id, *call);
  calls_.emplace(stream_id, *std::move(call));
}

void GrpcSession::HandleData(Http2StreamId stream_id, std::string_view bytes) {
  Call* const call = FindCall(stream_id);
  if (call == nullptr || !call->input_error.ok()) {
    return http2_.ReleaseWindow(stream_id, bytes.size());
  }
  size_t added_bytes = bytes.size();
  if (call->json_headers == nullptr) {
    const size_t previous_bytes = call->reader.GetBufferedBytes();
    call->reader.Append(bytes);
    added_bytes = call->reader.GetBufferedBytes() - previous_bytes;
  } else {
    call->next_message->append(bytes);
  }
  call->withheld_window_bytes += bytes.size();
  call->buffered_bytes += added_bytes;
  buffered_bytes_ += added_bytes;
  MarkReadable(stream_id, *call);
  if (call->json_headers == nullptr) return;
  // No public route has a body, so a client without a key occupies no memory.
  if (keyless_stream_ids_.contains(stream_id)) {
    return FinishCall(stream_id, call->json_headers->CheckKey(keys_));
  }
  if (call->next_message->size() > kMaxBodyBytes)
    FinishJsonCall(stream_id, MakeBodyLimitResponse());
}

void GrpcSession::HandleInputEnd(Http2StreamId stream_id) {
  Call* const call = FindCall(stream_id);
  if (call == nullptr) return;
  call->has_input_ended = true;
  MarkReadable(stream_id, *call);
}

void GrpcSession::HandleStreamClose(Http2StreamId stream_id) {
  keyless_stream_ids_.erase(stream_id);
  RemoveCall(stream_id);
}

absl::Status GrpcSession::CheckHeaderSize(const RequestHeaders& headers) {
  if (headers.byte_count > Http2Session::kMaxHeaderListBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the request metadata has %d bytes, expected at most %d",
        headers.byte_count, Http2Session::kMaxHeaderListBytes));
  }
  return absl::OkStatus();
}

void GrpcSession::StartJsonCall(Http2StreamId stream_id,
                                const RequestHeaders& headers) {
  absl::Status status = CheckHeaderSize(headers);
  bool is_keyless = !headers.fields.CheckKey(keys_).ok();
  if (!is_keyless && status.ok()) {
    status = admit_();
    // A refused probe would restart a busy node. It has a keyless request's
    // limits.
    if (!status.ok() && IsProbeTarget(headers.fields.target)) {
      status = absl::OkStatus();
      is_keyless = true;
    }
  }
  if (is_keyless) {
    if (keyless_stream_ids_.size() >= kMaxKeylessStreamCount) {
      return http2_.RefuseStream(stream_id);
    }
    keyless_stream_ids_.insert(stream_id);
  }
  Call& call = calls_[stream_id];
  call.json_headers = std::make_shared<JsonRequestHeaders>(headers.fields);
  call.next_message.emplace();
  if (!status.ok()) return FinishCall(stream_id, status);
  call.buffered_bytes = headers.fields.GetByteCount();
  buffered_bytes_ += call.buffered_bytes;
  MarkReadable(stream_id, call);
}

absl::StatusOr<GrpcSession::Call> GrpcSession::CreateCall(
    const RequestHeaders& headers) const {
  SIVF_RETURN_IF_ERROR(CheckHeaderSize(headers));
  Call call;
  SIVF_ASSIGN_OR_RETURN(call.method, FindGrpcMethod(headers.fields.target));
  const std::string_view token = ParseBearerToken(headers.fields.authorization);
  SIVF_RETURN_IF_ERROR(keys_.CheckAccess(token, call.method->permission));
  SIVF_RETURN_IF_ERROR(admit_());
  call.bearer_token = keys_.IsEmpty() ? "" : token;
  if (headers.encoding != "identity") {
    return absl::UnimplementedError(
        absl::StrFormat("grpc-encoding is %s, expected 'identity'",
                        QuoteText(headers.encoding)));
  }
  if (headers.timeout.has_value()) {
    SIVF_ASSIGN_OR_RETURN(const Duration timeout,
                          ParseGrpcTimeout(*headers.timeout));
    call.deadline = receive_time_ + timeout;
  }
  return call;
}

GrpcSession::Call* GrpcSession::FindCall(Http2StreamId stream_id) {
  const auto entry = calls_.find(stream_id);
  return entry == calls_.end() ? nullptr : &entry->second;
}

void GrpcSession::MarkReadable(Http2StreamId stream_id, Call& call) {
  if (std::exchange(call.is_readable, true)) return;
  readable_stream_ids_.push_back(stream_id);
}

void GrpcSession::StartResponse(Http2StreamId stream_id, Call& call) {
  if (std::exchange(call.has_response_started, true)) return;
  http2_.StartResponse(stream_id, MakeResponseHeaders());
}

bool GrpcSession::IsSaturated() const {
  return pending_request_count_ >= kMaxPendingRequestCount ||
         pending_request_bytes_ >= kMaxPendingRequestBytes ||
         http2_.GetUnsentBytes() >= kMaxUnsentBytes;
}

void GrpcSession::CountBufferedBytes(Call& call) {
  const size_t remaining_bytes = call.reader.GetBufferedBytes();
  buffered_bytes_ -=
      std::exchange(call.buffered_bytes, remaining_bytes) - remaining_bytes;
}

absl::StatusOr<std::optional<std::string>> GrpcSession::TakeMessage(
    Call& call) {
  if (call.json_headers != nullptr) return TakeJsonBody(call);
  if (!call.next_message.has_value()) {
    SIVF_ASSIGN_OR_RETURN(call.next_message,
                          call.reader.TakeMessage(kMaxBodyBytes));
  }
  const size_t remaining_bytes = call.reader.GetBufferedBytes();
  const bool is_unary = !call.method->is_streaming;
  if (!call.next_message.has_value()) {
    const bool expects_message =
        remaining_bytes > 0 || (is_unary && call.pending_request_count == 0);
    if (!call.has_input_ended || !expects_message) return std::nullopt;
    return absl::InvalidArgumentError(
        "the call ends without a complete message");
  }
  if (is_unary && remaining_bytes > 0) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s has several request messages, expected one", call.method->name));
  }
  if (is_unary && !call.has_input_ended) return std::nullopt;
  CountBufferedBytes(call);
  return std::exchange(call.next_message, std::nullopt);
}

std::optional<std::string> GrpcSession::TakeJsonBody(Call& call) {
  if (!call.has_input_ended) return std::nullopt;
  buffered_bytes_ -= std::exchange(call.buffered_bytes, 0);
  return std::exchange(call.next_message, std::nullopt);
}

void GrpcSession::RefuseIncompleteMessage(Http2StreamId stream_id, Call& call,
                                          const absl::Status& error) {
  if (call.method == nullptr || !call.method->is_streaming) {
    return FinishCall(stream_id, error);
  }
  const std::string_view prefix = call.reader.PeekMessage();
  if (prefix.size() >= kMaxRequestIdBytes) {
    std::optional<std::string> refusal = EncodeStreamRefusal(prefix, error);
    if (!refusal.has_value()) return FailInput(stream_id, call, error);
    http2_.SendData(stream_id, *std::move(refusal));
    call.reader.DiscardMessage();
    CountBufferedBytes(call);
  }
  http2_.ReleaseWindow(stream_id, std::exchange(call.withheld_window_bytes, 0));
}

// The status of a stream must not stand for a write that it has started.
void GrpcSession::FailInput(Http2StreamId stream_id, Call& call,
                            const absl::Status& error) {
  call.input_error.Update(error);
  // An assignment would keep the buffer's allocation.
  std::ignore = std::exchange(call.reader, {});
  call.next_message.reset();
  CountBufferedBytes(call);
  http2_.ReleaseWindow(stream_id, std::exchange(call.withheld_window_bytes, 0));
  FinishCallIfDrained(stream_id, call);
}

void GrpcSession::FinishCallIfDrained(Http2StreamId stream_id,
                                      const Call& call) {
  if ((call.has_input_ended || !call.input_error.ok()) &&
      call.buffered_bytes == 0 && call.pending_request_count == 0) {
    FinishCall(stream_id, call.input_error);
  }
}

void GrpcSession::FinishCall(Http2StreamId stream_id,
                             const absl::Status& status) {
  const Call* const call = FindCall(stream_id);
  if (call != nullptr && call->json_headers != nullptr) {
    return FinishJsonCall(stream_id, MakeErrorResponse(status));
  }
  if (call != nullptr && call->has_response_started) {
    http2_.SendTrailers(stream_id, AppendStatus(status, {}));
  } else {
    http2_.SendEmptyResponse(stream_id,
                             AppendStatus(status, MakeResponseHeaders()));
  }
  RemoveCall(stream_id);
}

void GrpcSession::FinishJsonCall(Http2StreamId stream_id,
                                 ApiResponse response) {
  const Http2Headers headers = MakeJsonResponseHeaders(response);
  if (calls_.at(stream_id).json_headers->method == "HEAD") {
    http2_.SendEmptyResponse(stream_id, headers);
  } else {
    http2_.StartResponse(stream_id, headers);
    http2_.SendData(stream_id, std::move(response.body));
    http2_.SendTrailers(stream_id, {});
  }
  RemoveCall(stream_id);
}

void GrpcSession::RemoveCall(Http2StreamId stream_id) {
  const auto entry = calls_.extract(stream_id);
  if (entry.empty()) return;
  const Call& call = entry.mapped();
  buffered_bytes_ -= call.buffered_bytes;
  http2_.ReleaseWindow(stream_id, call.withheld_window_bytes);
  if (call.is_readable) std::erase(readable_stream_ids_, stream_id);
}

}  // namespace sivf
