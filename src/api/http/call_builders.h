// Builds a ServiceCall from a call of Service and an encoder of its result.

#pragma once

#include <string>
#include <type_traits>
#include <utility>

#include "api/http/routes.h"
#include "api/result_size.h"

namespace sivf {

template <typename T, typename Encode>
Reply MakeReply(absl::StatusOr<T> result, Encode encode) {
  const bool is_large = IsLargeResult(result);
  const size_t refusable_bytes = is_large ? EstimateRefusableBytes(result) : 0;
  return {
      [result = std::move(result),
       encode](Duration server_time) -> ApiResponse {
        if (!result.ok()) return MakeErrorResponse(result.status());
        if constexpr (std::is_invocable_v<Encode, T, Duration>) {
          return {.body = encode(*result, server_time)};
        } else if constexpr (std::is_invocable_r_v<ApiResponse, Encode, T>) {
          return encode(*result);
        } else {
          return {.body = encode(*result)};
        }
      },
      is_large, refusable_bytes};
}

// `invoke` takes the Service and returns a Service::Result<T>. `encode` takes
// the T, optionally with the server time, and returns the response body,
// or the whole response if that is not JSON.
template <typename Invoke, typename Encode>
ServiceCall MakeCall(Invoke invoke, Encode encode) {
  return [invoke = std::move(invoke), encode](EventLoop& loop, Service& service,
                                              ReplyCallback callback) mutable {
    Spawn(loop, invoke(service),
          [encode, callback = std::move(callback)](auto result) mutable {
            callback(MakeReply(std::move(result), encode));
          });
  };
}

template <typename T>
Task<T> MakeReadyTask(T value) {
  co_return value;
}

// Yields the response body `body` if `task` succeeds.
inline Service::Result<std::string> YieldOnSuccess(Task<absl::Status> task,
                                                   std::string body) {
  SIVF_CO_RETURN_IF_ERROR(co_await task);
  co_return body;
}

// For an `invoke` that returns a Task<absl::Status>.
template <typename Invoke>
ServiceCall MakeStatusCall(Invoke invoke, std::string body = "{}") {
  return MakeCall(
      [invoke = std::move(invoke), body](Service& service) mutable {
        return YieldOnSuccess(invoke(service), std::move(body));
      },
      [](const std::string& encoded) { return encoded; });
}

}  // namespace sivf
