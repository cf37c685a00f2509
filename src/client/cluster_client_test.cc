#include "client/cluster_client.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "api/mock_node.h"
#include "base/async.h"
#include "base/test_support.h"
#include "client/cluster_status.h"
#include "client/json_fields.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

using testing::Return;

class ClusterClientTest : public testing::Test {
 protected:
  absl::StatusOr<std::string> ListCollections(Duration timeout,
                                              CallOptions options = {}) {
    return loop_.RunTask(client_->CallForText(
        {"GET", "/v1/collections"}, loop_.GetTime() + timeout, options));
  }

  MockNode first_;
  MockNode second_;
  AsioEventLoop loop_;
  const std::unique_ptr<ClusterClient> client_ = *ClusterClient::Create(
      loop_, {.urls = {first_.GetEndpoint(), second_.GetEndpoint()}});
};

TEST_F(ClusterClientTest, MovesToTheNextEndpointAndStaysThere) {
  EXPECT_CALL(first_.GetService(), ListCollections)
      .WillOnce(Yield(absl::UnavailableError("catching up")));
  EXPECT_CALL(second_.GetService(), ListCollections)
      .WillOnce(Yield(std::vector<std::string>{"c"}))
      .WillOnce(Yield(absl::NotFoundError("final")));
  EXPECT_EQ(ListCollections(1min).value_or(""), R"({"collections":["c"]})");
  EXPECT_EQ(ListCollections(1min).status(), absl::NotFoundError("final"));
}

TEST_F(ClusterClientTest, SecondAttemptLeavesTheZoneOfTheFirstEndpoint) {
  EXPECT_CALL(first_.GetService(), ListCollections)
      .WillOnce(Yield(absl::UnavailableError("cut off")));
  EXPECT_CALL(second_.GetService(), ListCollections)
      .WillOnce(Yield(std::vector<std::string>()));
  ClusterEndpoints endpoints;
  endpoints.urls.resize(4, first_.GetEndpoint());
  endpoints.urls.resize(11, second_.GetEndpoint());
  ASSERT_OK_AND_ASSIGN(const auto client,
                       ClusterClient::Create(loop_, endpoints));
  EXPECT_OK(loop_.RunTask(
      client->Call({"GET", "/v1/collections"}, loop_.GetTime() + 1min)));
}

Service::Result<std::vector<std::string>> ListAfterOneHour(EventLoop& loop) {
  co_await SleepFor(loop, 1h);
  co_return std::vector<std::string>();
}

TEST_F(ClusterClientTest, AbandonsAnEndpointThatDoesNotAnswer) {
  EXPECT_CALL(first_.GetService(), ListCollections).WillRepeatedly([&] {
    return ListAfterOneHour(first_.GetLoop());
  });
  EXPECT_CALL(second_.GetService(), ListCollections)
      .WillRepeatedly(Yield(std::vector<std::string>()));
  EXPECT_OK(ListCollections(1min, {.attempt_timeout = 200ms}));
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      ListCollections(200ms, {.endpoint_index = 0}).status()));
}

TEST_F(ClusterClientTest, LaterCallsAvoidAnEndpointThatDidNotAnswer) {
  EXPECT_CALL(first_.GetService(), ListCollections)
      .Times(testing::AtMost(1))
      .WillOnce([&] { return ListAfterOneHour(first_.GetLoop()); });
  EXPECT_CALL(second_.GetService(), ListCollections)
      .WillRepeatedly(Yield(std::vector<std::string>()));
  ListCollections(1s, {.endpoint_index = 0}).IgnoreError();
  EXPECT_OK(
      ListCollections(1min, {.endpoint_index = 0, .attempt_timeout = 1min}));
}

TEST_F(ClusterClientTest, RetriesAnUploadWhoseProgressOutlastsTheDeadline) {
  constexpr size_t kChunkBytes = size_t{64} << 10;
  constexpr size_t kChunkCount = 40;
  AsioEventLoop server_loop;
  ASSERT_OK_AND_ASSIGN(TcpAcceptor acceptor,
                       ListenTcp(server_loop.GetIoContext(), {"127.0.0.1", 0}));
  acceptor.set_option(TcpAcceptor::receive_buffer_size(kChunkBytes));
  const std::string url =
      absl::StrFormat("http://127.0.0.1:%d", acceptor.local_endpoint().port());
  ASSERT_OK_AND_ASSIGN(const auto client,
                       ClusterClient::Create(loop_, {.urls = {url}}));
  TcpSocket socket(server_loop.GetIoContext());
  // Reads the first attempt for 4 s and closes it, then answers the second.
  const std::jthread server([&] {
    std::string chunk(kChunkBytes, '\0');
    boost::system::error_code error;
    for (const Duration delay : {100ms, 0ms}) {
      CloseSocket(socket);
      socket = acceptor.accept(error);
      for (size_t i = 0; i < kChunkCount; ++i) {
        boost::asio::read(socket, boost::asio::buffer(chunk), error);
        std::this_thread::sleep_for(delay);
      }
    }
    const std::string_view response =
        "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";
    boost::asio::write(socket, boost::asio::buffer(response), error);
  });
  EXPECT_OK(loop_.RunTask(client->CallForText(
      {"PUT", "/", std::string(kChunkCount * kChunkBytes, 'a')},
      loop_.GetTime() + 3s,
      {.attempt_timeout = 3s, .excludes_upload_time = true})));
  shutdown(acceptor.native_handle(), SHUT_RDWR);  // Ends a pending accept.
}

TEST_F(ClusterClientTest, AbandonsAnUploadWithoutProgress) {
  ASSERT_OK_AND_ASSIGN(const TcpAcceptor silent,
                       ListenTcp(loop_.GetIoContext(), {"127.0.0.1", 0}));
  const std::string url =
      absl::StrFormat("http://127.0.0.1:%d", silent.local_endpoint().port());
  ASSERT_OK_AND_ASSIGN(const auto client,
                       ClusterClient::Create(loop_, {.urls = {url}}));
  const auto response = loop_.RunTask(client->CallForText(
      {"PUT", "/", std::string(size_t{16} << 20, 'a')}, loop_.GetTime() + 500ms,
      {.attempt_timeout = 300ms, .excludes_upload_time = true}));
  EXPECT_TRUE(absl::IsDeadlineExceeded(response.status()));
}

TEST_F(ClusterClientTest, LeavesASilentEndpointWithoutAnAttemptTimeout) {
  ASSERT_OK_AND_ASSIGN(const TcpAcceptor silent,
                       ListenTcp(loop_.GetIoContext(), {"127.0.0.1", 0}));
  const std::string url =
      absl::StrFormat("http://127.0.0.1:%d", silent.local_endpoint().port());
  ASSERT_OK_AND_ASSIGN(
      const auto client,
      ClusterClient::Create(loop_, {.urls = {url, second_.GetEndpoint()}}));
  EXPECT_CALL(second_.GetService(), ListCollections)
      .WillRepeatedly(Yield(std::vector<std::string>()));
  EXPECT_OK(loop_.RunTask(client->CallForText({"GET", "/v1/collections"},
                                              loop_.GetTime() + 20s,
                                              {.probe_interval = 200ms})));
}

Service::Result<std::vector<std::string>> ListAfterDelay(EventLoop& loop,
                                                         Duration delay) {
  co_await SleepFor(loop, delay);
  co_return std::vector<std::string>();
}

TEST_F(ClusterClientTest, WaitsBeyondTheDeadlineForALiveEndpoint) {
  EXPECT_CALL(first_.GetService(), ListCollections).WillOnce([&] {
    return ListAfterDelay(first_.GetLoop(), 300ms);
  });
  EXPECT_OK(ListCollections(
      100ms, {.probe_interval = 1min, .waits_while_live = true}));
}

TEST_F(ClusterClientTest, StopsWaitingForItsOnlyEndpointIfThatIsSilent) {
  ASSERT_OK_AND_ASSIGN(const TcpAcceptor silent,
                       ListenTcp(loop_.GetIoContext(), {"127.0.0.1", 0}));
  const std::string url =
      absl::StrFormat("http://127.0.0.1:%d", silent.local_endpoint().port());
  ASSERT_OK_AND_ASSIGN(const auto client,
                       ClusterClient::Create(loop_, {.urls = {url}}));
  const auto response = loop_.RunTask(
      client->CallForText({"GET", "/v1/collections"}, loop_.GetTime() + 100ms,
                          {.probe_interval = 100ms, .waits_while_live = true}));
  EXPECT_TRUE(absl::IsDeadlineExceeded(response.status()));
}

TEST_F(ClusterClientTest, KeepsARefusalWhenALaterAttemptTimesOut) {
  EXPECT_CALL(first_.GetService(), ListCollections)
      .WillOnce(Yield(absl::UnavailableError("no leader")));
  EXPECT_CALL(second_.GetService(), ListCollections).WillOnce([&] {
    return ListAfterOneHour(second_.GetLoop());
  });
  EXPECT_THAT(ListCollections(2s), IsError(absl::StatusCode::kDeadlineExceeded,
                                           "no leader; last attempt"));
}

TEST_F(ClusterClientTest, StatusReportsAWaitingNodeAndAnUnavailableCollection) {
  ClusterDescription cluster{.nodes = {{}, {}}, .collections = {{.name = "c"}}};
  cluster.nodes[0].registration.set_http_endpoint(first_.GetEndpoint());
  cluster.nodes[1].registration.set_http_endpoint(second_.GetEndpoint());
  EXPECT_CALL(first_.GetService(), DescribeCluster)
      .WillRepeatedly(Return(cluster));
  EXPECT_CALL(second_.GetService(), DescribeCluster)
      .WillOnce(Return(ClusterDescription{
          .collections = {{.name = "c", .waiting_reason = "no space"}},
          .available_disk_bytes = 7}));
  EXPECT_CALL(first_.GetService(), CheckReadiness)
      .WillOnce(Return(absl::OkStatus()));
  EXPECT_CALL(second_.GetService(), CheckReadiness)
      .WillOnce(Return(absl::UnavailableError("waiting for the log")));
  EXPECT_CALL(first_.GetService(), DescribeCollection("c"))
      .WillRepeatedly(Yield(absl::UnavailableError("no leader")));

  ASSERT_OK_AND_ASSIGN(const auto status,
                       loop_.RunTask(FetchClusterStatus(
                           loop_, {.urls = {first_.GetEndpoint()}})));
  const boost::json::array& nodes = GetArrayField(status, "nodes");
  EXPECT_TRUE(GetBoolField(nodes.at(0), "ready"));
  EXPECT_EQ(GetStringField(nodes.at(1), "waiting_reason"),
            "waiting for the log");
  EXPECT_EQ(JoinStringsField(nodes.at(1), "warnings"),
            "collection 'c': no space");
  EXPECT_EQ(GetCountField(nodes.at(1), "available_disk_bytes"), 7);
  EXPECT_NE(GetStringField(GetArrayField(status, "collections").at(0),
                           "unavailable_reason"),
            "");
}

}  // namespace
}  // namespace sivf
