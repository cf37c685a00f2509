#include "attributes/columns.h"

#include "attributes/test_support.h"
#include "base/test_support.h"

namespace sivf {
namespace {

TEST(AttributeColumnsTest, SerializesRowsWithoutAttributesToNothing) {
  EXPECT_EQ(AttributeColumns::Serialize(std::vector<std::string_view>(3)), "");
}

TEST(AttributeColumnsTest, RefusesTruncatedColumnAndUnknownCode) {
  const std::string record = MakeRecord({{"brand", "acme"}});
  std::string bytes =
      AttributeColumns::Serialize(std::vector<std::string_view>{record, ""});
  ASSERT_OK(AttributeColumns::Parse(bytes, 2));
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_TRUE(absl::IsDataLoss(
        AttributeColumns::Parse(bytes.substr(0, size), 2).status()));
  }
  bytes.back() = 1;
  EXPECT_TRUE(absl::IsDataLoss(AttributeColumns::Parse(bytes, 2).status()));
}

}  // namespace
}  // namespace sivf
