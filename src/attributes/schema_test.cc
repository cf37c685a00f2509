#include "attributes/schema.h"

#include "attributes/test_support.h"
#include "base/test_support.h"

namespace sivf {
namespace {

constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

absl::StatusOr<std::string> Normalize(std::string record) {
  SIVF_RETURN_IF_ERROR(NormalizeAttributeRecord(
      MakeSchema({{"price", "float"}, {"stock", "integer"}}), record));
  return record;
}

TEST(SchemaTest, OrdersFieldsAndRefusesInvalidDeclarations) {
  AttributeSchema schema;
  for (size_t i = kMaxAttributeCount; i-- > 0;) {
    ASSERT_OK(DeclareAttribute(std::to_string(i), "bool", schema));
  }
  EXPECT_TRUE(std::ranges::is_sorted(schema, {}, &proto::AttributeField::name));
  EXPECT_THAT(DeclareAttribute("7", "bool", schema),
              IsError(kInvalid, "twice"));
  EXPECT_THAT(DeclareAttribute("a", "text", schema), IsError(kInvalid, "text"));
  EXPECT_THAT(DeclareAttribute("a", "bool", schema),
              IsError(kInvalid, "limit of 64"));
}

TEST(SchemaTest, ConvertsNumbersAndOrdersByName) {
  EXPECT_EQ(Normalize(MakeRecord({{"stock", MakeExactNumber(3.0)}}) +
                      MakeRecord({{"price", 2}}))
                .value(),
            MakeRecord({{"price", 2.0}, {"stock", 3}}));
}

TEST(SchemaTest, RefusesValuesThatTheTypeCannotHold) {
  for (const AttributeValue& value : std::vector<AttributeValue>{
           MakeExactNumber(2.5), MakeExactNumber(0x1p53), 3.0, "3", true}) {
    EXPECT_THAT(Normalize(MakeRecord({{"stock", value}})),
                IsError(kInvalid, "but 'stock' has the type integer"));
  }
  EXPECT_THAT(Normalize(MakeRecord({{"color", 1}})),
              IsError(kInvalid, ".color is not a declared attribute"));
  EXPECT_THAT(
      Normalize(MakeRecord({{"stock", 1}}) + MakeRecord({{"stock", 1}})),
      IsError(kInvalid, ".stock is given twice"));
}

TEST(SchemaTest, LimitsTheSizeOfARecord) {
  const std::string keyword(kMaxKeywordBytes, 'x');
  std::string record =
      MakeRecord({{"a", keyword}, {"b", keyword}, {"c", keyword}});
  EXPECT_THAT(AppendAttributeValue("d", keyword, record),
              IsError(kInvalid, "4096 bytes"));
}

}  // namespace
}  // namespace sivf
