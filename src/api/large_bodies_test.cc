#include "api/large_bodies.h"

#include <vector>

#include "api/grpc/grpc_methods.h"
#include "api/http/api_dispatch.h"
#include "api/mock_node.h"
#include "base/async.h"
#include "base/test_support.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {
namespace {

// Stands for threads that are occupied by other bodies.
class OccupiedExecutor final : public Executor {
 public:
  void Submit(Closure closure) override {
    closures.push_back(std::move(closure));
  }
  size_t GetConcurrency() const override { return 1; }

  std::vector<Closure> closures;
};

std::vector<SearchResult> MakeLargeResult() {
  return {{.hits = std::vector<Hit>(kMaxK)}};
}

TEST(LargeBodiesTest, SearchHasItsOwnQueueAndLeavesItAtTheDeadline) {
  AsioEventLoop loop;
  MockService service;
  EXPECT_CALL(service, Search).WillOnce(Yield(MakeLargeResult()));
  OccupiedExecutor bodies;
  OccupiedExecutor searches;
  HttpServerContext context{loop, service, &bodies, &searches};
  const MonotonicTime arrival_time = loop.GetTime();
  const Promise<int> status_code(loop);
  int response_count = 0;
  constexpr std::string_view kTarget = "/v1/collections/c/search";
  DispatchApiRequest(
      context, loop.GetIoContext().get_executor(), arrival_time,
      /*has_large_body=*/true, IsSearchTarget(kTarget),
      [&] {
        return RouteRequest(
            {"POST", kTarget, R"({"vector":[1],"timeout_ms":200})",
             arrival_time},
            {});
      },
      [&](const ApiResponse& response) {
        ++response_count;
        status_code.Resolve(response.status_code);
      });
  ASSERT_EQ(searches.closures.size(), 1);
  std::exchange(searches.closures, {}).front()();

  EXPECT_EQ(loop.RunTask(status_code.WaitUntil(arrival_time + 1min, 0)), 504);
  for (Closure& closure : searches.closures) closure();
  loop.RunTask(SleepFor(loop, 10ms));
  EXPECT_EQ(response_count, 1);
  EXPECT_TRUE(bodies.closures.empty());
}

TEST(LargeBodiesTest, GrpcSearchesAreRecognizedAndTheirRepliesHaveDeadlines) {
  AsioEventLoop loop;
  MockService service;
  EXPECT_CALL(service, Search).WillRepeatedly(Yield(MakeLargeResult()));
  v1::StreamRequest request;
  request.set_request_id(300);
  request.mutable_search()->set_collection("c");
  request.mutable_search()->add_vector(1);
  const GrpcMethod* stream = *FindGrpcMethod("/sivf.v1.VectorSearch/Stream");
  for (const auto& [method, message] :
       {std::pair(stream, request.SerializeAsString()),
        std::pair(*FindGrpcMethod("/sivf.v1.VectorSearch/Search"),
                  request.search().SerializeAsString())}) {
    EXPECT_TRUE(IsSearchMessage(*method, message));
    std::optional<MonotonicTime> deadline;
    method->bind(message, {MonotonicTime(1h), Caller(), method})(
        loop, service,
        [&](GrpcReply reply) { deadline = reply.search_deadline; });
    EXPECT_EQ(deadline, MonotonicTime(1h + 1s));
  }
  request.mutable_upsert();
  EXPECT_FALSE(IsSearchMessage(*stream, request.SerializeAsString()));
}

}  // namespace
}  // namespace sivf
