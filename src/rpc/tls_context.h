#pragma once

#include <memory>

#include "base/file_system.h"
#include "base/status.h"

struct ssl_ctx_st;  // NOLINT(readability-identifier-naming)

namespace sivf {

// Paths of PEM files. An empty path means that the file is not used.
struct TlsFiles {
  Path certificate;  // This side's, followed by any intermediate ones.
  Path private_key;  // Not encrypted.
  Path ca;           // The authorities that may sign the peer's certificate.
};

// The settings for one side of TLS 1.2 or 1.3 connections. Copies share them.
// A default-constructed context stands for plaintext. Thread-safe.
class TlsContext {
 public:
  TlsContext() = default;

  // Requires a certificate and a private key. With `files.ca`, each client must
  // present a certificate. Returns InvalidArgument for an unusable file.
  static absl::StatusOr<TlsContext> CreateForServer(const TlsFiles& files);

  // Without `files.ca`, trusts the operating system's authorities.
  static absl::StatusOr<TlsContext> CreateForClient(const TlsFiles& files);

  bool IsEnabled() const { return context_ != nullptr; }

 private:
  friend class TlsSession;

  absl::Status Configure(const TlsFiles& files);

  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace sivf
