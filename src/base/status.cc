#include "base/status.h"

#include <cstdlib>

#include "absl/strings/cord.h"
#include "base/logging.h"

namespace sivf {

absl::Status AddContext(const absl::Status& status, std::string_view context) {
  if (status.ok()) return status;
  absl::Status result(status.code(),
                      absl::StrFormat("%s: %s", context, status.message()));
  status.ForEachPayload([&](absl::string_view url, const absl::Cord& payload) {
    result.SetPayload(url, payload);
  });
  return result;
}

void AbortOnViolation(const char* file, int line, const char* condition) {
  WriteLogLine(
      Severity::kFatal,
      absl::StrFormat("%s:%d: invariant violated: %s", file, line, condition));
  std::abort();
}

}  // namespace sivf
