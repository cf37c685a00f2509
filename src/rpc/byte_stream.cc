#include "rpc/byte_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <cerrno>
#include <tuple>

#include "base/async.h"

namespace sivf {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// Bounds a connection's ciphertext and the time for which encryption occupies
// the thread.
constexpr size_t kMaxEncryptedWriteBytes = size_t{256} << 10;

absl::Status MakeHandshakeError(error_code error) {
  return absl::UnavailableError("the TLS handshake was interrupted: " +
                                error.message());
}

}  // namespace

ByteStream::ByteStream(TcpSocket socket, const TlsContext& tls,
                       std::string_view protocols,
                       const std::string& server_host)
    : socket_(std::move(socket)),
      tls_(tls.IsEnabled()
               ? std::make_unique<TlsSession>(tls, protocols, server_host)
               : nullptr) {}

void ByteStream::ReceiveCiphertext(auto next) {
  const std::span<char> buffer = tls_->GetInputBuffer();
  socket_.async_read_some(asio::buffer(buffer.data(), buffer.size()),
                          [this, next = std::move(next)](
                              error_code error, size_t byte_count) mutable {
                            tls_->CommitInput(byte_count);
                            next(error);
                          });
}

void ByteStream::SendCiphertext(auto next) {
  unsent_ciphertext_ = tls_->TakeOutput();
  asio::async_write(
      socket_, asio::buffer(unsent_ciphertext_), GetMaxWriteBytes,
      [this, next = std::move(next)](error_code error, size_t) mutable {
        std::string().swap(unsent_ciphertext_);
        next(error);
      });
}

void ByteStream::StartHandshake(HandshakeCallback callback) {
  if (tls_ == nullptr) return callback(absl::OkStatus());
  SendCiphertext([this, is_complete = tls_->ContinueHandshake(),
                  callback = std::move(callback)](error_code error) mutable {
    if (!is_complete.ok()) return callback(is_complete.status());
    if (error) return callback(MakeHandshakeError(error));
    if (*is_complete) return callback(absl::OkStatus());
    ReceiveCiphertext(
        [this, callback = std::move(callback)](error_code read_error) mutable {
          if (read_error) return callback(MakeHandshakeError(read_error));
          StartHandshake(std::move(callback));
        });
  });
}

void ByteStream::ShutDownWriting() {
  // Omits TLS's close_notify: every protocol here delimits its own messages.
  error_code ignored;
  std::ignore = socket_.shutdown(TcpSocket::shutdown_send, ignored);
}

bool ByteStream::HasUnreadInput() {
  char byte = 0;
  return (tls_ != nullptr && tls_->HasUnreadInput()) ||
         recv(socket_.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) >=
             0 ||
         errno != EAGAIN;
}

size_t ByteStream::GetUnacknowledgedByteCount() {
  int byte_count = 0;
  if (ioctl(socket_.native_handle(), TIOCOUTQ, &byte_count) != 0) return 0;
  return static_cast<size_t>(byte_count);
}

void ByteStream::DelayAcknowledgments() {
  const int is_quick = 0;
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &is_quick,
             sizeof(is_quick));
}

void ByteStream::ReadEncrypted(std::span<char> target, IoCallback callback) {
  error_code error;
  const size_t byte_count = tls_->Decrypt(target, error);
  if (byte_count > 0 || error || target.empty()) {
    return PostResult(std::move(callback), error, byte_count);
  }
  ReceiveAndDecrypt(target, std::move(callback));
}

void ByteStream::ReceiveAndDecrypt(std::span<char> target,
                                   IoCallback callback) {
  ReceiveCiphertext(
      [this, target, callback = std::move(callback)](error_code error) mutable {
        const size_t byte_count = error ? 0 : tls_->Decrypt(target, error);
        if (byte_count > 0 || error) return callback(error, byte_count);
        ReceiveAndDecrypt(target, std::move(callback));
      });
}

void ByteStream::WriteEncrypted(std::span<std::string_view> parts,
                                IoCallback callback) {
  size_t byte_count = 0;
  for (std::string_view& part : parts) {
    part = part.substr(0, kMaxEncryptedWriteBytes - byte_count);
    byte_count += part.size();
  }
  if (const error_code error = tls_->Encrypt(parts)) {
    return PostResult(std::move(callback), error, 0);
  }
  SendCiphertext(
      [byte_count, callback = std::move(callback)](error_code error) mutable {
        callback(error, error ? 0 : byte_count);
      });
}

void ByteStream::PostResult(IoCallback callback, error_code error,
                            size_t byte_count) {
  asio::post(get_executor(),
             [callback = std::move(callback), error, byte_count]() mutable {
               callback(error, byte_count);
             });
}

Task<absl::StatusOr<ByteStream>> ConnectStream(AsioEventLoop& loop,
                                               NetworkAddress address,
                                               TlsContext tls,
                                               std::string protocols,
                                               MonotonicTime deadline) {
  SIVF_CO_ASSIGN_OR_RETURN(TcpSocket socket,
                           co_await ConnectTcp(loop, address, deadline));
  if (!tls.IsEnabled()) co_return ByteStream(std::move(socket));

  // Shared with the callback, which may run after the deadline.
  const auto stream = std::make_shared<ByteStream>(std::move(socket), tls,
                                                   protocols, address.host);
  const auto result = std::make_shared<Promise<absl::Status>>(loop);
  stream->StartHandshake([stream, result](absl::Status status) {
    result->Resolve(std::move(status));
  });
  const absl::Status status = co_await result->WaitUntil(
      deadline, absl::DeadlineExceededError("the TLS handshake timed out"));
  if (status.ok()) co_return std::move(*stream);
  stream->Close();
  co_return AddContext(status, "cannot connect to " + address.ToString());
}

}  // namespace sivf
