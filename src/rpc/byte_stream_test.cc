#include "rpc/byte_stream.h"

#include <netinet/tcp.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <optional>
#include <vector>

#include "base/test_support.h"
#include "rpc/test_authority.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
using absl::StatusCode;
using boost::system::error_code;

class ByteStreamTest : public testing::Test {
 protected:
  // Returns the status of the client's handshake and sets `server_status_`.
  absl::Status Connect(const TlsFiles& server_files,
                       const TlsFiles& client_files,
                       const std::string& host = "127.0.0.1",
                       const std::string& client_protocol = "h2") {
    server_status_.reset();
    acceptor_.async_accept([&](error_code, TcpSocket socket) {
      server_.emplace(std::move(socket),
                      *TlsContext::CreateForServer(server_files), "h2");
      server_->StartHandshake(
          [&](absl::Status status) { server_status_ = std::move(status); });
    });
    client_ = loop_.RunTask(
        ConnectStream(loop_, {host, acceptor_.local_endpoint().port()},
                      *TlsContext::CreateForClient(client_files),
                      client_protocol, loop_.GetTime() + 60s));
    while (!server_status_.has_value()) loop_.GetIoContext().run_one();
    loop_.GetIoContext().restart();
    return client_.status();
  }

  // Reads `byte_count` bytes on the server, or fewer and sets `read_error_`.
  std::string ReadOnServer(size_t byte_count) {
    std::string bytes(byte_count, '\0');
    asio::async_read(*server_, asio::buffer(bytes),
                     [&](error_code error, size_t read_byte_count) {
                       read_error_ = error;
                       bytes.resize(read_byte_count);
                       loop_.Stop();
                     });
    loop_.Run();
    return bytes;
  }

  const TestAuthority authority_;
  const TlsFiles files_ = authority_.IssueFiles();
  AsioEventLoop loop_;
  TcpAcceptor acceptor_ = *ListenTcp(loop_.GetIoContext(), {"127.0.0.1", 0});
  std::optional<ByteStream> server_;
  absl::StatusOr<ByteStream> client_;
  std::optional<absl::Status> server_status_;
  error_code read_error_;
};

TEST_F(ByteStreamTest, TransfersBuffersThatSpanRecordsAndWrites) {
  ASSERT_OK(Connect(files_, files_));
  ASSERT_OK(*server_status_);
  const std::string expected = GenerateRandomHex(size_t{4} << 20);
  std::vector<asio::const_buffer> buffers;
  std::string_view rest = expected;
  for (const size_t size : {1, 0, 16383, 16384, 16385, 5, 300000, 8 << 20}) {
    buffers.push_back(asio::buffer(rest.substr(0, size)));
    rest.remove_prefix(buffers.back().size());
  }
  asio::async_write(*client_, buffers, GetMaxWriteBytes,
                    [&](error_code, size_t) { client_->ShutDownWriting(); });
  EXPECT_TRUE(ReadOnServer(expected.size() + 1) == expected);
  EXPECT_EQ(read_error_, asio::error::eof);
}

TEST_F(ByteStreamTest, OneWriteCarriesSeveralBuffersAndRecords) {
  ASSERT_OK(Connect(files_, files_));
  const std::string bytes = GenerateRandomHex(50'000);
  size_t written_bytes = 0;
  client_->async_write_some(
      std::array{asio::buffer(bytes), asio::buffer(bytes)},
      [&](error_code, size_t byte_count) {
        written_bytes = byte_count;
        client_->ShutDownWriting();
      });
  EXPECT_TRUE(ReadOnServer(3 * bytes.size()) == bytes + bytes);
  EXPECT_EQ(written_bytes, 2 * bytes.size());
}

TEST_F(ByteStreamTest, LeavesQuickAcknowledgmentModeOnRequest) {
  TcpSocket socket = *loop_.RunTask(
      ConnectTcp(loop_, {"127.0.0.1", acceptor_.local_endpoint().port()},
                 MonotonicTime::max()));
  const auto is_quick = [descriptor = socket.native_handle()] {
    int value = 0;
    socklen_t size = sizeof(value);
    EXPECT_EQ(getsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &value, &size),
              0);
    return value != 0;
  };
  ByteStream stream(std::move(socket));
  EXPECT_TRUE(is_quick());
  stream.DelayAcknowledgments();
  EXPECT_FALSE(is_quick());
}

TEST_F(ByteStreamTest, ReportsDecryptedBytesAsUnreadInput) {
  ASSERT_OK(Connect(files_, files_));
  asio::async_write(*client_, asio::buffer("abc", 3),
                    [](error_code, size_t) {});
  EXPECT_EQ(ReadOnServer(1), "a");
  EXPECT_TRUE(server_->HasUnreadInput());
  EXPECT_EQ(ReadOnServer(2), "bc");
  EXPECT_FALSE(server_->HasUnreadInput());
}

TEST_F(ByteStreamTest, ClientVerifiesHostNameAndIpAddress) {
  const TlsFiles named = authority_.IssueFiles("localhost");
  EXPECT_OK(Connect(named, files_, "localhost"));
  EXPECT_THAT(Connect(named, files_, "127.0.0.1"),
              IsError(StatusCode::kUnauthenticated, "IP address mismatch"));
  EXPECT_THAT(Connect(files_, files_, "localhost"),
              IsError(StatusCode::kUnauthenticated, "hostname mismatch"));
}

TEST_F(ByteStreamTest, BothSidesRefuseExpiredAndForeignCertificates) {
  const TestAuthority other_authority;
  TlsFiles foreign = other_authority.IssueFiles();
  foreign.ca = files_.ca;
  const TlsFiles expired =
      authority_.IssueFiles("127.0.0.1", std::chrono::days(-1));
  for (const auto& [invalid, cause] :
       {std::pair(foreign, "issuer"), std::pair(expired, "expired")}) {
    EXPECT_THAT(Connect(invalid, files_),
                IsError(StatusCode::kUnauthenticated, cause));
    Connect(files_, invalid).IgnoreError();
    EXPECT_THAT(*server_status_, IsError(StatusCode::kUnauthenticated, cause));
  }
}

TEST_F(ByteStreamTest, ServerRequiresClientCertificateOnlyWithCa) {
  ASSERT_OK(
      Connect({files_.certificate, files_.private_key}, {.ca = files_.ca}));
  EXPECT_OK(*server_status_);
  Connect(files_, {.ca = files_.ca}).IgnoreError();
  EXPECT_THAT(*server_status_, IsError(StatusCode::kUnavailable,
                                       "did not return a certificate"));
}

TEST_F(ByteStreamTest, RefusesOtherApplicationProtocolButNotItsAbsence) {
  EXPECT_THAT(Connect(files_, files_, "127.0.0.1", "http/1.1"),
              IsError(StatusCode::kUnavailable, "no application protocol"));
  EXPECT_OK(Connect(files_, files_, "127.0.0.1", ""));
}

TEST_F(ByteStreamTest, HandshakeWithSilentServerEndsAtDeadline) {
  EXPECT_THAT(
      loop_.RunTask(ConnectStream(
          loop_, {"127.0.0.1", acceptor_.local_endpoint().port()},
          *TlsContext::CreateForClient(files_), "", loop_.GetTime() + 50ms)),
      IsError(StatusCode::kDeadlineExceeded, "cannot connect"));
}

TEST_F(ByteStreamTest, ContextNamesTheUnusableFile) {
  const Path other_key = authority_.IssueFiles().private_key;
  EXPECT_THAT(TlsContext::CreateForServer({files_.certificate, other_key}),
              IsError(StatusCode::kInvalidArgument, other_key.string()));
  EXPECT_THAT(TlsContext::CreateForClient({.ca = "absent.pem"}),
              IsError(StatusCode::kInvalidArgument, "'absent.pem': No such"));
}

}  // namespace
}  // namespace sivf
