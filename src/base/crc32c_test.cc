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

TEST(Crc32cTest, LongInputsMatchTheBytewiseChecksum) {
  std::string bytes;
  uint32_t expected = 7;
  for (const size_t size :
       {239, 240, 241, 1535, 1536, 1544, 12'287, 12'288, 16'385, 100'003}) {
    while (bytes.size() < size) {
      bytes += static_cast<char>(bytes.size() % 251);
      expected = ComputeCrc32c({&bytes.back(), 1}, expected);
    }
    EXPECT_EQ(ComputeCrc32c(bytes, 7), expected) << "size=" << size;
  }
}

}  // namespace
}  // namespace sivf
