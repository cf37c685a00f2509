#include "client/stream_client.h"

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <optional>
#include <thread>

#include "api/mock_node.h"
#include "base/async.h"
#include "base/test_support.h"
#include "grpc/http2_session.h"

namespace sivf {
namespace {

using enum absl::StatusCode;
using StreamResult = absl::StatusOr<v1::StreamResponse>;
using testing::_;

// Answers after as many milliseconds as the query's only component, which is
// also the ID of the hit.
Service::Result<std::vector<SearchResult>> EchoQuery(EventLoop& loop,
                                                     SearchRequest request) {
  const auto value = static_cast<uint32_t>(request.queries.values.at(0));
  co_await SleepFor(loop, value * 1ms);
  co_return std::vector{SearchResult{.hits = {{.id = value}}}};
}

class StreamClientTest : public testing::Test {
 protected:
  StreamClientTest() {
    EXPECT_CALL(node_->GetService(), Search("c", _))
        .WillRepeatedly([&loop = node_->GetLoop()](const std::string&,
                                                   SearchRequest request) {
          return EchoQuery(loop, std::move(request));
        });
  }

  Task<StreamResult> Search(float value, Duration timeout = 60s,
                            const std::string& collection = "c") {
    v1::StreamRequest request;
    request.mutable_search()->set_collection(collection);
    request.mutable_search()->add_vector(value);
    return client_->Send(request, loop_.GetTime() + timeout);
  }

  RowId WaitForHit(Task<StreamResult> search) {
    return loop_.RunTask(std::move(search)).value().search().ids(0);
  }

  std::optional<MockNode> node_{std::in_place};
  AsioEventLoop loop_;
  std::unique_ptr<StreamClient> client_ =
      *StreamClient::Create(loop_, node_->GetEndpoint());
};

TEST_F(StreamClientTest, MatchesReorderedResponsesToTheirRequests) {
  // More than the server executes at a time.
  constexpr size_t kRequestCount = 5000;
  std::vector<Task<StreamResult>> searches;
  for (size_t i = 0; i < kRequestCount; ++i) searches.push_back(Search(i % 23));
  for (size_t i = 0; i < kRequestCount; ++i) {
    ASSERT_EQ(WaitForHit(std::move(searches[i])), i % 23);
  }
}

TEST_F(StreamClientTest, ErrorConcernsOnlyItsRequest) {
  const absl::Status refusal =
      AttachMissingSegmentIds(absl::UnavailableError("no holder"), {4, 9});
  EXPECT_CALL(node_->GetService(), Search("other", _)).WillOnce(Yield(refusal));
  Task<StreamResult> valid_search = Search(20);
  EXPECT_EQ(loop_.RunTask(Search(0, 60s, "other")).status(), refusal);
  EXPECT_THAT(loop_.RunTask(Search(0, 60s, "a b")),
              IsError(kInvalidArgument, "collection name"));
  EXPECT_EQ(WaitForHit(std::move(valid_search)), 20);
}

TEST_F(StreamClientTest, IsStalledFromASilentTimeoutUntilTheNextResponse) {
  // The second response follows all frames that set up the connection.
  for (int i = 0; i < 2; ++i) WaitForHit(Search(0));
  EXPECT_THAT(loop_.RunTask(Search(3'600'000, /*timeout=*/10ms)),
              IsError(kDeadlineExceeded, "no response"));
  EXPECT_TRUE(client_->IsStalled());
  EXPECT_EQ(WaitForHit(Search(1)), 1);
  EXPECT_FALSE(client_->IsStalled());
}

TEST_F(StreamClientTest, FailsOutstandingAndLaterRequestsWhenTheNodeExits) {
  Task<StreamResult> outstanding = Search(3'600'000);
  WaitForHit(Search(0));
  node_.reset();
  EXPECT_THAT(loop_.RunTask(std::move(outstanding)),
              IsError(kUnavailable, "connection failed"));
  EXPECT_THAT(loop_.RunTask(Search(0)),
              IsError(kUnavailable, "cannot connect"));
}

// Answers each HTTP/2 request with fixed headers and no body.
class MockProxy final : private Http2Listener {
 public:
  explicit MockProxy(Http2Headers headers) : headers_(std::move(headers)) {}

  // Returns once it has sent one response.
  void ServeRequest(boost::asio::ip::tcp::socket& socket) {
    while (!has_responded_) {
      std::array<char, 4096> input{};
      session_.Receive(
          {input.data(), socket.read_some(boost::asio::buffer(input))});
      std::string output;
      session_.TakeOutput(output);
      boost::asio::write(socket, boost::asio::buffer(output));
    }
  }

 private:
  void HandleHeader(Http2StreamId /*stream_id*/, std::string_view /*name*/,
                    std::string_view /*value*/) override {}
  void HandleHeadersEnd(Http2StreamId stream_id) override {
    session_.SendEmptyResponse(stream_id, headers_);
    has_responded_ = true;
  }
  void HandleData(Http2StreamId /*stream_id*/,
                  std::string_view /*bytes*/) override {}
  void HandleInputEnd(Http2StreamId /*stream_id*/) override {}
  void HandleStreamClose(Http2StreamId /*stream_id*/) override {}

  const Http2Headers headers_;
  bool has_responded_ = false;
  Http2Session session_{Http2Session::Role::kServer, *this};
};

TEST_F(StreamClientTest, UsesTheHttpStatusOfAResponseWithoutGrpcStatus) {
  using boost::asio::ip::tcp;
  const auto search_through_proxy = [&](const Http2Headers& headers) {
    boost::asio::io_context io_context;
    tcp::acceptor acceptor(io_context,
                           {boost::asio::ip::address_v4::loopback(), 0});
    tcp::socket socket(io_context);
    client_ = *StreamClient::Create(
        loop_, absl::StrFormat("http://127.0.0.1:%d",
                               acceptor.local_endpoint().port()));
    const std::jthread proxy([&] {
      acceptor.accept(socket);
      MockProxy(headers).ServeRequest(socket);
    });
    return loop_.RunTask(Search(0));
  };
  EXPECT_THAT(search_through_proxy({{":status", "401"}}),
              IsError(kUnauthenticated, "HTTP status 401"));
  EXPECT_THAT(search_through_proxy({{":status", "502"}}),
              IsError(kUnavailable, "HTTP status 502"));
  EXPECT_THAT(search_through_proxy({{":status", "502"},
                                    {"grpc-status", "5"},
                                    {"grpc-message", "absent"}}),
              IsError(kNotFound, "absent"));
}

}  // namespace
}  // namespace sivf
