#include "api/http/http_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "api/mock_node.h"
#include "base/async.h"
#include "base/test_support.h"
#include "rpc/http_client.h"
#include "rpc/test_authority.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Response = http::response<http::string_body>;
using testing::_;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kLivenessRequest = "GET /livez HTTP/1.1\r\n\r\n";
constexpr std::string_view kDeleteLine =
    "POST /v1/collections/c/delete HTTP/1.1\r\n";
constexpr size_t kLargeBodyBytes = size_t{1} << 20;

// A blocking client that sends bytes as given.
class RawConnection {
 public:
  explicit RawConnection(const MockNode& node) : socket_(io_context_) {
    socket_.connect({asio::ip::address_v4::loopback(), node.GetPort()});
  }

  void Send(std::string_view bytes) {
    asio::write(socket_, asio::buffer(bytes));
  }

  Response ReadResponse(bool has_body = true) {
    http::response_parser<http::string_body> parser;
    parser.body_limit(kMaxBodyBytes);
    parser.skip(!has_body);
    http::read(socket_, buffer_, parser);
    return parser.release();
  }

  Response Exchange(std::string_view bytes) {
    Send(bytes);
    return ReadResponse();
  }

  // Returns whether the server closes the connection before it sends a byte.
  bool WaitForClose() {
    boost::system::error_code error;
    socket_.read_some(buffer_.prepare(1), error);
    return error.failed() && buffer_.size() == 0;
  }

 private:
  asio::io_context io_context_;
  asio::ip::tcp::socket socket_;
  boost::beast::flat_buffer buffer_;
};

std::string MakeDeleteHeader(size_t body_bytes, std::string_view extra = "") {
  return absl::StrFormat("%sContent-Length: %d\r\n%s\r\n", kDeleteLine,
                         body_bytes, extra);
}

// Returns a body that deletes row 1, padded to `byte_count`.
std::string MakeDeleteBody(size_t byte_count) {
  std::string body = R"({"ids":[1]})";
  body.resize(byte_count, ' ');
  return body;
}

void ExpectDeletes(MockNode& node, int count) {
  EXPECT_CALL(node.GetService(), DeleteRows("c", ElementsAre(1), _))
      .Times(count)
      .WillRepeatedly(Yield(5));
}

TEST(HttpServerTest, AnswersPipelinedRequestsInOrder) {
  MockNode node;
  ExpectDeletes(node, 1);
  RawConnection connection(node);
  connection.Send(
      MakeDeleteHeader(20,
                       "Content-Type: application/x-www-form-urlencoded\r\n") +
      MakeDeleteBody(20) +
      "HEAD /livez HTTP/1.1\r\n\r\nGET /x HTTP/1.1\r\n\r\n");
  EXPECT_EQ(connection.ReadResponse().body(), R"({"snapshot_version":"5"})");
  EXPECT_EQ(connection.ReadResponse(/*has_body=*/false).result_int(), 200);
  EXPECT_EQ(connection.ReadResponse().result_int(), 404);
}

TEST(HttpServerTest, BurstOfOneTlsClientSharesConnections) {
  constexpr size_t kRequestCount = 500;
  const TestAuthority authority;
  const TlsFiles files = authority.IssueFiles();
  // With a connection per request, the last ones would get 429.
  const MockNode node({.max_connection_count = kRequestCount * 3 / 4},
                      {.tls = *TlsContext::CreateForServer(
                           {files.certificate, files.private_key})});
  AsioEventLoop loop;
  const auto client = *HttpClient::Create(
      loop, absl::StrFormat("https://127.0.0.1:%d", node.GetPort()),
      {.tls = *TlsContext::CreateForClient({.ca = files.ca})});
  std::vector<Task<absl::StatusOr<HttpResponse>>> calls;
  while (calls.size() < kRequestCount) {
    calls.push_back(client->Send({"GET", "/livez"}, loop.GetTime() + 5min));
  }
  for (const auto& response :
       loop.RunTask(WaitForAll(loop, std::move(calls)))) {
    ASSERT_OK(response);
    ASSERT_EQ(response->status_code, 200);
  }
}

TEST(HttpServerTest, KeepsHttp10ConnectionOnlyOnRequest) {
  MockNode node;
  RawConnection connection(node);
  EXPECT_EQ(connection.Exchange(
                "GET /livez HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n")
                [http::field::connection],
            "keep-alive");
  EXPECT_EQ(connection.Exchange("GET /livez HTTP/1.0\r\n\r\n").result_int(),
            200);
  EXPECT_TRUE(connection.WaitForClose());
}

TEST(HttpServerTest, ReadsChunkedBodySentByteByByte) {
  MockNode node;
  ExpectDeletes(node, 1);
  RawConnection connection(node);
  for (const char& byte : absl::StrFormat(
           "%sTransfer-Encoding: "
           "chunked\r\n\r\n7\r\n{\"ids\":\r\n4\r\n[1]}\r\n0\r\n\r\n",
           kDeleteLine)) {
    connection.Send({&byte, 1});
  }
  EXPECT_EQ(connection.ReadResponse().result_int(), 200);
}

TEST(HttpServerTest, SendsContinueAndAcceptsTheLargestBody) {
  MockNode node;
  ExpectDeletes(node, 1);
  RawConnection connection(node);
  EXPECT_EQ(
      connection
          .Exchange(MakeDeleteHeader(kMaxBodyBytes, "Expect: 100-continue\r\n"))
          .result_int(),
      100);
  EXPECT_EQ(connection.Exchange(MakeDeleteBody(kMaxBodyBytes)).result_int(),
            200);
}

TEST(HttpServerTest, RefusesOversizedBodyWhetherOrNotItIsSent) {
  const MockNode node;
  const size_t size = kMaxBodyBytes + 1;
  for (const std::string& request :
       {MakeDeleteHeader(size),
        MakeDeleteHeader(size, "Expect: 100-continue\r\n"),
        MakeDeleteHeader(size) + MakeDeleteBody(size),
        absl::StrFormat(
            "%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n1\r\n ",
            kDeleteLine, kMaxBodyBytes, MakeDeleteBody(kMaxBodyBytes))}) {
    RawConnection connection(node);
    const Response response = connection.Exchange(request);
    EXPECT_EQ(response.result_int(), 413);
    EXPECT_THAT(response.body(), HasSubstr("INVALID_ARGUMENT"));
    EXPECT_TRUE(connection.WaitForClose());
  }
}

TEST(HttpServerTest, RefusesMalformedHttp) {
  const MockNode node;
  const std::string filler(100'000, 'a');
  for (const std::string& request :
       {std::string("hello\r\n\r\n"), "GET /" + filler,
        absl::StrFormat("%sContent-Length: -1\r\n\r\n", kDeleteLine),
        absl::StrFormat("%sTransfer-Encoding: chunked\r\n\r\n1;%s", kDeleteLine,
                        filler)}) {
    EXPECT_EQ(RawConnection(node).Exchange(request).result_int(), 400);
  }
}

TEST(HttpServerTest, RefusesLongTrailerAfterALargeBody) {
  MockNode node;
  for (const size_t trailer_bytes : {17'000, 70'000}) {
    // How the reads divide the trailer depends on the size of the body.
    for (size_t body_bytes = 200'000; body_bytes < 600'000;
         body_bytes += 50'000) {
      const Response response = RawConnection(node).Exchange(absl::StrFormat(
          "%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\nX: %s\r\n\r\n",
          kDeleteLine, body_bytes, MakeDeleteBody(body_bytes),
          std::string(trailer_bytes, 'a')));
      EXPECT_EQ(response.result_int(), 400);
      EXPECT_THAT(response.body(), HasSubstr("16384 bytes"));
    }
  }
}

TEST(HttpServerTest, TrailerDoesNotActAsAHeader) {
  MockNode node;
  ExpectDeletes(node, 1);
  EXPECT_EQ(RawConnection(node)
                .Exchange(absl::StrFormat(
                    "%sTransfer-Encoding: chunked\r\n\r\n14\r\n%s\r\n0\r\n"
                    "Content-Encoding: gzip\r\n\r\n",
                    kDeleteLine, MakeDeleteBody(20)))
                .result_int(),
            200);
}

TEST(HttpServerTest, LimitsTheWholeHeaderWhenItArrivesInPieces) {
  const MockNode node;
  const auto get_status_code = [&](int piece_count) {
    RawConnection connection(node);
    connection.Send("GET /livez HTTP/1.1\r\na");
    for (int i = 0; i < piece_count; ++i) {
      std::this_thread::sleep_for(10ms);
      connection.Send(": " + std::string(1990, 'b') + "\r\na");
    }
    return connection.Exchange(":\r\n\r\n").result_int();
  };
  EXPECT_EQ(get_status_code(8), 200);
  EXPECT_EQ(get_status_code(9), 400);
  EXPECT_EQ(get_status_code(40), 400);
}

TEST(HttpServerTest, RefusesTransferCodingsOtherThanChunked) {
  const MockNode node;
  for (const char* coding :
       {"gzip", "chunked, gzip", "gzip, chunked", "gzip\r\nContent-Length: 5",
        "gzip\r\nTransfer-Encoding: chunked"}) {
    RawConnection connection(node);
    const Response response = connection.Exchange(absl::StrFormat(
        "GET /livez HTTP/1.1\r\nTransfer-Encoding: %s\r\n\r\n0\r\n\r\n",
        coding));
    ASSERT_EQ(response.result_int(), 400) << coding;
    EXPECT_THAT(response.body(), HasSubstr("Transfer-Encoding"));
    EXPECT_TRUE(connection.WaitForClose());
  }
}

TEST(HttpServerTest, IgnoresEmptyLinesBetweenRequests) {
  const MockNode node;
  RawConnection connection(node);
  const std::string request = absl::StrFormat("\r\n%s\r\n", kLivenessRequest);
  for (int i = 0; i < 2; ++i) {
    ASSERT_EQ(connection.Exchange(request).result_int(), 200);
  }
}

TEST(HttpServerTest, RoutesAnAbsoluteUriByItsPath) {
  const MockNode node;
  RawConnection connection(node);
  for (const auto& [path, expected_status_code] :
       {std::pair{"/livez", 200}, {"", 200}, {"/x/livez", 404}}) {
    const Response response = connection.Exchange(
        absl::StrFormat("GET %s%s HTTP/1.1\r\n\r\n", node.GetEndpoint(), path));
    EXPECT_EQ(response.result_int(), expected_status_code) << path;
  }
}

TEST(HttpServerTest, LimitsBytesInFlightButServesSmallRequests) {
  MockNode node({.max_in_flight_bytes = kLargeBodyBytes});
  ExpectDeletes(node, 3);
  const std::string header =
      MakeDeleteHeader(kLargeBodyBytes, "Expect: 100-continue\r\n");
  RawConnection first(node);
  ASSERT_EQ(first.Exchange(header).result_int(), 100);

  const Response refusal = RawConnection(node).Exchange(header);
  EXPECT_EQ(refusal.result_int(), 429);
  EXPECT_EQ(refusal[http::field::retry_after], "1");
  EXPECT_EQ(RawConnection(node)
                .Exchange(MakeDeleteHeader(20) + MakeDeleteBody(20))
                .result_int(),
            200);

  EXPECT_EQ(first.Exchange(MakeDeleteBody(kLargeBodyBytes)).result_int(), 200);
  RawConnection second(node);
  ASSERT_EQ(second.Exchange(header).result_int(), 100);
  EXPECT_EQ(second.Exchange(MakeDeleteBody(kLargeBodyBytes)).result_int(), 200);
}

TEST(HttpServerTest, StalledReaderDisplacesOnlyOtherLargeResponses) {
  MockNode node({.max_in_flight_bytes = kLargeBodyBytes,
                 .max_response_bytes = size_t{16} << 20,
                 .transfer_timeout = 1h});
  ExpectDeletes(node, 1);
  // The JSON of the most rows exceeds the sockets' buffers.
  EXPECT_CALL(node.GetService(), GetRows("c", _))
      .WillRepeatedly([](const std::string&, const std::vector<RowId>& ids) {
        return ReadyResult<StoredRows>{MakeWideRows(ids[0])};
      });
  const auto make_get = [](int row_count) {
    const std::string body = absl::StrFormat(R"({"ids":[%d]})", row_count);
    return absl::StrFormat(
        "POST /v1/collections/c/get HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s",
        body.size(), body);
  };
  {
    RawConnection stalled(node);
    stalled.Send(make_get(1000));
    ASSERT_FALSE(stalled.WaitForClose());

    EXPECT_EQ(RawConnection(node).Exchange(make_get(100)).result_int(), 429);
    EXPECT_EQ(RawConnection(node).Exchange(make_get(2)).result_int(), 200);
    EXPECT_EQ(RawConnection(node)
                  .Exchange(MakeDeleteHeader(kLargeBodyBytes) +
                            MakeDeleteBody(kLargeBodyBytes))
                  .result_int(),
              200);
  }
  while (RawConnection(node).Exchange(make_get(100)).result_int() != 200) {
    std::this_thread::sleep_for(1ms);
  }
}

TEST(HttpServerTest, RefusesConnectionsAboveTheLimitWhileNoneIsIdle) {
  MockNode node({.max_connection_count = 1});
  ExpectDeletes(node, 1);
  RawConnection first(node);
  ASSERT_EQ(first.Exchange(MakeDeleteHeader(20, "Expect: 100-continue\r\n"))
                .result_int(),
            100);
  EXPECT_EQ(RawConnection(node)
                .Exchange("GET /v1/collections HTTP/1.1\r\n\r\n")
                .result_int(),
            429);
  EXPECT_EQ(first.Exchange(MakeDeleteBody(20)).result_int(), 200);
}

TEST(HttpServerTest, AnswersProbeAboveTheConnectionLimit) {
  constexpr size_t kConnectionLimit = 4;
  const MockNode node({.max_connection_count = kConnectionLimit});
  std::list<RawConnection> busy;
  while (busy.size() < kConnectionLimit) {
    ASSERT_EQ(busy.emplace_back(node)
                  .Exchange(MakeDeleteHeader(20, "Expect: 100-continue\r\n"))
                  .result_int(),
              100);
  }
  RawConnection probe(node);
  EXPECT_EQ(probe.Exchange(kLivenessRequest).result_int(), 200);
  EXPECT_EQ(probe.Exchange("GET /v1/collections HTTP/1.1\r\n\r\n").result_int(),
            429);
}

TEST(HttpServerTest, NewConnectionReplacesTheLongestIdleOne) {
  const MockNode node({.max_connection_count = 3});
  RawConnection first(node);
  RawConnection second(node);
  RawConnection third(node);
  for (RawConnection* connection : {&second, &third, &first}) {
    ASSERT_EQ(connection->Exchange(kLivenessRequest).result_int(), 200);
  }
  EXPECT_EQ(RawConnection(node).Exchange(kLivenessRequest).result_int(), 200);
  EXPECT_TRUE(second.WaitForClose());
  EXPECT_EQ(first.Exchange(kLivenessRequest).result_int(), 200);
  EXPECT_EQ(third.Exchange(kLivenessRequest).result_int(), 200);
}

constexpr std::string_view kKeyField =
    "Authorization: Bearer read-write-key-1\r\n";

ApiSecurity MakeSecurityWithKey() {
  ApiSecurity security;
  SIVF_CHECK(
      security.keys.AddKeys("read-write-key-1", Permission::kWrite).ok());
  return security;
}

TEST(HttpServerTest, ConnectionsWithoutAKeyDisplaceOnlyEachOther) {
  constexpr size_t kConnectionLimit = 8;
  MockNode node({.max_connection_count = kConnectionLimit},
                MakeSecurityWithKey());
  const std::string request =
      MakeDeleteHeader(20, kKeyField) + MakeDeleteBody(20);
  ExpectDeletes(node, 3);
  RawConnection authenticated(node);
  ASSERT_EQ(authenticated.Exchange(request).result_int(), 200);
  std::list<RawConnection> keyless;
  while (keyless.size() < 5 * kConnectionLimit) {
    // Every second connection stays within an unfinished request.
    const std::string next_request = keyless.size() % 2 == 0 ? "GET /" : "";
    ASSERT_EQ(keyless.emplace_back(node)
                  .Exchange(std::string(kLivenessRequest) + next_request)
                  .result_int(),
              200);
  }
  EXPECT_TRUE(keyless.front().WaitForClose());
  EXPECT_EQ(authenticated.Exchange(request).result_int(), 200);
  EXPECT_EQ(RawConnection(node).Exchange(request).result_int(), 200);
}

TEST(HttpServerTest, ConnectionWithAKeyReplacesTheLongestIdleOne) {
  MockNode node({.max_connection_count = 1}, MakeSecurityWithKey());
  const std::string request =
      MakeDeleteHeader(20, kKeyField) + MakeDeleteBody(20);
  ExpectDeletes(node, 2);
  RawConnection first(node);
  ASSERT_EQ(first.Exchange(request).result_int(), 200);
  EXPECT_EQ(RawConnection(node).Exchange(request).result_int(), 200);
  EXPECT_TRUE(first.WaitForClose());
}

TEST(HttpServerTest, ClosesIdleAndStalledConnections) {
  const MockNode idle_node({.idle_timeout = 10ms, .transfer_timeout = 80ms});
  EXPECT_TRUE(RawConnection(idle_node).WaitForClose());

  const MockNode node({.idle_timeout = 1h, .transfer_timeout = 80ms});
  for (const std::string& prefix :
       {std::string("GET /li"), MakeDeleteHeader(20) + "{"}) {
    RawConnection connection(node);
    connection.Send(prefix);
    EXPECT_TRUE(connection.WaitForClose());
  }
}

Service::Result<StoredRows> GetLargeRowsAfter(EventLoop& loop, Duration delay) {
  co_await SleepFor(loop, delay);
  co_return StoredRows{
      {1000, std::vector<RowId>(1000), std::vector<float>(1'000'000)}};
}

TEST(HttpServerTest, SlowCallOutlastsTheTransferTimeoutAndAClosedPeer) {
  MockNode node({.transfer_timeout = 2s});
  EXPECT_CALL(node.GetService(), GetRows).Times(2).WillRepeatedly([&] {
    return GetLargeRowsAfter(node.GetLoop(), 2500ms);
  });
  constexpr std::string_view kRequest =
      "POST /v1/collections/c/get HTTP/1.1\r\nContent-Length: "
      "10\r\n\r\n{\"ids\":[]}";
  RawConnection(node).Send(kRequest);
  const Response response = RawConnection(node).Exchange(kRequest);
  EXPECT_GT(response.body().size(), 4'000'000);
  EXPECT_TRUE(response.body().ends_with(
      R"(0.0],"attributes":{}}],"collection_id":"0000000000000000"})"));
}

TEST(HttpServerTest, ReportsAnUnusableAddress) {
  MockNode node;
  const auto start = [&](const std::string& address) {
    return HttpServer::Start(address, 1, node.GetLoop(), node.GetService());
  };
  EXPECT_THAT(start("127.0.0.1"),
              IsError(absl::StatusCode::kInvalidArgument, "host:port"));
  EXPECT_THAT(start(absl::StrFormat("127.0.0.1:%d", node.GetPort())),
              IsError(absl::StatusCode::kUnavailable, "in use"));
}

}  // namespace
}  // namespace sivf
