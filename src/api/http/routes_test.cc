#include "api/http/routes.h"

#include "api/mock_node.h"
#include "base/test_support.h"
#include "service/expired_job.h"

namespace sivf {
namespace {

using testing::_;
using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::Optional;
using testing::Return;

class RoutesTest : public testing::Test {
 protected:
  // A `path` without a leading "/" continues the path of the collection "c".
  ApiResponse Call(std::string_view method, std::string path,
                   std::string_view body = "") {
    if (!path.starts_with('/')) path = "/v1/collections/c/" + path;
    ApiResponse response{.status_code = 0};
    RouteRequest({method, path, body, kArrivalTime}, ApiKeys())(
        loop_, service_, [&](Reply reply) { response = reply.encode(1500us); });
    return response;
  }

  static constexpr MonotonicTime kArrivalTime{7s};

  AsioEventLoop loop_;
  testing::StrictMock<MockService> service_;
};

TEST_F(RoutesTest, EncodesSearchResults) {
  const SearchResult result{.hits = {{~RowId{0}, 0.1 + 0.2}, {7, 4}},
                            .missing_segment_ids = {3, 4},
                            .snapshot_version = 812,
                            .stats = {1, 2, 3, 4, 5, 6, true},
                            .collection_id = 0xab};
  const std::string expected =
      R"({"hits":[{"id":"18446744073709551615","distance":0.30000000000000004},)"
      R"({"id":"7","distance":4.0}],"partial":true,"missing_segment_ids":["3","4"],)"
      R"("collection_id":"00000000000000ab",)"
      R"("snapshot_version":"812","routing":"shared","stats":{"nprobe":1,)"
      R"("routing_count":2,"segment_count":3,"worker_count":4,)"
      R"("scanned_row_count":5,"tail_row_count":6,)"
      R"("recall_unaudited":true,"server_time_ms":1.5}})";
  EXPECT_CALL(service_,
              Search("c", Field(&SearchRequest::arrival_time, kArrivalTime)))
      .WillOnce(Yield(std::vector{result}))
      .WillOnce(Yield(std::vector{result, result}));
  EXPECT_EQ(Call("POST", "search", R"({"vector":[1]})").body, expected);
  EXPECT_EQ(Call("POST", "search_batch", R"({"vectors":[[1],[2]]})").body,
            R"({"results":[)" + expected + "," + expected + "]}");
}

TEST_F(RoutesTest, PrintsStoredVectorsExactly) {
  EXPECT_CALL(service_, GetRows("c", ElementsAre(5, 6)))
      .WillOnce(
          Yield(StoredRows{{4, {5}, {0.1F, -0.0F, 1e-45F, 0x1p100F}}, 1}));
  EXPECT_EQ(
      Call("POST", "get", R"({"ids":[5,"6"]})").body,
      R"({"rows":[{"id":"5","vector":[0.10000000149011612,-0.0,)"
      R"(1.401298464324817e-45,1.2676506002282294e+30],"attributes":{}}],)"
      R"("collection_id":"0000000000000001"})");
}

TEST_F(RoutesTest, PassesWritesWithTheirIdentity) {
  EXPECT_CALL(service_, CreateSession("c")).WillOnce(Yield("s"));
  EXPECT_CALL(service_,
              UpsertRows("c", ElementsAre(1),
                         Field(&RequestVectors::values, ElementsAre(2)),
                         testing::Eq(std::nullopt)))
      .WillOnce(Yield(8));
  EXPECT_CALL(service_,
              DeleteRows("c", ElementsAre(1),
                         Optional(Field(&WriteIdentity::sequence_number, 4))))
      .WillOnce(Yield(9));
  EXPECT_EQ(Call("POST", "sessions").body, R"({"session_id":"s"})");
  EXPECT_EQ(Call("POST", "upsert", R"({"rows":[{"id":1,"vector":[2]}]})").body,
            R"({"snapshot_version":"8"})");
  EXPECT_EQ(Call("POST", "delete",
                 R"({"ids":[1],"session_id":"s","sequence_number":4})")
                .body,
            R"({"snapshot_version":"9"})");
}

TEST_F(RoutesTest, ManagesCollections) {
  const CollectionDescription collection{
      .name = "c",
      .row_count = 5,
      .log_node_ids = {"n1", "n0"},
      .segments = {{9, 5, "ab", {"n2", "n0"}}}};
  EXPECT_CALL(service_, CreateCollection("c", _)).WillOnce(Yield(collection));
  EXPECT_CALL(service_, DescribeCollection("c")).WillOnce(Yield(collection));
  EXPECT_CALL(
      service_,
      UpdateCollection("c", Field(&SettingsUpdate::auto_compaction, false)))
      .WillOnce(Yield(collection));
  EXPECT_CALL(service_, ListCollections())
      .WillOnce(Yield(std::vector<std::string>{"c"}));
  EXPECT_CALL(service_, DropCollection("c")).WillOnce(Yield(absl::OkStatus()));
  const std::string path = "/v1/collections/c";
  const std::string body = Call("PUT", path, R"({"dimension":2})").body;
  EXPECT_THAT(
      body,
      AllOf(
          HasSubstr(R"("metric":"l2")"),
          HasSubstr(R"("log_node_ids":["n1","n0"])"),
          HasSubstr(
              R"("segments":[{"segment_id":"9","row_count":5,)"
              R"("fingerprint":"ab","list_begin":0,"list_end":0,"node_ids":["n2","n0"]}])")));
  EXPECT_EQ(Call("GET", path).body, body);
  EXPECT_EQ(Call("PATCH", path, R"({"auto_compaction":false})").body, body);
  EXPECT_EQ(Call("GET", "/v1/collections").body, R"({"collections":["c"]})");
  EXPECT_EQ(Call("DELETE", path, R"({"ids":[1]})").status_code, 400);
  EXPECT_EQ(Call("DELETE", path).body, "{}");
}

TEST_F(RoutesTest, WaitsForAJobUnlessAskedNotTo) {
  EXPECT_CALL(service_, StartTraining("c", 8)).WillOnce(Yield("t"));
  EXPECT_EQ(Call("POST", "train", R"({"list_count":8,"wait":false})").body,
            R"({"job_id":"t"})");

  EXPECT_CALL(service_, StartCompaction("c", false)).WillRepeatedly(Yield("j"));
  EXPECT_CALL(service_, DescribeJob("j", _))
      .WillOnce(Yield(JobDescription{.state = "running"}))
      .WillOnce(Yield(JobDescription{.state = "succeeded"}))
      .WillOnce(Yield(
          JobDescription{.state = "failed",
                         .error = absl::ResourceExhaustedError("disk full")}));
  EXPECT_THAT(Call("POST", "compact").body,
              HasSubstr(R"("state":"succeeded")"));
  const ApiResponse failure = Call("POST", "compact");
  EXPECT_EQ(failure.status_code, 429);
  EXPECT_THAT(failure.body, HasSubstr("job j failed: disk full"));
}

TEST_F(RoutesTest, ReportsAnUnknownOutcomeIfAnAwaitedJobHasExpired) {
  const absl::Status not_found = absl::NotFoundError("no such job");
  EXPECT_CALL(service_, StartCompaction("c", false)).WillRepeatedly(Yield("j"));
  EXPECT_CALL(service_, DescribeJob("j", _))
      .WillOnce(Yield(MarkJobExpired(not_found)))
      .WillOnce(Yield(not_found));
  EXPECT_EQ(Call("POST", "compact").status_code, 500);
  EXPECT_EQ(Call("POST", "compact").status_code, 404);
}

TEST_F(RoutesTest, MapsErrorCodes) {
  using Code = absl::StatusCode;
  const std::vector<std::tuple<Code, int, std::string, bool>> cases = {
      {Code::kInvalidArgument, 400, "INVALID_ARGUMENT", false},
      {Code::kNotFound, 404, "NOT_FOUND", false},
      {Code::kAlreadyExists, 409, "ALREADY_EXISTS", false},
      {Code::kResourceExhausted, 429, "RESOURCE_EXHAUSTED", true},
      {Code::kDataLoss, 500, "DATA_LOSS", false},
      {Code::kUnavailable, 503, "UNAVAILABLE", true},
      {Code::kDeadlineExceeded, 504, "DEADLINE_EXCEEDED", true}};
  for (const auto& [code, status_code, name, is_retryable] : cases) {
    EXPECT_CALL(service_, CheckReadiness())
        .WillOnce(Return(absl::Status(code, "\"\n")));
    const ApiResponse response = Call("GET", "/readyz");
    EXPECT_EQ(response.status_code, status_code);
    EXPECT_EQ(response.headers, is_retryable ? "Retry-After: 1\r\n" : "");
    EXPECT_EQ(response.body,
              absl::StrFormat(
                  R"({"error":{"code":"%s","retryable":%s,"message":"\"\n"}})",
                  name, is_retryable ? "true" : "false"));
  }
}

TEST_F(RoutesTest, RefusedSearchListsMissingSegments) {
  EXPECT_CALL(service_, Search)
      .WillOnce(Yield(AttachMissingSegmentIds(
          absl::DeadlineExceededError("late"), {2, 5})));
  EXPECT_THAT(Call("POST", "search", R"({"vector":[1]})").body,
              HasSubstr(R"("missing_segment_ids":["2","5"])"));
}

TEST_F(RoutesTest, RefusesInvalidTargetsWithoutCallingTheService) {
  const std::vector<std::tuple<std::string, std::string, int, std::string>>
      cases = {
          {"GET", "/v1", 404, "no path '/v1'"},
          {"GET", "/dashboard/..", 404, "no file 'dashboard/..'"},
          {"POST", "search/x", 404, "no path"},
          {"GET", "search", 405, "expected POST"},
          {"GET", "/v1/collections/a\xFF", 400, R"('a\\xff' does not match)"},
          {"GET", "/v1/collections/..", 400, "does not match"},
          {"GET", "/v1/collections/" + std::string(65, 'a'), 400,
           "does not match"},
          {"POST", "/v1/collections//search", 400, "does not match"},
          {"POST", "compact?wait=false", 400, "no query parameter 'wait'"},
          {"GET", "/v1/jobs/j?wait_ms=60001", 400, "wait_ms is '60001'"},
          {"GET", "/v1/jobs/\xFF", 404, "does not exist"},
          {"PUT", "/v1/jobs/j/parts/-1", 400, "the part index is '-1'"},
          {"PUT", "/v1/jobs/j/parts/0", 400, "the part has 0 bytes"}};
  for (const auto& [method, path, status_code, message] : cases) {
    const ApiResponse response = Call(method, path);
    EXPECT_EQ(response.status_code, status_code) << path;
    EXPECT_THAT(response.body, HasSubstr(message));
  }
}

}  // namespace
}  // namespace sivf
