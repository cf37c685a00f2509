#pragma once

#include <array>
#include <boost/system/error_code.hpp>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "rpc/tls_context.h"

struct bio_st;  // NOLINT(readability-identifier-naming)
struct ssl_st;  // NOLINT(readability-identifier-naming)

namespace sivf {

// Converts between the plaintext and the ciphertext of one TLS connection.
// Performs no I/O, so that any number of records can share one system call.
// Not thread-safe.
class TlsSession {
 public:
  // `protocols` has the ALPN names that a client offers and a server accepts,
  // separated by commas, preferred first. A client requires a certificate for
  // `server_host`, a host name or an IP address. Requires an enabled `context`.
  TlsSession(const TlsContext& context, std::string_view protocols,
             const std::string& server_host);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Returns true if the handshake is complete and false if it needs input. Send
  // the output in any case: after a failure, it tells the peer the cause.
  absl::StatusOr<bool> ContinueHandshake();

  // Decrypts into `plaintext` and returns the number of bytes. If that is zero,
  // the session needs input or has set `error`.
  size_t Decrypt(std::span<char> plaintext, boost::system::error_code& error);

  // Appends the concatenation of `parts` to the output, in full-sized records.
  boost::system::error_code Encrypt(std::span<const std::string_view> parts);

  // Returns the space for received ciphertext. Requires that input is needed.
  std::span<char> GetInputBuffer() { return input_buffer_; }
  void CommitInput(size_t byte_count) {
    input_ = {input_buffer_.data(), byte_count};
  }

  // Returns whether anything was received that Decrypt has not reported.
  bool HasUnreadInput() const;

  // Removes and returns the ciphertext to send.
  std::string TakeOutput() { return std::exchange(output_, {}); }

 private:
  friend class TlsContext;

  static constexpr size_t kInputBufferBytes = size_t{64} << 10;

  // Callbacks of OpenSSL.
  static int ReadInput(bio_st* bio, char* buffer, int capacity);
  static int WriteOutput(bio_st* bio, const char* bytes, int byte_count);
  static int SelectProtocol(ssl_st* ssl, const unsigned char** selected,
                            unsigned char* selected_bytes,
                            const unsigned char* offered,
                            unsigned offered_bytes, void* /*argument*/);

  bio_st* CreateBio();
  boost::system::error_code GetCallError(int result) const;

  ssl_st* const ssl_;
  std::string protocol_list_;  // In the wire format of ALPN.
  boost::system::error_code read_error_;
  std::string output_;
  std::string_view input_;  // The unread part of `input_buffer_`.
  // Uninitialized, so that a quiet connection touches only the first page.
  std::array<char, kInputBufferBytes> input_buffer_;
};

}  // namespace sivf
