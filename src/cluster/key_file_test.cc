#include "cluster/key_file.h"

#include "base/test_support.h"

namespace sivf {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::IsEmpty;

auto ParseFile(std::string_view text) {
  return ParseApiKeys(text, KeyLayout::kOnePerLine);
}

TEST(ParseApiKeysTest, OmitsCommentsMarksAndWhiteSpace) {
  for (const std::string end : {"\n", "\r\n", "\r"}) {
    EXPECT_THAT(ParseFile("\xEF\xBB\xBF#retired" + end + " \tfirst\t# für old" +
                          end + end + "  # retired" + end + "se#cond")
                    .value(),
                ElementsAre("first", "se#cond"));
  }
  EXPECT_THAT(ParseFile("#retired\n").value(), IsEmpty());
}

TEST(ParseApiKeysTest, RefusesOtherTextAndNamesItsLine) {
  for (const char* line :
       {"key alice@example.com", ";retired", "//retired", "\xFF\xFEk"}) {
    EXPECT_THAT(ParseFile(std::string("key\r\n") + line),
                IsError(StatusCode::kInvalidArgument, "line 2"));
  }
}

TEST(ParseApiKeysTest, VariableHasSeveralKeysPerLine) {
  EXPECT_THAT(ParseApiKeys("a b #c d\ne", KeyLayout::kSeveralPerLine).value(),
              ElementsAre("a", "b", "e"));
}

}  // namespace
}  // namespace sivf
