#include "rpc/http_client.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <latch>
#include <thread>

#include "base/test_support.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

namespace http = boost::beast::http;
using absl::StatusCode;

// Reads one request and returns its body.
std::string ReadRequest(TcpSocket& socket) {
  boost::beast::flat_buffer buffer;
  buffer.reserve(1 << 16);
  http::request_parser<http::string_body> parser;
  parser.body_limit(UINT64_MAX);
  http::read(socket, buffer, parser);
  return parser.release().body();
}

void EchoRequest(TcpSocket& socket) {
  http::response<http::string_body> response(http::status::accepted, 11,
                                             ReadRequest(socket));
  response.prepare_payload();
  http::write(socket, response);
}

// Each test scripts its server with blocking calls on another thread.
class HttpClientTest : public testing::Test {
 protected:
  absl::StatusOr<HttpResponse> Send(HttpRequest request,
                                    Duration timeout = 60s) {
    return loop_.RunTask(
        client_->Send(std::move(request), loop_.GetTime() + timeout));
  }

  void ExpectEcho(const std::string& body) {
    ASSERT_OK_AND_ASSIGN(const auto response, Send({"POST", "/", body}));
    EXPECT_EQ(response.status_code, 202);
    EXPECT_TRUE(response.body == body);
  }

  AsioEventLoop server_loop_;
  TcpAcceptor acceptor_ =
      *ListenTcp(server_loop_.GetIoContext(), {"127.0.0.1", 0});
  AsioEventLoop loop_;
  std::unique_ptr<HttpClient> client_ = *HttpClient::Create(
      loop_, absl::StrFormat("http://localhost:%d/",
                             acceptor_.local_endpoint().port()));
};

TEST_F(HttpClientTest, SendsSmallAndLargeBodiesOnOneConnection) {
  const std::jthread server([&] {
    TcpSocket socket = acceptor_.accept();
    for (int i = 0; i < 3; ++i) EchoRequest(socket);
  });
  for (const size_t size : {0, 20'000'000, 1})
    ExpectEcho(std::string(size, 'a'));
  EXPECT_EQ(client_->GetLostConnectionCount(), 0);
}

TEST_F(HttpClientTest, ReplacesAPooledConnectionThatTheServerClosed) {
  std::latch first_closed(1);
  const std::jthread server([&] {
    TcpSocket socket = acceptor_.accept();
    EchoRequest(socket);
    socket.close();
    first_closed.count_down();
    socket = acceptor_.accept();
    EchoRequest(socket);
  });
  ExpectEcho("first");
  first_closed.wait();
  ExpectEcho("second");
  EXPECT_EQ(client_->GetLostConnectionCount(), 1);
}

TEST_F(HttpClientTest, ReportsTimeoutAndRefusedConnection) {
  EXPECT_THAT(Send({"GET", "/"}, 50ms),
              IsError(StatusCode::kDeadlineExceeded, "localhost"));
  acceptor_.close();
  EXPECT_THAT(Send({"GET", "/"}),
              IsError(StatusCode::kUnavailable, "cannot connect"));
}

TEST_F(HttpClientTest, ReportsAConnectionClosedBeforeTheResponse) {
  const std::jthread server([&] {
    TcpSocket socket = acceptor_.accept();
    ReadRequest(socket);
  });
  EXPECT_THAT(Send({"GET", "/"}),
              IsError(StatusCode::kUnavailable, "connection failed"));
  EXPECT_EQ(client_->GetLostConnectionCount(), 1);
}

TEST_F(HttpClientTest, CompletesAStreamOnceItsBodyIsSufficient) {
  TcpSocket socket(server_loop_.GetIoContext());
  const std::jthread server([&] {
    acceptor_.accept(socket);
    ReadRequest(socket);
    boost::asio::write(socket, boost::asio::buffer(std::string_view(
                                   "HTTP/1.1 200 OK\r\nTransfer-Encoding: "
                                   "chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n")));
  });
  ASSERT_OK_AND_ASSIGN(
      const auto response,
      Send({.method = "GET",
            .target = "/",
            .is_body_sufficient = [](auto body) { return body == "ab"; }}));
  EXPECT_EQ(response.body, "ab");
}

TEST_F(HttpClientTest, RejectsInvalidEndpoints) {
  for (const char* endpoint : {"", "a:1", "ftp://a:1", "http://a:",
                               "http://a:1?query", "http://a\r\nb:1"}) {
    EXPECT_THAT(HttpClient::Create(loop_, endpoint),
                IsError(StatusCode::kInvalidArgument, "http://host:port"));
  }
  EXPECT_OK(HttpClient::Create(loop_, "http://[::1]:1"));
}

}  // namespace
}  // namespace sivf
