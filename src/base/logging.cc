#include "base/logging.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <memory>
#include <string>

#include "absl/strings/ascii.h"

namespace sivf {
namespace {

spdlog::logger& GetLogger() {
  // Never destroyed, because threads may log while the process exits.
  static auto* const logger = [] {
    auto* created = new spdlog::logger(
        "sivf", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%e %L %v",
                         spdlog::pattern_time_type::utc);
    return created;
  }();
  return *logger;
}

spdlog::level::level_enum ConvertSeverity(Severity severity) {
  switch (severity) {
    case Severity::kInfo:
      return spdlog::level::info;
    case Severity::kWarning:
      return spdlog::level::warn;
    case Severity::kError:
      return spdlog::level::err;
    case Severity::kFatal:
      break;
  }
  return spdlog::level::critical;
}

}  // namespace

void SetMinimumSeverity(Severity severity) {
  GetLogger().set_level(ConvertSeverity(severity));
}

void WriteLogLine(Severity severity, std::string_view message) {
  if (!GetLogger().should_log(ConvertSeverity(severity))) return;
  std::string line;
  for (const char character : message) {
    if (absl::ascii_iscntrl(character)) {
      absl::StrAppendFormat(&line, "\\x%02x", character);
    } else {
      line.push_back(character);
    }
  }
  GetLogger().log(ConvertSeverity(severity), "{}", line);
}

}  // namespace sivf
