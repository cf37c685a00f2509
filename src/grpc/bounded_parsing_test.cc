#include "grpc/bounded_parsing.h"

#include "base/test_support.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {
namespace {

template <typename Message>
absl::Status ParseBytes(const std::string& bytes,
                        size_t max_message_count = 200) {
  Message message;
  return ParseBoundedMessage(
      bytes, {.max_element_count = 3, .max_message_count = max_message_count},
      message);
}

template <typename Message>
absl::Status ParseCopy(const Message& message) {
  return ParseBytes<Message>(message.SerializeAsString());
}

auto IsInvalid(const char* substring) {
  return IsError(absl::StatusCode::kInvalidArgument, substring);
}

TEST(BoundedParsingTest, LimitsPackedElementsOverAllOccurrences) {
  v1::GetRequest request;
  for (int i = 0; i < 3; ++i) request.add_ids(UINT64_MAX);
  EXPECT_OK(ParseCopy(request));
  // Appends one unpacked element.
  EXPECT_THAT(
      ParseBytes<v1::GetRequest>(request.SerializeAsString() + "\x10\1"),
      IsInvalid("GetRequest.ids exceeds the limit of 3 elements"));
}

TEST(BoundedParsingTest, LimitsElementsWithinSubmessages) {
  v1::UpsertRequest request;
  request.add_rows()->mutable_vector()->Resize(3, 0);
  EXPECT_OK(ParseCopy(request));
  request.add_rows()->mutable_vector()->Resize(4, 0);
  EXPECT_THAT(ParseCopy(request), IsInvalid("Row.vector exceeds"));
}

TEST(BoundedParsingTest, ParsesRowsOneByOneAndLimitsTheValuesOfEach) {
  constexpr ParsingLimits kLimits = {.max_element_count = 3,
                                     .max_message_count = 6,
                                     .max_value_count = 3,
                                     .deferred_field_name = "rows"};
  v1::StreamRequest request;
  request.set_request_id(5);
  request.mutable_upsert()->set_collection("items");
  v1::Row row;
  for (const uint64_t id : {1, 2, 3}) {
    row.set_id(id);
    (*row.mutable_attributes())["tags"].mutable_keywords()->add_values("a");
    *request.mutable_upsert()->add_rows() = row;
  }
  v1::StreamRequest parsed;
  ASSERT_OK(ParseBoundedMessage(request.SerializeAsString(), kLimits, parsed));
  EXPECT_EQ(parsed.request_id(), 5);
  EXPECT_EQ(parsed.upsert().collection(), "items");
  EXPECT_TRUE(parsed.upsert().rows().empty());
  int row_count = 0;
  EXPECT_OK(VisitDeferredElements(parsed.upsert(), row, [&] {
    EXPECT_EQ(row.id(), ++row_count);
    EXPECT_EQ(row.attributes().at("tags").keywords().values_size(), row_count);
    return absl::OkStatus();
  }));
  EXPECT_EQ(row_count, 3);

  (*row.mutable_attributes())["sizes"].mutable_integers()->add_values(1);
  *request.mutable_upsert()->mutable_rows(2) = row;
  EXPECT_THAT(ParseBoundedMessage(request.SerializeAsString(), kLimits, parsed),
              IsInvalid("limit of 3 elements in all lists together"));
}

TEST(BoundedParsingTest, LimitsTheCountAndDepthOfSubmessages) {
  v1::Filter filter;
  v1::Filter* leaf = &filter;
  for (int depth = 0; depth < 100; ++depth) leaf = leaf->mutable_not_();
  EXPECT_OK(ParseBytes<v1::Filter>(filter.SerializeAsString(), 100));
  EXPECT_THAT(ParseBytes<v1::Filter>(filter.SerializeAsString(), 99),
              IsInvalid("limit of 99 submessages"));
  leaf->mutable_not_();
  EXPECT_THAT(ParseCopy(filter), IsInvalid("depth"));
}

TEST(BoundedParsingTest, RefusesWhatProtobufWouldIgnoreOrMerge) {
  EXPECT_THAT(ParseBytes<v1::SearchRequest>("\x1a\2\x78\1"),
              IsInvalid("SearchOptions has the unknown field number 15"));
  EXPECT_THAT(ParseBytes<v1::SearchRequest>("\x18\1"),
              IsInvalid("options has the wire type 0, expected 2"));
  EXPECT_THAT(ParseBytes<v1::SearchRequest>("\x1a\2\x08\1\x1a\2\x08\2"),
              IsInvalid("repeats the field"));
}

TEST(BoundedParsingTest, RefusesMalformedBytes) {
  for (const char* bytes : {"\x0a", "\x0a\5ab", "\x0a\xff\xff\xff\xff\x0f",
                            "\x0a\1\xff", "\x0f", "\x80", "\x12\3xyz"}) {
    EXPECT_THAT(ParseBytes<v1::SearchRequest>(bytes), IsInvalid("malformed"));
  }
}

TEST(BoundedParsingTest, ReadsVarintBesideAnInvalidSubmessage) {
  EXPECT_EQ(ReadVarintField("\x12\1\xff\x08\x2a", 1).value(), 42);
  EXPECT_EQ(ReadVarintField("\x12\1\xff", 1).value(), 0);
  EXPECT_THAT(ReadVarintField("\x08\x2a\x12\5", 1), IsInvalid("malformed"));
}

}  // namespace
}  // namespace sivf
