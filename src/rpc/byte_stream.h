#pragma once

#include <boost/asio/buffer.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "absl/functional/any_invocable.h"
#include "rpc/tcp_socket.h"
#include "rpc/tls_session.h"

namespace sivf {

// A TCP connection, with or without TLS. It is an Asio stream for callbacks, so
// asio::async_write and Beast accept it. Without TLS, each operation goes
// directly to the socket. With TLS, a write is still one system call.
//
// One read and one write may be pending. Until their handlers have run, the
// stream must stay alive and must not move. Use it on its io_context's thread.
class ByteStream {
 public:
  using HandshakeCallback = absl::AnyInvocable<void(absl::Status)>;

  // Uses TLS if `tls` is enabled; see TlsSession for the other parameters.
  explicit ByteStream(TcpSocket socket, const TlsContext& tls = {},
                      std::string_view protocols = {},
                      const std::string& server_host = {});

  // Must succeed before the first read or write. Without TLS, calls `callback`
  // before it returns. Has no timeout: the caller enforces one with Close. The
  // status is Unauthenticated for an invalid certificate, InvalidArgument for a
  // plaintext HTTP request, or else Unavailable.
  void StartHandshake(HandshakeCallback callback);

  // Continues in plaintext, in order to explain a failed handshake.
  void DisableTls() { tls_.reset(); }

  // Tells the peer that nothing more follows. Requires no pending write.
  void ShutDownWriting();

  // Aborts the pending operations. Idempotent.
  void Close() { CloseSocket(socket_); }
  bool IsOpen() const { return socket_.is_open(); }

  // Returns whether bytes, the end of the stream or an error await a read.
  bool HasUnreadInput();

  // Returns the number of written bytes that the peer has not acknowledged, or
  // 0 if the stream is closed.
  size_t GetUnacknowledgedByteCount();

  // Makes the kernel wait for outgoing bytes to carry its acknowledgments. That
  // lasts until it has waited in vain once, for about 40 ms.
  void DelayAcknowledgments();

  // NOLINTBEGIN(readability-identifier-naming): Asio requires these names.
  using executor_type = TcpSocket::executor_type;
  executor_type get_executor() { return socket_.get_executor(); }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_ == nullptr) {
      return socket_.async_read_some(buffers, std::forward<Handler>(handler));
    }
    std::span<char> target;
    for (const auto buffer : boost::beast::buffers_range_ref(buffers)) {
      target = {static_cast<char*>(buffer.data()), buffer.size()};
      if (!target.empty()) break;
    }
    ReadEncrypted(target, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_ == nullptr) {
      return socket_.async_write_some(buffers, std::forward<Handler>(handler));
    }
    absl::InlinedVector<std::string_view, 16> parts;
    for (const auto buffer : boost::beast::buffers_range_ref(buffers)) {
      parts.emplace_back(static_cast<const char*>(buffer.data()),
                         buffer.size());
    }
    WriteEncrypted(parts, std::forward<Handler>(handler));
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  using IoCallback =
      absl::AnyInvocable<void(boost::system::error_code, size_t)>;

  void ReadEncrypted(std::span<char> target, IoCallback callback);
  void ReceiveAndDecrypt(std::span<char> target, IoCallback callback);
  void WriteEncrypted(std::span<std::string_view> parts, IoCallback callback);
  void PostResult(IoCallback callback, boost::system::error_code error,
                  size_t byte_count);

  // Both call `next` with an error code.
  void ReceiveCiphertext(auto next);
  void SendCiphertext(auto next);

  TcpSocket socket_;
  std::unique_ptr<TlsSession> tls_;
  std::string unsent_ciphertext_;
};

// Yields a stream whose handshake is complete. Fails like ConnectTcp and
// ByteStream::StartHandshake.
Task<absl::StatusOr<ByteStream>> ConnectStream(AsioEventLoop& loop,
                                               NetworkAddress address,
                                               TlsContext tls,
                                               std::string protocols,
                                               MonotonicTime deadline);

// Like boost::asio::transfer_all, without its limit of 64 KiB per system call.
inline size_t GetMaxWriteBytes(boost::system::error_code error,
                               size_t /*written_byte_count*/) {
  return error ? 0 : SIZE_MAX;
}

}  // namespace sivf
