#include "api/http/attribute_decoding.h"

#include "attributes/test_support.h"
#include "base/test_support.h"

namespace sivf {
namespace {

// Returns the stored record of the JSON number `text` as the attribute x.
absl::StatusOr<std::string> StoreNumber(std::string_view text,
                                        const std::string& type_name) {
  SIVF_ASSIGN_OR_RETURN(
      std::vector<std::string> records,
      DecodeAttributeArray(absl::StrFormat(R"([{"x": %s}])", text), 1));
  SIVF_RETURN_IF_ERROR(
      NormalizeAttributeRecord(MakeSchema({{"x", type_name}}), records[0]));
  return records[0];
}

TEST(AttributeDecodingTest, IntegerAcceptsEveryNotationOfAWholeNumber) {
  for (const auto& [text, expected] : std::map<std::string, int64_t>{
           {"3.0", 3},
           {"-0.0", 0},
           {"0e-400", 0},
           {"-1.25E+2", -125},
           {"1200e-2", 12},
           {"0.05e2", 5},
           {"9007199254740991.0", (1LL << 53) - 1}}) {
    EXPECT_EQ(StoreNumber(text, "integer").value_or(""),
              MakeRecord({{"x", expected}}))
        << text;
    EXPECT_EQ(StoreNumber(text, "float").value_or(""),
              MakeRecord({{"x", static_cast<double>(expected)}}))
        << text;
  }
}

TEST(AttributeDecodingTest, OnlyFloatAcceptsANumberThatRoundsToAnInteger) {
  for (const char* text :
       {"4503599627370497.5", "1700000000000000.1", "1e-400", "1e-99999",
        "300000000000000001e-17", "9007199254740993.0"}) {
    EXPECT_THAT(StoreNumber(text, "integer"),
                IsError(absl::StatusCode::kInvalidArgument, "type integer"))
        << text;
    EXPECT_EQ(StoreNumber(text, "float").value_or(""),
              MakeRecord({{"x", std::strtod(text, nullptr)}}))
        << text;
  }
}

}  // namespace
}  // namespace sivf
