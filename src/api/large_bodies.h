// Schedules the decoding and encoding of large bodies, for JSON and gRPC.

#pragma once

#include <cstddef>
#include <optional>

#include "absl/functional/any_invocable.h"
#include "api/http/http_connection.h"

namespace sivf {

inline Executor& GetLargeBodyExecutor(const HttpServerContext& context,
                                      bool is_search) {
  return is_search ? *context.large_search_executor
                   : *context.large_body_executor;
}

// Calls exactly one of two functions. `encode` runs on a thread for large
// bodies, with a reservation of `refusable_bytes` that it holds until its
// connection counts the response. `refuse` runs on the event loop if that
// memory is unavailable, or if `encode` has not started by `search_deadline`.
// Call this on the event loop.
void ScheduleLargeEncoding(
    const HttpServerContext& context, size_t refusable_bytes,
    std::optional<MonotonicTime> search_deadline,
    absl::AnyInvocable<void(MemoryBudget::Reservation)> encode,
    absl::AnyInvocable<void(const absl::Status&)> refuse);

}  // namespace sivf
