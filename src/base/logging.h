// Diagnostic messages on standard error. Thread-safe.

#pragma once

#include <cstdint>
#include <string_view>

#include "absl/strings/str_format.h"

namespace sivf {

enum class Severity : uint8_t {
  kInfo,
  kWarning,
  kError,
  kFatal,  // The process aborts.
};

// Discards messages below `severity`. The default is kInfo.
void SetMinimumSeverity(Severity severity);

// Writes one line. Escapes control characters in `message`.
void WriteLogLine(Severity severity, std::string_view message);

template <typename... Args>
void LogInfo(const absl::FormatSpec<Args...>& format, const Args&... args) {
  WriteLogLine(Severity::kInfo, absl::StrFormat(format, args...));
}

template <typename... Args>
void LogWarning(const absl::FormatSpec<Args...>& format, const Args&... args) {
  WriteLogLine(Severity::kWarning, absl::StrFormat(format, args...));
}

template <typename... Args>
void LogError(const absl::FormatSpec<Args...>& format, const Args&... args) {
  WriteLogLine(Severity::kError, absl::StrFormat(format, args...));
}

}  // namespace sivf
