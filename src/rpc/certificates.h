// Generation of X.509 certificates with P-256 keys.

#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/status.h"

namespace sivf {

// Both are in PEM format.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

// Returns a self-signed authority that cannot sign further authorities.
CertifiedKey GenerateAuthority(std::chrono::days validity);

// Returns a new key for a TLS server and client, which `authority` certifies
// for `hosts`, each a host name or an IP address. Returns InvalidArgument if
// `authority` is malformed or a host is invalid.
absl::StatusOr<CertifiedKey> IssueCertificate(
    const CertifiedKey& authority, const std::vector<std::string>& hosts,
    std::chrono::days validity);

// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string GenerateRandomHex(size_t byte_count);

}  // namespace sivf
