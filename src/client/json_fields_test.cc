#include "client/json_fields.h"

#include <absl/strings/str_format.h>
#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

namespace sivf {
namespace {

TEST(ResponseBodyTest, FractionsSurviveParsingAndSerialization) {
  for (int i = 1; i < 1000; ++i) {
    const double expected = i / 1001.0;
    const auto body =
        ParseResponseBody(absl::StrFormat(R"({"value": %.17g})", expected));
    ASSERT_TRUE(body.ok());
    ASSERT_EQ(GetNumberField(*body, "value"), expected);
    ASSERT_EQ(ParseResponseBody(boost::json::serialize(*body)).value(), *body);
  }
}

TEST(ResponseBodyTest, ParsesEveryType) {
  const std::string text =
      R"({"a\nb": ["x\u00e9y", -3, 18446744073709551615, 0.5, true, null, {}]} )";
  EXPECT_EQ(ParseResponseBody(text).value(), boost::json::parse(text));
}

TEST(ResponseBodyTest, RefusesAnythingButOneObject) {
  for (const char* text : {"", "[]", "1.5", R"({"a": 1)", "{} {}", "{}x"}) {
    EXPECT_TRUE(absl::IsInternal(ParseResponseBody(text).status())) << text;
  }
}

}  // namespace
}  // namespace sivf
