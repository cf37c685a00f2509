#include "attributes/timestamp.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/time/time.h"

namespace sivf {
namespace {

constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int64_t kMaxYear = 9999;

// Removes a prefix that matches `pattern`, in which 0 stands for any digit.
bool ConsumePattern(std::string_view pattern, std::string_view& text) {
  const auto matches = [](char expected, char actual) {
    return expected == '0' ? absl::ascii_isdigit(actual) : actual == expected;
  };
  if (!std::ranges::equal(pattern, text.substr(0, pattern.size()), matches)) {
    return false;
  }
  text.remove_prefix(pattern.size());
  return true;
}

// absl::ParseTime also accepts forms such as 26-1-2, as a date of the year 26.
bool HasRfc3339Syntax(std::string_view text) {
  if (!ConsumePattern("0000-00-00T00:00:00", text)) return false;
  if (ConsumePattern(".0", text)) {
    text.remove_prefix(
        std::min(text.find_first_not_of("0123456789"), text.size()));
  }
  return (ConsumePattern("Z", text) || ConsumePattern("+00:00", text) ||
          ConsumePattern("-00:00", text)) &&
         text.empty();
}

}  // namespace

std::optional<int64_t> ParseTimestamp(std::string_view text) {
  std::string normalized = absl::AsciiStrToUpper({text.data(), text.size()});
  std::ranges::replace(normalized, ' ', 'T');
  absl::Time time;
  if (!HasRfc3339Syntax(normalized) ||
      !absl::ParseTime(absl::RFC3339_full, normalized, &time, nullptr)) {
    return std::nullopt;
  }
  const int64_t year = absl::ToCivilYear(time, absl::UTCTimeZone()).year();
  if (year < 1 || year > kMaxYear) return std::nullopt;
  return absl::ToUnixMicros(time);
}

std::string FormatTimestamp(int64_t unix_microseconds) {
  return absl::FormatTime(unix_microseconds % kMicrosecondsPerSecond == 0
                              ? "%E4Y-%m-%dT%H:%M:%SZ"
                              : "%E4Y-%m-%dT%H:%M:%E6SZ",
                          absl::FromUnixMicros(unix_microseconds),
                          absl::UTCTimeZone());
}

}  // namespace sivf
