#include "rpc/tcp_socket.h"

#include "base/test_support.h"

namespace sivf {
namespace {

using boost::asio::ip::tcp;

class ConnectToAnyEndpointTest : public testing::Test {
 protected:
  void SetUp() override {
    // The kernel drops the handshakes of a listener whose queue is full.
    silent_.listen(0);
    queued_socket_.connect(silent_.local_endpoint());
  }

  absl::StatusOr<TcpSocket> Connect(std::vector<tcp::endpoint> endpoints,
                                    Duration timeout) {
    return loop_.RunTask(ConnectToAnyEndpoint(loop_, std::move(endpoints),
                                              loop_.GetTime() + timeout));
  }

  AsioEventLoop loop_;
  TcpAcceptor silent_ = *ListenTcp(loop_.GetIoContext(), {"127.0.0.1", 0});
  TcpAcceptor healthy_ = *ListenTcp(loop_.GetIoContext(), {"127.0.0.1", 0});
  // A port that `connect` had chosen could also become the source port of a
  // connection to it, which would then succeed by connecting to itself.
  TcpSocket queued_socket_{loop_.GetIoContext(), tcp::endpoint(tcp::v4(), 0)};
};

TEST_F(ConnectToAnyEndpointTest, PassesSilentAndRefusingEndpoints) {
  const tcp::endpoint refusing = queued_socket_.local_endpoint();
  ASSERT_OK_AND_ASSIGN(
      const TcpSocket socket,
      Connect({silent_.local_endpoint(), refusing, healthy_.local_endpoint()},
              1min));
  EXPECT_EQ(socket.remote_endpoint(), healthy_.local_endpoint());
}

TEST_F(ConnectToAnyEndpointTest, FailsOnceAllEndpointsHaveFailed) {
  const tcp::endpoint refusing = queued_socket_.local_endpoint();
  EXPECT_THAT(Connect({refusing, refusing}, 1min),
              IsError(absl::StatusCode::kUnavailable, "refused"));
  EXPECT_THAT(Connect({silent_.local_endpoint(), refusing}, 400ms),
              IsError(absl::StatusCode::kUnavailable, "timed out"));
}

}  // namespace
}  // namespace sivf
