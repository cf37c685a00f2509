// Error construction and propagation.

#pragma once

#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "absl/strings/str_format.h"

namespace sivf {

// Returns `status` with its message prefixed by "`context`: ". Preserves the
// code and payloads; returns OK unchanged.
absl::Status AddContext(const absl::Status& status, std::string_view context);

// Returns the message of `status` as a standard string view.
inline std::string_view GetMessage(const absl::Status& status) {
  return {status.message().data(), status.message().size()};
}

// Logs the violated invariant and aborts the process.
[[noreturn]] void AbortOnViolation(const char* file, int line,
                                   const char* condition);

}  // namespace sivf

// Aborts in every build type unless `condition` holds. For internal invariants
// only: invalid input returns a status.
#define SIVF_CHECK(condition)         \
  (__builtin_expect(!!(condition), 1) \
       ? void()                       \
       : ::sivf::AbortOnViolation(__FILE__, __LINE__, #condition))

#define SIVF_RETURN_IF_ERROR(...) SIVF_PROPAGATE_(return, __VA_ARGS__)
#define SIVF_ASSIGN_OR_RETURN(target, ...) \
  SIVF_ASSIGN_(return, SIVF_UNIQUE_NAME_(__LINE__), target, __VA_ARGS__)

// The same for coroutines.
#define SIVF_CO_RETURN_IF_ERROR(...) SIVF_PROPAGATE_(co_return, __VA_ARGS__)
#define SIVF_CO_ASSIGN_OR_RETURN(target, ...) \
  SIVF_ASSIGN_(co_return, SIVF_UNIQUE_NAME_(__LINE__), target, __VA_ARGS__)

// NOLINTBEGIN(bugprone-macro-parentheses)
#define SIVF_JOIN_(prefix, suffix) prefix##suffix
#define SIVF_UNIQUE_NAME_(line) SIVF_JOIN_(sivf_result_, line)
#define SIVF_PROPAGATE_(keyword, ...)                                  \
  do {                                                                 \
    if (absl::Status sivf_status = (__VA_ARGS__); !sivf_status.ok()) { \
      keyword sivf_status;                                             \
    }                                                                  \
  } while (false)
#define SIVF_ASSIGN_(keyword, result, target, ...)      \
  auto result = (__VA_ARGS__);                          \
  if (!result.ok()) keyword std::move(result).status(); \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)
