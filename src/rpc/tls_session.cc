#include "rpc/tls_session.h"

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/asio/error.hpp>

#include "absl/strings/str_split.h"
#include "base/logging.h"
#include "rpc/openssl_support.h"

namespace sivf {
namespace {

using boost::system::error_code;

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Covers the header, the nonce and the authentication tag.
constexpr size_t kRecordOverheadBytes = 32;

const unsigned char* GetUnsignedBytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

void SetExpectedHost(SSL* ssl, const std::string& host) {
  // An empty name would disable the verification.
  SIVF_CHECK(!host.empty());
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl), host.c_str()) == 1) {
    return;
  }
  SSL_set_hostflags(ssl, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT |
                             X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  SIVF_CHECK(SSL_set1_host(ssl, host.c_str()) == 1);
  // RFC 6066, section 3, forbids the final dot of an absolute name in the
  // server name indication. A certificate may name the host with or without it.
  std::string server_name = host;
  if (server_name.size() > 1 && server_name.ends_with('.')) {
    server_name.pop_back();
    SIVF_CHECK(SSL_add1_host(ssl, server_name.c_str()) == 1);
  }
  SSL_set_tlsext_host_name(ssl, server_name.c_str());
}

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
TlsSession::TlsSession(const TlsContext& context, std::string_view protocols,
                       const std::string& server_host)
    : ssl_(SSL_new(context.context_.get())) {
  SIVF_CHECK(ssl_ != nullptr);
  BIO* const bio = CreateBio();
  SSL_set_bio(ssl_, bio, bio);
  for (const absl::string_view name :
       absl::StrSplit(std::string(protocols), ',', absl::SkipEmpty())) {
    protocol_list_ += static_cast<char>(name.size()) + std::string(name);
  }
  if (SSL_is_server(ssl_) == 1) {
    SSL_set_accept_state(ssl_);
    return;
  }
  SSL_set_connect_state(ssl_);
  SSL_set_alpn_protos(ssl_, GetUnsignedBytes(protocol_list_),
                      protocol_list_.size());
  SetExpectedHost(ssl_, server_host);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

absl::StatusOr<bool> TlsSession::ContinueHandshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_);
  if (result == 1) {
    // GetCallError requires that no earlier call has left an error behind.
    ERR_clear_error();
    return true;
  }
  const error_code error = GetCallError(result);
  if (!error) return false;
  if (ERR_GET_REASON(error.value()) == SSL_R_HTTP_REQUEST) {
    return absl::InvalidArgumentError(
        "received an http:// request, expected https://");
  }
  const auto verification = SSL_get_verify_result(ssl_);
  if (verification != X509_V_OK) {
    return absl::UnauthenticatedError(
        absl::StrFormat("the peer's TLS certificate is invalid: %s",
                        X509_verify_cert_error_string(verification)));
  }
  return absl::UnavailableError("the TLS handshake failed: " + error.message());
}

size_t TlsSession::Decrypt(std::span<char> plaintext, error_code& error) {
  size_t total_bytes = 0;
  while (total_bytes < plaintext.size() && !read_error_ && HasUnreadInput()) {
    size_t byte_count = 0;
    const int result = SSL_read_ex(ssl_, &plaintext[total_bytes],
                                   plaintext.size() - total_bytes, &byte_count);
    if (result != 1) {
      read_error_ = GetCallError(result);
      break;
    }
    total_bytes += byte_count;
  }
  if (total_bytes == 0) error = read_error_;
  return total_bytes;
}

error_code TlsSession::Encrypt(std::span<const std::string_view> parts) {
  size_t remaining_bytes = 0;
  for (const std::string_view part : parts) remaining_bytes += part.size();
  output_.reserve(output_.size() + remaining_bytes +
                  (remaining_bytes / kRecordBytes + 1) * kRecordOverheadBytes);

  // Only a record that spans several parts is copied.
  std::array<char, kRecordBytes> gathered;
  size_t gathered_bytes = 0;
  for (std::string_view part : parts) {
    while (!part.empty()) {
      const size_t record_bytes = std::min(remaining_bytes, kRecordBytes);
      const std::string_view piece =
          part.substr(0, record_bytes - gathered_bytes);
      part.remove_prefix(piece.size());
      const char* record = piece.data();
      if (piece.size() < record_bytes) {
        gathered_bytes += piece.copy(&gathered[gathered_bytes], piece.size());
        if (gathered_bytes < record_bytes) continue;
        record = gathered.data();
        gathered_bytes = 0;
      }
      if (SSL_write(ssl_, record, static_cast<int>(record_bytes)) <= 0) {
        return TakeOpenSslError();
      }
      remaining_bytes -= record_bytes;
    }
  }
  return {};
}

bool TlsSession::HasUnreadInput() const {
  return !input_.empty() || read_error_ || SSL_pending(ssl_) > 0;
}

int TlsSession::ReadInput(BIO* bio, char* buffer, int capacity) {
  std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const size_t byte_count = input.copy(buffer, capacity);
  input.remove_prefix(byte_count);
  return static_cast<int>(byte_count);
}

int TlsSession::WriteOutput(BIO* bio, const char* bytes, int byte_count) {
  static_cast<TlsSession*>(BIO_get_data(bio))
      ->output_.append(bytes, byte_count);
  return byte_count;
}

int TlsSession::SelectProtocol(SSL* ssl, const unsigned char** selected,
                               unsigned char* selected_bytes,
                               const unsigned char* offered,
                               unsigned offered_bytes, void* /*argument*/) {
  const std::string& accepted =
      static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(ssl)))->protocol_list_;
  if (accepted.empty()) return SSL_TLSEXT_ERR_NOACK;
  unsigned char* match = nullptr;
  if (SSL_select_next_proto(&match, selected_bytes, GetUnsignedBytes(accepted),
                            accepted.size(), offered,
                            offered_bytes) != OPENSSL_NPN_NEGOTIATED) {
    return SSL_TLSEXT_ERR_ALERT_FATAL;
  }
  *selected = match;
  return SSL_TLSEXT_ERR_OK;
}

BIO* TlsSession::CreateBio() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* const method =
        BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_read(method, ReadInput);
    BIO_meth_set_write(method, WriteOutput);
    BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  BIO* const bio = BIO_new(shared_method);
  SIVF_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  return bio;
}

// Returns the error of the call that returned `result`, or none if the call
// needs input.
error_code TlsSession::GetCallError(int result) const {
  switch (SSL_get_error(ssl_, result)) {
    case SSL_ERROR_WANT_READ:
      return {};
    case SSL_ERROR_ZERO_RETURN:
      return boost::asio::error::eof;
    default:
      return TakeOpenSslError();
  }
}

}  // namespace sivf
