// Maps gRPC request messages to calls of Service. Performs no I/O. A request
// passes the same three steps as in routes.h.

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/any_invocable.h"
#include "api/access_control.h"
#include "service/service.h"

namespace sivf {

// A method's HTTP/2 path is this prefix and its name.
inline constexpr std::string_view kGrpcPathPrefix = "/sivf.v1.VectorSearch/";

// A response message with its length prefix, or the error that ends the call.
using GrpcResponse = absl::StatusOr<std::string>;

// The result of a request, not yet encoded.
struct GrpcReply {
  // Call it once, on any thread, with the time since the request's arrival.
  absl::AnyInvocable<GrpcResponse(Duration)> encode;
  // Whether encoding takes long enough to delay other requests.
  bool is_large = false;
  size_t refusable_bytes = 0;  // See EstimateRefusableBytes.
  // Replaces `encode`. Set only if `is_large`.
  absl::AnyInvocable<GrpcResponse(const absl::Status&)> encode_refusal;
  std::optional<MonotonicTime> search_deadline;  // Absent for other calls.
};

using GrpcReplyCallback = absl::AnyInvocable<void(GrpcReply)>;

// Call it once, on the loop's thread. It calls the callback once, also there.
using GrpcServiceCall =
    absl::AnyInvocable<void(EventLoop&, Service&, GrpcReplyCallback)>;

struct GrpcMethod;

// What a request message does not state itself.
struct GrpcContext {
  MonotonicTime arrival_time;
  Caller caller;
  const GrpcMethod* method = nullptr;
};

struct GrpcMethod {
  std::string_view name;
  Permission permission;
  // Decodes one request message, which it does not retain. The call for an
  // invalid one replies with the error and does not use the service.
  GrpcServiceCall (*bind)(std::string_view message, const GrpcContext& context);
  bool is_streaming = false;
};

// Returns the method with the HTTP/2 path `path`, or Unimplemented.
absl::StatusOr<const GrpcMethod*> FindGrpcMethod(std::string_view path);

// Returns whether a request `message` of `method` is a search, in constant
// time.
bool IsSearchMessage(const GrpcMethod& method, std::string_view message);

// Returns the response with `error` to a StreamRequest of which `prefix` has
// arrived, or nothing if that does not begin with the request's ID.
std::optional<std::string> EncodeStreamRefusal(std::string_view prefix,
                                               const absl::Status& error);

}  // namespace sivf
