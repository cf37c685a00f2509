#include "rpc/tls_context.h"

#include <openssl/ssl.h>

#include <string_view>

#include "base/logging.h"
#include "rpc/openssl_support.h"
#include "rpc/tls_session.h"

namespace sivf {
namespace {

// AES-128 comes first because it is the fastest.
constexpr const char* kTls13CipherSuites =
    "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:"
    "TLS_CHACHA20_POLY1305_SHA256";
// Only forward secrecy and authenticated encryption.
constexpr const char* kTls12CipherSuites = "ECDHE+AESGCM:ECDHE+CHACHA20";

absl::Status MakeLoadError(std::string_view role, const Path& path) {
  return absl::InvalidArgumentError(
      absl::StrFormat("cannot load the %s from '%s': %s", role, path.string(),
                      TakeOpenSslError().message()));
}

}  // namespace

absl::StatusOr<TlsContext> TlsContext::CreateForServer(const TlsFiles& files) {
  if (files.certificate.empty()) {
    return absl::InvalidArgumentError("a TLS server requires a certificate");
  }
  TlsContext result;
  SSL_CTX* const context = SSL_CTX_new(TLS_server_method());
  result.context_.reset(context, SSL_CTX_free);
  SIVF_RETURN_IF_ERROR(result.Configure(files));
  SSL_CTX_set_alpn_select_cb(context, TlsSession::SelectProtocol, nullptr);
  if (!files.ca.empty()) {
    SSL_CTX_set_verify(
        context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return result;
}

absl::StatusOr<TlsContext> TlsContext::CreateForClient(const TlsFiles& files) {
  TlsContext result;
  SSL_CTX* const context = SSL_CTX_new(TLS_client_method());
  result.context_.reset(context, SSL_CTX_free);
  SIVF_RETURN_IF_ERROR(result.Configure(files));
  if (files.ca.empty()) SSL_CTX_set_default_verify_paths(context);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  return result;
}

absl::Status TlsContext::Configure(const TlsFiles& files) {
  SSL_CTX* const context = context_.get();
  SIVF_CHECK(context != nullptr &&
             SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1 &&
             SSL_CTX_set_ciphersuites(context, kTls13CipherSuites) == 1 &&
             SSL_CTX_set_cipher_list(context, kTls12CipherSuites) == 1);
  // Connections are persistent, so resumption would gain little. Without it,
  // every handshake verifies the certificates and leaves no state behind.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION |
                                   SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // The default callback would prompt for a passphrase on the terminal.
  SSL_CTX_set_default_passwd_cb(context,
                                [](char*, int, int, void*) { return 0; });

  if (!files.certificate.empty() || !files.private_key.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context,
                                           files.certificate.c_str()) != 1) {
      return MakeLoadError("certificate", files.certificate);
    }
    if (SSL_CTX_use_PrivateKey_file(context, files.private_key.c_str(),
                                    SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context) != 1) {
      return MakeLoadError("certificate's unencrypted private key",
                           files.private_key);
    }
  }
  if (!files.ca.empty() &&
      SSL_CTX_load_verify_file(context, files.ca.c_str()) != 1) {
    return MakeLoadError("CA certificates", files.ca);
  }
  return absl::OkStatus();
}

}  // namespace sivf
