#include "base/crc32c.h"

#include <gtest/gtest.h>

#include <string>

namespace sivf {
namespace {

TEST(Crc32cTest, MatchesTheStandardCheckValues) {
  EXPECT_EQ(ComputeCrc32c(""), 0);
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeCrc32c(std::string(32, '\0')), 0x8a9136aa);
  EXPECT_EQ(ComputeCrc32c(std::string(32, '\xff')), 0x62a8ab43);
}

TEST(Crc32cTest, ContinuesFromEverySplitOffset) {
  const std::string_view bytes = "a text of more than three 64-bit words";
  for (size_t offset = 0; offset <= bytes.size(); ++offset) {
    EXPECT_EQ(ComputeCrc32c(bytes.substr(offset),
                            ComputeCrc32c(bytes.substr(0, offset))),
              ComputeCrc32c(bytes));
  }
}

}  // namespace
}  // namespace sivf
