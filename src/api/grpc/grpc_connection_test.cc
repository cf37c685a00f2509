#include <future>
#include <list>

#include "api/mock_node.h"
#include "base/async.h"
#include "base/test_support.h"
#include "grpc/test_socket.h"
#include "sivf/v1/vector_search.pb.h"

namespace sivf {
namespace {

using Names = std::vector<std::string>;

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
  GrpcTestSocket client(node.GetPort());
  const auto stream_id =
      client.GetPeer().SendCall("ListCollections", FrameBytes(""));
  for (const char byte : client.GetPeer().TakeOutput()) {
    client.SendBytes({&byte, 1});
    std::this_thread::sleep_for(200us);
  }
  EXPECT_TRUE(client.WaitForCall(stream_id));
  EXPECT_OK(client.GetPeer().GetStatus(stream_id));
}

TEST(GrpcConnectionTest, RefusesCallsBeyondTheConnectionLimitWhileNoneIsIdle) {
  MockNode node({.max_connection_count = 1});
  ExpectListCall(node);
  GrpcTestSocket admitted(node.GetPort());
  // The unfinished message keeps the connection busy.
  const Http2StreamId stream_id = admitted.GetPeer().StartCall("Stream");
  admitted.GetPeer().GetSession().SendData(stream_id, MakeGrpcPrefix(10));
  EXPECT_OK(admitted.Call("ListCollections"));
  EXPECT_THAT(GrpcTestSocket(node.GetPort()).Call("ListCollections"),
              IsError(absl::StatusCode::kResourceExhausted, "1 connections"));
}

TEST(GrpcConnectionTest, AdmitsARefusedConnectionOnceAnotherIsIdle) {
  MockNode node({.max_connection_count = 1});
  EXPECT_CALL(node.GetService(), ListCollections())
      .WillRepeatedly(Yield(Names()));
  GrpcTestSocket first(node.GetPort());
  const Http2StreamId stream_id = first.GetPeer().StartCall("Stream");
  first.GetPeer().GetSession().SendData(stream_id, MakeGrpcPrefix(10));
  ASSERT_OK(first.Call("ListCollections"));
  GrpcTestSocket second(node.GetPort());
  ASSERT_FALSE(second.Call("ListCollections").ok());
  first.GetPeer().GetSession().CancelStream(stream_id);
  ASSERT_OK(first.Call("ListCollections"));
  // `first` becomes idle just after its response has left.
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  absl::Status status;
  do {
    status = second.Call("ListCollections");
  } while (!status.ok() && std::chrono::steady_clock::now() < deadline);
  EXPECT_OK(status);
}

TEST(GrpcConnectionTest, LimitsTheStreamsOfAllConnectionsWithoutAKey) {
  ApiSecurity security;
  ASSERT_OK(security.keys.AddKeys("read-write-key-1", Permission::kWrite));
  const MockNode node({}, security);
  // Returns whether the connection survives 30 unfinished requests.
  const auto open_streams = [](GrpcTestSocket& client) {
    for (int i = 0; i < 30; ++i)
      client.GetPeer().StartCall("", {{"content-type", "text/plain"}});
    client.Call("ListCollections").IgnoreError();
    return absl::IsUnauthenticated(client.Call("ListCollections"));
  };
  std::list<GrpcTestSocket> clients;
  while (clients.size() < 40 &&
         open_streams(clients.emplace_back(node.GetPort()))) {
  }
  EXPECT_EQ(clients.size(), 512 / 29 + 1);
}

TEST(GrpcConnectionTest, NewConnectionReplacesTheLongestIdleOne) {
  MockNode node({.max_connection_count = 2});
  EXPECT_CALL(node.GetService(), ListCollections())
      .WillRepeatedly(Yield(Names()));
  GrpcTestSocket first(node.GetPort());
  EXPECT_OK(first.Call("ListCollections"));
  GrpcTestSocket second(node.GetPort());
  EXPECT_OK(second.Call("ListCollections"));
  EXPECT_OK(GrpcTestSocket(node.GetPort()).Call("ListCollections"));
  EXPECT_FALSE(first.Call("ListCollections").ok());
  EXPECT_OK(second.Call("ListCollections"));
}

TEST(GrpcConnectionTest, RefusesMessageBeyondTheMemoryLimitAndContinues) {
  MockNode node({.max_in_flight_bytes = 1 << 20});
  ExpectListCall(node);
  GrpcTestSocket client(node.GetPort());
  EXPECT_THAT(client.Call("Upsert", std::string(2 << 20, 'x')),
              IsError(absl::StatusCode::kResourceExhausted, "in flight"));
  EXPECT_OK(client.Call("ListCollections"));
}

TEST(GrpcConnectionTest, StalledReaderDisplacesOnlyOtherLargeResponses) {
  MockNode node(
      {.max_response_bytes = size_t{1} << 20, .transfer_timeout = 1h});
  std::promise<void> executed;
  EXPECT_CALL(node.GetService(), GetRows)
      .WillOnce([&](const auto&...) {
        executed.set_value();
        return ReadyResult<StoredRows>{MakeWideRows(2000)};
      })
      .WillRepeatedly(Yield(MakeWideRows(10)));
  ExpectListCall(node);
  v1::GetRequest request;
  request.set_collection("c");
  request.add_ids(1);
  const std::string message = request.SerializeAsString();
  GrpcTestSocket client(node.GetPort());
  {
    GrpcTestSocket stalled(node.GetPort());
    stalled.GetPeer().SendCall("Get", FrameBytes(message));
    stalled.SendBytes(stalled.GetPeer().TakeOutput());
    executed.get_future().wait();
    // The loop has reserved the first response before it executes this call.
    EXPECT_OK(client.Call("ListCollections"));
    EXPECT_THAT(
        client.Call("Get", message),
        IsError(absl::StatusCode::kResourceExhausted, "unsent responses"));
  }
  while (!client.Call("Get", message).ok()) std::this_thread::sleep_for(1ms);
}

TEST(GrpcConnectionTest, ClosesConnectionWithAStalledMessage) {
  MockNode node({.transfer_timeout = 80ms});
  GrpcTestSocket client(node.GetPort());
  const Http2StreamId stream_id = client.GetPeer().StartCall("Stream");
  client.GetPeer().GetSession().SendData(stream_id, MakeGrpcPrefix(10));
  EXPECT_FALSE(client.WaitForCall(stream_id));
}

TEST(GrpcConnectionTest, ClosesIdleConnectionButNotDuringACall) {
  MockNode node({.idle_timeout = 500ms, .transfer_timeout = 500ms});
  ExpectListCall(node, /*delay=*/1s);
  GrpcTestSocket client(node.GetPort());
  EXPECT_OK(client.Call("ListCollections"));
  EXPECT_FALSE(client.WaitForCall(client.GetPeer().StartCall("Stream")));
}

TEST(GrpcConnectionTest, EndsCallAtItsTimeout) {
  MockNode node({.transfer_timeout = 24h});
  GrpcTestSocket client(node.GetPort());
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
    GrpcTestSocket client(node.GetPort());
    client.GetPeer().SendCall("ListCollections", FrameBytes(""));
    client.SendBytes(client.GetPeer().TakeOutput());
    has_started.get_future().wait();
  }
  EXPECT_OK(GrpcTestSocket(node.GetPort()).Call("ListCollections"));
}

}  // namespace
}  // namespace sivf
