#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <future>

#include "api/mock_node.h"
#include "base/async.h"
#include "base/test_support.h"
#include "grpc/test_peer.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
using Names = std::vector<std::string>;

// A blocking gRPC client.
class GrpcSocket {
 public:
  explicit GrpcSocket(const MockNode& node) : socket_(io_context_) {
    socket_.connect({asio::ip::address_v4::loopback(), node.GetPort()});
    socket_.set_option(asio::ip::tcp::no_delay(true));
  }

  GrpcTestPeer& GetPeer() { return peer_; }

  void SendBytes(std::string_view bytes) {
    boost::system::error_code ignored;
    asio::write(socket_, asio::buffer(bytes), ignored);
  }

  // Returns false if the server closes the connection before the call ends.
  bool WaitForCall(Http2StreamId stream_id) {
    boost::system::error_code error;
    while (!error && !peer_.GetCall(stream_id).is_closed) {
      SendBytes(peer_.TakeOutput());
      std::array<char, 4096> input;
      const size_t size = socket_.read_some(asio::buffer(input), error);
      peer_.GetSession().Receive({input.data(), size});
    }
    return !error;
  }

  absl::Status Call(const std::string& method,
                    const std::string& message = "") {
    const Http2StreamId stream_id = peer_.SendCall(method, FrameBytes(message));
    EXPECT_TRUE(WaitForCall(stream_id));
    return peer_.GetStatus(stream_id);
  }

 private:
  asio::io_context io_context_;
  asio::ip::tcp::socket socket_;
  GrpcTestPeer peer_;
};

Service::Result<Names> ListAfterDelay(EventLoop& loop, Duration delay) {
  co_await SleepFor(loop, delay);
  co_return Names();
}

void ExpectListCall(MockNode& node, Duration delay = 0s) {
  EXPECT_CALL(node.GetService(), ListCollections()).WillOnce([&node, delay] {
    return ListAfterDelay(node.GetLoop(), delay);
  });
}

TEST(GrpcConnectionTest, RecognizesThePrefaceByteByByte) {
  MockNode node;
  ExpectListCall(node);
  GrpcSocket client(node);
  const auto stream_id =
      client.GetPeer().SendCall("ListCollections", FrameBytes(""));
  for (const char byte : client.GetPeer().TakeOutput()) {
    client.SendBytes({&byte, 1});
    std::this_thread::sleep_for(200us);
  }
  EXPECT_TRUE(client.WaitForCall(stream_id));
  EXPECT_OK(client.GetPeer().GetStatus(stream_id));
}

TEST(GrpcConnectionTest, RefusesCallsBeyondTheConnectionLimit) {
  MockNode node({.max_connection_count = 1});
  ExpectListCall(node);
  GrpcSocket admitted(node);
  EXPECT_OK(admitted.Call("ListCollections"));
  EXPECT_THAT(GrpcSocket(node).Call("ListCollections"),
              IsError(absl::StatusCode::kResourceExhausted, "1 connections"));
}

TEST(GrpcConnectionTest, RefusesMessageBeyondTheMemoryLimitAndContinues) {
  MockNode node({.max_in_flight_bytes = 1 << 20});
  ExpectListCall(node);
  GrpcSocket client(node);
  EXPECT_THAT(client.Call("Upsert", std::string(2 << 20, 'x')),
              IsError(absl::StatusCode::kResourceExhausted, "in flight"));
  EXPECT_OK(client.Call("ListCollections"));
}

TEST(GrpcConnectionTest, ClosesConnectionWithAStalledMessage) {
  MockNode node({.transfer_timeout = 80ms});
  GrpcSocket client(node);
  const Http2StreamId stream_id = client.GetPeer().StartCall("Stream");
  client.GetPeer().GetSession().SendData(stream_id, MakeGrpcPrefix(10));
  EXPECT_FALSE(client.WaitForCall(stream_id));
}

TEST(GrpcConnectionTest, ClosesIdleConnectionButNotDuringACall) {
  MockNode node({.idle_timeout = 500ms, .transfer_timeout = 500ms});
  ExpectListCall(node, /*delay=*/1s);
  GrpcSocket client(node);
  EXPECT_OK(client.Call("ListCollections"));
  EXPECT_FALSE(client.WaitForCall(client.GetPeer().StartCall("Stream")));
}

TEST(GrpcConnectionTest, ResetsCallAtItsTimeout) {
  MockNode node({.transfer_timeout = 24h});
  GrpcSocket client(node);
  EXPECT_TRUE(client.WaitForCall(
      client.GetPeer().StartCall("Stream", {{"grpc-timeout", "20m"}})));
}

TEST(GrpcConnectionTest, OutlivesItsClientUntilTheServiceReplies) {
  MockNode node;
  std::promise<void> has_started;
  const auto list_slowly = [&] {
    return ListAfterDelay(node.GetLoop(), 100ms);
  };
  EXPECT_CALL(node.GetService(), ListCollections())
      .WillOnce([&] {
        has_started.set_value();
        return list_slowly();
      })
      .WillOnce(list_slowly);
  {
    GrpcSocket client(node);
    client.GetPeer().SendCall("ListCollections", FrameBytes(""));
    client.SendBytes(client.GetPeer().TakeOutput());
    has_started.get_future().wait();
  }
  EXPECT_OK(GrpcSocket(node).Call("ListCollections"));
}

}  // namespace
}  // namespace sivf
