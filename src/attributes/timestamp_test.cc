#include "attributes/timestamp.h"

#include <utility>
#include <vector>

#include "base/test_support.h"

namespace sivf {
namespace {

TEST(TimestampTest, NormalizesToUtcAndRoundsDownToMicroseconds) {
  EXPECT_EQ(ParseTimestamp("1970-01-01T01:00:01.5+01:00"), 1'500'000);
  for (const auto& [text, expected] :
       std::vector<std::pair<std::string, std::string>>{
           {"2026-06-01T13:00:00+02:00", "2026-06-01T11:00:00Z"},
           {"2026-06-01 23:30:00.25-04:30", "2026-06-02T04:00:00.250000Z"},
           {"2024-02-29t00:00:00.000000999z", "2024-02-29T00:00:00Z"},
           {"1969-12-31T23:59:59.9999999Z", "1969-12-31T23:59:59.999999Z"},
           {"2016-12-31T23:59:60Z", "2017-01-01T00:00:00Z"},
           {"0001-01-01T00:00:00-00:00", "0001-01-01T00:00:00Z"},
           {"9999-12-31T23:59:59.999999Z", "9999-12-31T23:59:59.999999Z"}}) {
    const std::optional<int64_t> instant = ParseTimestamp(text);
    EXPECT_EQ(FormatTimestamp(instant.value_or(0)), expected) << text;
    EXPECT_EQ(ParseTimestamp(expected), instant) << text;
  }
}

TEST(TimestampTest, RefusesTextThatIsNotAnInstantInRange) {
  for (const char* text :
       {"", "2026-06-01", "2026-06-01T12:00:00", "2026-06-01T12:00Z",
        "26-06-01T12:00:00Z", "2026-6-1T12:00:00Z", "2026-02-29T12:00:00Z",
        "2026-06-01T24:00:00Z", "2026-06-01T12:00:00.Z",
        "2026-06-01T12:00:00+02", "2026-06-01T12:00:00+24:00",
        "2026-06-01T12:00:00 02:00", "2026-06-01T12:00:00Z ", "infinite-future",
        "0001-01-01T00:00:00+00:01", "9999-12-31T23:59:59-00:01"}) {
    EXPECT_EQ(ParseTimestamp(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace sivf
