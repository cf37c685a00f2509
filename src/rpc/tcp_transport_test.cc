#include "rpc/tcp_transport.h"

#include <boost/asio/write.hpp>
#include <vector>

#include "base/async.h"
#include "base/bytes.h"
#include "base/test_support.h"
#include "rpc/frame.h"
#include "rpc/tcp_socket.h"
#include "rpc/test_authority.h"

namespace sivf {
namespace {

using absl::StatusCode;
using Response = absl::StatusOr<std::string>;

constexpr MethodInfo kEcho{.id = 1};
constexpr MethodInfo kBulkEcho{.id = 1, .traffic_class = TrafficClass::kBulk};
constexpr MethodInfo kFail{.id = 2};
constexpr MethodInfo kHold{.id = 3};  // Stores the call in `held_calls_`.
constexpr MethodInfo kBulkHold{.id = 3, .traffic_class = TrafficClass::kBulk};
constexpr Duration kLongTimeout = 60s;

class TcpTransportTest : public testing::Test {
 protected:
  TcpTransportTest() { RestartTransports({}); }

  std::unique_ptr<TcpTransport> StartTransport(
      const NodeId& node_id, const TcpTransportOptions& options = {},
      uint16_t port = 0) {
    auto transport = *TcpTransport::Listen(
        loop_, node_id, absl::StrFormat("127.0.0.1:%d", port), options);
    transport->RegisterHandler(kEcho, [](Transport::IncomingCall call) {
      call.respond(std::move(call.request));
    });
    transport->RegisterHandler(kFail, [](Transport::IncomingCall call) {
      call.respond(absl::AbortedError(call.request));
    });
    transport->RegisterHandler(kHold, [this](Transport::IncomingCall call) {
      held_calls_.push_back(std::move(call));
    });
    return transport;
  }

  void RestartTransports(const TcpTransportOptions& options) {
    client_ = StartTransport("client", options);
    server_ = StartTransport("server", options);
    SetServerPort(server_->GetPort());
  }

  void SetServerPort(uint16_t port) {
    client_->SetAddress("server", absl::StrFormat("127.0.0.1:%d", port));
  }

  Promise<Response> StartCall(MethodInfo method, std::string request,
                              Duration timeout = kLongTimeout,
                              const NodeId& node_id = "server") {
    Promise<Response> promise(loop_);
    client_->Call(node_id, method, std::move(request),
                  loop_.GetTime() + timeout, [promise](Response result) {
                    EXPECT_FALSE(promise.await_ready()) << "second callback";
                    promise.Resolve(std::move(result));
                  });
    EXPECT_FALSE(promise.await_ready());
    return promise;
  }

  Response Await(const Promise<Response>& promise) {
    return loop_.RunTask(promise.WaitUntil(MonotonicTime::max(), ""));
  }

  void WaitForHeldCalls(size_t call_count) {
    while (held_calls_.size() < call_count) loop_.RunTask(SleepFor(loop_, 1ms));
  }

  // Sends `bytes` to the server and returns when it closes the connection.
  void SendBytesUntilClosed(std::string_view bytes) {
    TcpSocket socket = *loop_.RunTask(ConnectTcp(
        loop_, {"127.0.0.1", server_->GetPort()}, MonotonicTime::max()));
    boost::asio::write(socket, boost::asio::buffer(bytes));
    socket.non_blocking(true);
    const MonotonicTime deadline = loop_.GetTime() + 5s;
    boost::system::error_code error;
    while (!error || error == boost::asio::error::would_block) {
      ASSERT_LT(loop_.GetTime(), deadline);
      loop_.RunTask(SleepFor(loop_, 1ms));
      std::array<char, 256> buffer{};
      socket.read_some(boost::asio::buffer(buffer), error);
    }
  }

  AsioEventLoop loop_;
  std::vector<Transport::IncomingCall> held_calls_;
  std::unique_ptr<TcpTransport> client_;
  std::unique_ptr<TcpTransport> server_;
};

TEST_F(TcpTransportTest, LocalAndRemoteCallsHaveTheSameResults) {
  for (const NodeId node_id : {"client", "server"}) {
    EXPECT_EQ(Await(StartCall(kEcho, "a", kLongTimeout, node_id)),
              Response("a"));
    EXPECT_THAT(Await(StartCall(kFail, "cause", kLongTimeout, node_id)),
                IsError(StatusCode::kAborted, "cause"));
    EXPECT_THAT(Await(StartCall({.id = 99}, "", kLongTimeout, node_id)),
                IsError(StatusCode::kUnavailable, "method 99"));
    EXPECT_THAT(Await(StartCall(kHold, "", 20ms, node_id)),
                IsError(StatusCode::kDeadlineExceeded, node_id));
  }
}

TEST_F(TcpTransportTest, MultiplexesMessagesOfAllSizes) {
  std::vector<std::pair<std::string, Promise<Response>>> calls;
  for (size_t size = 0; size < 20'000'000; size = (size * 3 / 2) + 1) {
    const std::string request(size, static_cast<char>(calls.size()));
    calls.emplace_back(request, StartCall(kEcho, request));
    calls.emplace_back(request, StartCall(kBulkEcho, request));
  }
  for (const auto& [request, promise] : calls) {
    EXPECT_TRUE(Await(promise) == Response(request)) << request.size();
  }
}

TEST_F(TcpTransportTest, MatchesResponsesOutOfOrderAndPassesTheDeadline) {
  const auto first = StartCall(kHold, "");
  const auto second = StartCall(kHold, "", 1000s);
  WaitForHeldCalls(2);
  EXPECT_LE(held_calls_[0].deadline, loop_.GetTime() + kLongTimeout);
  EXPECT_GT(held_calls_[1].deadline, loop_.GetTime() + kLongTimeout);
  held_calls_[1].respond("second");
  EXPECT_EQ(Await(second), Response("second"));
  held_calls_[0].respond("first");
  EXPECT_EQ(Await(first), Response("first"));
}

TEST_F(TcpTransportTest, RefusesUnknownNodeAndOversizedRequest) {
  EXPECT_THAT(Await(StartCall(kEcho, "", kLongTimeout, "other")),
              IsError(StatusCode::kUnavailable, "other is unknown"));
  EXPECT_THAT(Await(StartCall(kEcho, std::string(kMaxMessageBytes + 1, 'a'))),
              IsError(StatusCode::kInvalidArgument, "268435457 bytes"));
}

TEST_F(TcpTransportTest, SendsNoRequestToANodeWithAnotherId) {
  const auto other = StartTransport("other");
  SetServerPort(other->GetPort());
  EXPECT_THAT(Await(StartCall(kHold, "")),
              IsError(StatusCode::kUnavailable, "belongs to node other"));
  EXPECT_TRUE(held_calls_.empty());
  SetServerPort(server_->GetPort());
  EXPECT_OK(Await(StartCall(kEcho, "")));
}

TEST_F(TcpTransportTest, FailsPendingCallsAndReconnectsWhenThePeerRestarts) {
  const auto pending = StartCall(kHold, "");
  WaitForHeldCalls(1);
  const uint16_t port = server_->GetPort();
  server_.reset();
  EXPECT_THAT(Await(pending), IsError(StatusCode::kUnavailable, "server"));
  held_calls_[0].respond("too late");
  EXPECT_THAT(Await(StartCall(kEcho, "")),
              IsError(StatusCode::kUnavailable, "cannot connect"));
  server_ = StartTransport("server", {}, port);
  loop_.RunTask(SleepFor(loop_, 20ms));
  EXPECT_OK(Await(StartCall(kEcho, "")));
}

TEST_F(TcpTransportTest, ReplacesTheConnectionToASilentPeer) {
  const TcpTransportOptions options{.heartbeat_interval = 10ms,
                                    .interactive_silence_timeout = 200ms};
  RestartTransports(options);
  // Heartbeats keep a connection open while its handler is slow.
  const auto slow = StartCall(kHold, "");
  WaitForHeldCalls(1);
  loop_.RunTask(SleepFor(loop_, 500ms));
  held_calls_[0].respond("slow");
  EXPECT_EQ(Await(slow), Response("slow"));

  const TcpAcceptor silent = *ListenTcp(loop_.GetIoContext(), {"127.0.0.1", 0});
  SetServerPort(silent.local_endpoint().port());
  EXPECT_THAT(Await(StartCall(kEcho, "")),
              IsError(StatusCode::kUnavailable, "nothing for 200 ms"));
}

TEST_F(TcpTransportTest, ClosesAnIdleBulkConnectionOnlyWithManyPeers) {
  // While it has the one permitted connection, the server closes any other.
  const TcpTransportOptions options{.heartbeat_interval = 10ms,
                                    .max_peer_count_without_idle_timeout = 1,
                                    .bulk_idle_timeout = 1ms,
                                    .max_inbound_connection_count = 1};
  for (const bool has_many_peers : {false, true}) {
    RestartTransports(options);
    if (has_many_peers) client_->SetAddress("other", "127.0.0.1:1");
    // A pending call keeps its connection open.
    const auto slow = StartCall(kBulkHold, "");
    WaitForHeldCalls(1);
    loop_.RunTask(SleepFor(loop_, 100ms));
    std::exchange(held_calls_, {})[0].respond("slow");
    EXPECT_EQ(Await(slow), Response("slow"));

    const MonotonicTime deadline =
        loop_.GetTime() + (has_many_peers ? kLongTimeout : 100ms);
    bool is_closed = false;
    while (!is_closed && loop_.GetTime() < deadline) {
      loop_.RunTask(SleepFor(loop_, 10ms));
      is_closed = Await(StartCall(kEcho, "")).ok();
    }
    EXPECT_EQ(is_closed, has_many_peers);
  }
}

TEST_F(TcpTransportTest, ClosesAnIdleInteractiveConnectionOnlyIfConfigured) {
  for (const bool is_configured : {false, true}) {
    // While it has the one permitted connection, the server closes any other.
    RestartTransports({.heartbeat_interval = 10ms,
                       .max_peer_count_without_idle_timeout = 0,
                       .bulk_idle_timeout = 1ms,
                       .closes_idle_interactive_connections = is_configured,
                       .max_inbound_connection_count = 1});
    EXPECT_EQ(Await(StartCall(kEcho, "a")), Response("a"));
    const MonotonicTime deadline =
        loop_.GetTime() + (is_configured ? kLongTimeout : 100ms);
    bool is_closed = false;
    while (!is_closed && loop_.GetTime() < deadline) {
      loop_.RunTask(SleepFor(loop_, 10ms));
      is_closed = Await(StartCall(kBulkEcho, "")).ok();
    }
    EXPECT_EQ(is_closed, is_configured);
  }
}

TEST_F(TcpTransportTest, ReconnectsForACallAfterTheIdleTimeout) {
  RestartTransports({.heartbeat_interval = 1ms,
                     .max_peer_count_without_idle_timeout = 0,
                     .bulk_idle_timeout = 0ms});
  for (int call = 0; call < 50; ++call) {
    EXPECT_EQ(Await(StartCall(kBulkEcho, "a")), Response("a"));
    loop_.RunTask(SleepFor(loop_, call * 50us));
  }
}

TEST_F(TcpTransportTest, FullQueueRefusesCallsUntilItsRequestsExpire) {
  RestartTransports({.max_queued_bytes = 1000});
  const std::string request(1000, 'a');
  const auto expired = StartCall(kHold, request, -1s);
  const auto accepted = StartCall(kEcho, request);
  const auto refused = StartCall(kEcho, request);
  EXPECT_THAT(Await(expired), IsError(StatusCode::kDeadlineExceeded, ""));
  EXPECT_THAT(Await(refused), IsError(StatusCode::kUnavailable, "is full"));
  EXPECT_OK(Await(accepted));
  EXPECT_TRUE(held_calls_.empty());
}

TEST_F(TcpTransportTest, ClosesMalformedConnectionAndKeepsServing) {
  SendBytesUntilClosed("GET /readyz HTTP/1.1\r\nHost: localhost\r\n\r\n");
  SendBytesUntilClosed(ViewAsBytes(EncodeFrameHeader({FrameKind::kResponse})));
  EXPECT_OK(Await(StartCall(kEcho, "")));
}

TEST_F(TcpTransportTest, ClosesConnectionAboveTheIncompleteRequestLimit) {
  RestartTransports({.max_incomplete_request_bytes = 1000});
  const Frame frame{.kind = FrameKind::kRequest,
                    .payload = std::string(5000, 'a')};
  SendBytesUntilClosed(std::string(ViewAsBytes(EncodeFrameHeader(frame))) +
                       std::string(1001, 'a'));
  EXPECT_OK(Await(StartCall(kEcho, "")));
}

TEST_F(TcpTransportTest, MutualTlsAdmitsOnlyNodesOfTheSameAuthority) {
  const TestAuthority authority;
  RestartTransports(
      {.tls = *LoadMutualTls(authority.IssueFiles(), "127.0.0.1")});
  const std::string request = GenerateRandomHex(size_t{1} << 20);
  EXPECT_TRUE(Await(StartCall(kBulkEcho, request)) == Response(request));

  const TestAuthority other_authority;
  TlsFiles foreign = other_authority.IssueFiles();
  foreign.ca = authority.GetCaFile();
  client_ = StartTransport(
      "client", {.tls = {.client = *TlsContext::CreateForClient(foreign)}});
  SetServerPort(server_->GetPort());
  EXPECT_THAT(Await(StartCall(kHold, "")),
              IsError(StatusCode::kUnavailable, "unknown ca"));
  client_ = StartTransport("client", {.heartbeat_interval = 50ms,
                                      .interactive_silence_timeout = 200ms});
  SetServerPort(server_->GetPort());
  EXPECT_THAT(Await(StartCall(kHold, "")),
              IsError(StatusCode::kUnavailable, "received nothing"));
  EXPECT_TRUE(held_calls_.empty());
}

TEST_F(TcpTransportTest, ListenReportsInvalidAndOccupiedAddresses) {
  for (const char* address : {"", "host", ":1", "a:65536", "a:-1", "a b:1"}) {
    EXPECT_THAT(TcpTransport::Listen(loop_, "n", address),
                IsError(StatusCode::kInvalidArgument, "expected host:port"));
  }
  const std::string address =
      absl::StrFormat("127.0.0.1:%d", server_->GetPort());
  EXPECT_THAT(TcpTransport::Listen(loop_, "n", address),
              IsError(StatusCode::kUnavailable, address));
}

}  // namespace
}  // namespace sivf
