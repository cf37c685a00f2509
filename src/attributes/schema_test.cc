#include "attributes/schema.h"

#include <cfloat>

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

TEST(SchemaTest, RoundsToFloat32AndRefusesOverflow) {
  const AttributeSchema schema = MakeSchema({{"price", "float32"}});
  for (const auto& [value, expected] :
       std::vector<std::pair<AttributeValue, double>>{
           {4.1, 4.1F},
           {16'777'217, 0x1p24},
           {-1e-60, 0},
           {3.4028235e38, FLT_MAX}}) {
    EXPECT_EQ(ConvertToKey(schema[0], value).value(),
              EncodeAttributeKey(expected));
  }
  for (const AttributeValue& value :
       std::vector<AttributeValue>{3.5e38, -1e300, "4.1", true}) {
    EXPECT_THAT(ConvertToKey(schema[0], value),
                IsError(kInvalid, "has the type float32"));
  }
}

TEST(SchemaTest, OrdersTimestampsAsInstantsAndRequiresAnOffset) {
  const AttributeSchema schema = MakeSchema({{"time", "timestamp"}});
  std::string previous_key;
  for (const char* text : {"1969-12-31T23:59:59Z", "2026-06-01T13:00:00+02:00",
                           "2026-06-01T12:00:00Z", "2026-06-01T12:00:00.5Z",
                           "2026-06-01T09:00:00-04:00"}) {
    const std::string key = ConvertToKey(schema[0], text).value();
    EXPECT_LT(std::exchange(previous_key, key), key) << text;
  }
  for (const AttributeValue& value :
       std::vector<AttributeValue>{"2026-06-01T12:00:00", 1'780'315'200}) {
    EXPECT_THAT(ConvertToKey(schema[0], value),
                IsError(kInvalid, "RFC 3339 with an offset"));
  }
}

TEST(SchemaTest, CountsATimestampAsItsLongestStoredText) {
  const AttributeSchema schema = MakeSchema({{"a", "keyword"},
                                             {"b", "keyword"},
                                             {"c", "keyword"},
                                             {"d", "keyword"},
                                             {"t", "timestamp"}});
  const auto normalize = [&](size_t last_keyword_bytes) {
    const std::string keyword(kMaxKeywordBytes, 'x');
    std::string record =
        MakeRecord({{"a", keyword},
                    {"b", keyword},
                    {"c", keyword},
                    {"d", keyword.substr(0, last_keyword_bytes)},
                    {"t", "2026-06-01T12:00:00.5Z"}});
    return NormalizeAttributeRecord(schema, record);
  };
  ASSERT_OK(normalize(972));
  EXPECT_THAT(normalize(973), IsError(kInvalid, "4096 bytes"));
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
