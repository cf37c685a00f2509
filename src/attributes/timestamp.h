// The text form of the attribute type `timestamp`.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace sivf {

// Of a result of FormatTimestamp.
inline constexpr size_t kMaxTimestampBytes = 27;

// Returns the microseconds since 1970-01-01T00:00:00Z, rounded down. Returns
// nothing unless `text` is RFC 3339, which requires an offset, and its year in
// UTC is 1 to 9999. A space may replace the T.
std::optional<int64_t> ParseTimestamp(std::string_view text);

// Returns RFC 3339 in UTC, with six fractional digits unless they are all zero.
std::string FormatTimestamp(int64_t unix_microseconds);

}  // namespace sivf
