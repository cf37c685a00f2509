#include "api/http/request_decoding.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "absl/strings/ascii.h"
#include "base/test_support.h"

namespace sivf {
namespace {

using testing::ElementsAre;

constexpr auto kInvalid = absl::StatusCode::kInvalidArgument;

absl::StatusOr<SearchRequest> DecodeSearch(std::string_view body) {
  return DecodeSearchRequest(body, /*is_batch=*/false);
}

// Trailing whitespace selects the parser's fast path for numbers.
uint32_t DecodeComponentBits(std::string_view number, size_t padding = 0) {
  const auto request = DecodeSearch(absl::StrFormat(
      R"({"vector":[%s]}%s)", number, std::string(padding, ' ')));
  SIVF_CHECK(request.ok());
  return std::bit_cast<uint32_t>(request->queries.values.at(0));
}

std::string RepeatElement(std::string_view element, size_t count) {
  std::string array = "[";
  for (size_t i = 0; i < count; ++i) array.append(element).append(",");
  array.back() = ']';
  return array;
}

TEST(RequestDecodingTest, SearchHasDefaults) {
  ASSERT_OK_AND_ASSIGN(const auto request,
                       DecodeSearch(R"({"vector":[1,-2.5]})"));
  EXPECT_THAT(request.queries.values, ElementsAre(1, -2.5));
  EXPECT_THAT(request.queries.sizes, ElementsAre(2));
  EXPECT_EQ(request.options, SearchOptions());
}

TEST(RequestDecodingTest, SearchAcceptsEveryOption) {
  ASSERT_OK_AND_ASSIGN(const auto request, DecodeSearch("\xEF\xBB\xBF"
                                                        R"(
      {"\u006b": 50, "nprobe": 99999999999, "timeout_ms": 60000,
       "allow_partial": true, "routing": "per_segment", "precision": "exact",
       "include_attributes": false, "vector": [1]} )"));
  const SearchOptions expected = {50, kMaxListCount, 60s, true, true, true};
  EXPECT_EQ(request.options, expected);
}

TEST(RequestDecodingTest, BatchMixesArraysAndEscapedBase64) {
  ASSERT_OK_AND_ASSIGN(
      const auto request,
      DecodeSearchRequest(R"({"vectors": [[2, 3], "AACAPw==", "\/\/9\/fw=="]})",
                          /*is_batch=*/true));
  EXPECT_THAT(request.queries.values,
              ElementsAre(2, 3, 1, std::numeric_limits<float>::max()));
  EXPECT_THAT(request.queries.sizes, ElementsAre(2, 1, 1));
}

TEST(RequestDecodingTest, RoundsOnceToNearestFloat32) {
  // The midpoint of 1 and its successor, and the numbers just beside it.
  EXPECT_EQ(DecodeComponentBits("1.000000059604644775390625"), 0x3F800000);
  EXPECT_EQ(DecodeComponentBits("1.0000000596046447753906251"), 0x3F800001);
  // Rounding this to float64 first gives 0x15AE43FE.
  EXPECT_EQ(DecodeComponentBits("7.038531e-26"), 0x15AE43FD);
  EXPECT_EQ(DecodeComponentBits("3.4028235e38"), 0x7F7FFFFF);
  EXPECT_EQ(DecodeComponentBits("1e-45"), 1);
  EXPECT_EQ(DecodeComponentBits("-1e-400"), 0x80000000);
  EXPECT_EQ(DecodeComponentBits("-0"), 0x80000000);
  EXPECT_EQ(DecodeComponentBits("36893488147419103232"), 0x60000000);
}

RC_GTEST_PROP(RequestDecodingTest, PreservesEveryFiniteFloat32, ()) {
  const auto bits =
      *rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<uint32_t>());
  const auto value = std::bit_cast<float>(bits);
  RC_PRE(std::isfinite(value));
  for (const size_t padding : {0, 64}) {
    RC_ASSERT(DecodeComponentBits(absl::StrFormat("%.9g", value), padding) ==
              bits);
    RC_ASSERT(DecodeComponentBits(absl::StrFormat("%.17E", value), padding) ==
              bits);
    RC_ASSERT(DecodeComponentBits(absl::StrFormat("%.60f", value), padding) ==
              bits);
  }
}

TEST(RequestDecodingTest, NamesTheCauseOfAnInvalidSearch) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "the request body lacks the required field 'vector'"},
      {"[]", "the request body is an array, expected an object"},
      {"7", "the request body is a number, expected an object"},
      {R"({"vector":[1])", "malformed JSON: it ends prematurely"},
      {R"({"vector":[1]} x)", "malformed JSON at byte 15: 'x'"},
      {R"({"vector":[1,NaN]})", "malformed JSON at byte 13: 'NaN]}'"},
      {R"({"vector":[1,1e39]})", "vector[1] is '1e39', which is outside"},
      {R"({"vector":[1,null]})", "vector[1] is null, expected a number"},
      {R"({"vector":["1"]})", "vector[0] is a string, expected a number"},
      {R"({"vector":[[1]]})", "vector[0] is an array, expected a number"},
      {R"({"vector":"A*"})", "vector is 'A*', which is not base64"},
      {R"({"vector":"AAAA"})", "vector encodes 3 bytes"},
      {R"({"vector":[1],"vector":[1]})", "repeats the field 'vector'"},
      {R"({"top\n":1})",
       R"(unknown field 'top\n', expected one of: vector, k)"},
      {R"({"k":0})", "k is '0', expected an integer from 1 to 10000"},
      {R"({"k":10001})", "k is '10001'"},
      {R"({"k":1.5})", "k is '1.5'"},
      {R"({"k":"5"})", "k is a string, expected an integer"},
      {R"({"k":true})", "k is a boolean, expected an integer"},
      {R"({"nprobe":0})", "nprobe is '0'"},
      {R"({"timeout_ms":60001})", "timeout_ms is '60001'"},
      {R"({"allow_partial":1})", "allow_partial is a number"},
      {R"({"routing":"shared"})", "expected 'auto' or 'per_segment'"},
      {R"({"filter":{}})", "filter has 0 of the fields 'field', 'and'"},
      {R"({"filter":{"or":[],"or":[]}})", "filter has 2 of the fields"},
      {R"({"filter":{"not":{"field":"a"}}})", "filter.not has no operator"},
      {R"({"filter":{"and":[],"eq":1}})", "operator without 'field'"},
      {R"({"filter":{"or":[{"ne":1}]}})", "filter.or[0] has the unknown field"},
      {R"({"filter":{"lt":1,"lt":2}})", "filter repeats the field 'lt'"},
      {R"({"filter":{"in":[1,null]}})", "filter.in[1] is null"},
      {R"({"filter":{"eq":1e999}})", "outside the range of float64"}};
  for (const auto& [body, message] : cases) {
    EXPECT_THAT(DecodeSearch(body), IsError(kInvalid, message)) << body;
  }
}

TEST(RequestDecodingTest, EnforcesElementLimitsExactly) {
  for (const size_t excess : {0, 1}) {
    const auto make_body = [&](const char* field, const char* element,
                               size_t limit) {
      return absl::StrFormat(R"({"%s":%s})", field,
                             RepeatElement(element, limit + excess));
    };
    const std::vector<absl::Status> statuses = {
        DecodeSearch(make_body("vector", "0", kMaxDimension)).status(),
        DecodeSearchRequest(make_body("vectors", "[0]", kMaxQueriesPerRequest),
                            true)
            .status(),
        DecodeGetRequest(make_body("ids", "0", kMaxRowsPerRequest)).status(),
        DecodeUpsertRequest(
            make_body("rows", R"({"id":0,"vector":[0]})", kMaxRowsPerRequest))
            .status()};
    if (excess == 0) {
      EXPECT_THAT(statuses, testing::Each(absl::OkStatus()));
    } else {
      EXPECT_THAT(statuses,
                  testing::Each(IsError(kInvalid, "exceeds the limit")));
    }
  }
}

TEST(RequestDecodingTest, IdsCoverUint64AsStringsAndIntegers) {
  ASSERT_OK_AND_ASSIGN(const auto request, DecodeGetRequest(R"({"ids":
      [0, "7", 9007199254740993, 18446744073709551615, "18446744073709551615"]})"));
  EXPECT_THAT(request.ids,
              ElementsAre(0, 7, 9007199254740993, ~RowId{0}, ~RowId{0}));
  for (const char* id : {"-1", "1.0", "1e3", "18446744073709551616", R"("")",
                         R"(" 1")", R"("+1")", R"("0x1")", "true", "null"}) {
    EXPECT_THAT(DecodeDeleteRequest(absl::StrFormat(R"({"ids":[1,%s]})", id)),
                IsError(kInvalid, "ids[1] is"));
  }
}

TEST(RequestDecodingTest, UpsertAcceptsFieldsInAnyOrder) {
  ASSERT_OK_AND_ASSIGN(const auto write, DecodeUpsertRequest(R"(
      {"sequence_number": "3", "session_id": "s", "rows": [
       {"id": 1, "vector": [1, 2]}, {"attributes": {}, "vector": [3], "id": "2"}]})"));
  EXPECT_THAT(write.ids, ElementsAre(1, 2));
  EXPECT_THAT(write.vectors.values, ElementsAre(1, 2, 3));
  EXPECT_THAT(write.vectors.sizes, ElementsAre(2, 1));
  ASSERT_TRUE(write.identity.has_value());
  EXPECT_EQ(write.identity->session_id, "s");
  EXPECT_EQ(write.identity->sequence_number, 3);
}

TEST(RequestDecodingTest, NamesTheRowOfAnInvalidUpsert) {
  EXPECT_THAT(
      DecodeUpsertRequest(R"({"rows":[{"id":1,"vector":[1]},{"id":2}]})"),
      IsError(kInvalid, "rows[1] lacks the required field 'vector'"));
  EXPECT_THAT(
      DecodeUpsertRequest(R"({"rows":[{"attributes":{"price":[[]]}}]})"),
      IsError(kInvalid, "rows[0].attributes.price[0] is an array"));
  EXPECT_THAT(DecodeUpsertRequest(R"({"rows":[],"session_id":"s"})"),
              IsError(kInvalid, "both or neither"));
}

TEST(RequestDecodingTest, ChecksCollectionSettings) {
  ASSERT_OK_AND_ASSIGN(
      const auto settings,
      DecodeCreateRequest(R"({"dimension":4096,"metric":"dot"})"));
  EXPECT_EQ(settings.dimension(), 4096);
  EXPECT_EQ(settings.metric(), proto::METRIC_DOT);
  EXPECT_TRUE(settings.auto_compaction());
  for (const char* field :
       {R"("dimension":4097)", R"("metric":"L1")", R"("replication_factor":1)",
        R"("segment_rows":999)", R"("list_count":0)"}) {
    EXPECT_THAT(DecodeCreateRequest(absl::StrFormat("{%s}", field)),
                IsError(kInvalid, "', expected"));
  }
}

RC_GTEST_PROP(RequestDecodingTest, MutatedUpsertIsRefusedOrConsistent, ()) {
  std::string body =
      R"({"rows":[{"id":"1","vector":[1.5,-2e3]},{"vector":"AACAPw==","id":2}]})";
  body[*rc::gen::inRange<size_t>(0, body.size())] =
      *rc::gen::elementOf(std::string("{}[]\",:\\0-e \xFF"));
  const absl::StatusOr<WriteRequest> write = DecodeUpsertRequest(body);
  if (write.ok()) {
    RC_ASSERT(write->ids.size() == write->vectors.sizes.size());
  } else {
    RC_ASSERT(
        std::ranges::all_of(GetMessage(write.status()), absl::ascii_isprint));
  }
}

}  // namespace
}  // namespace sivf
