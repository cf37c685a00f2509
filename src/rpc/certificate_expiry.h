// The times at which a node's certificates expire.

#pragma once

#include <span>
#include <string>
#include <vector>

#include "absl/time/time.h"
#include "base/file_system.h"
#include "base/status.h"

namespace sivf {

inline constexpr absl::Duration kCertificateWarningPeriod =
    absl::Hours(30 * 24);

struct CertificateExpiry {
  std::string role;  // "node", "ca" or "api".
  absl::Time time;
};

// Returns the earliest expiry of the certificates in the PEM file at `path`.
absl::StatusOr<absl::Time> ReadCertificateExpiry(const Path& path);

// Returns a message for each certificate that has expired at `now`, or expires
// within kCertificateWarningPeriod.
std::vector<std::string> ListCertificateWarnings(
    std::span<const CertificateExpiry> certificates, absl::Time now);

}  // namespace sivf
