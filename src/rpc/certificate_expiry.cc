#include "rpc/certificate_expiry.h"

#include <openssl/pem.h>

#include <algorithm>
#include <ctime>

#include "rpc/openssl_support.h"

namespace sivf {

absl::StatusOr<absl::Time> ReadCertificateExpiry(const Path& path) {
  const OpenSslPointer<BIO, BIO_free_all> file(BIO_new_file(path.c_str(), "r"));
  absl::Time expiry = absl::InfiniteFuture();
  while (file != nullptr) {
    const OpenSslPointer<X509, X509_free> certificate(
        PEM_read_bio_X509_AUX(file.get(), nullptr, nullptr, nullptr));
    std::tm time{};
    if (certificate == nullptr ||
        ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time) != 1) {
      break;
    }
    expiry = std::min(expiry, absl::FromTM(time, absl::UTCTimeZone()));
  }
  // The end of the file also leaves an error in the queue.
  const auto error = TakeOpenSslError();
  if (expiry != absl::InfiniteFuture()) return expiry;
  return absl::InvalidArgumentError(
      absl::StrFormat("cannot read a certificate from '%s': %s", path.string(),
                      error.message()));
}

std::vector<std::string> ListCertificateWarnings(
    std::span<const CertificateExpiry> certificates, absl::Time now) {
  std::vector<std::string> warnings;
  for (const auto& [role, time] : certificates) {
    if (time - now > kCertificateWarningPeriod) continue;
    warnings.push_back(absl::StrFormat(
        "the %s certificate %s at %s; renew it and restart the node", role,
        time > now ? "expires" : "expired",
        absl::FormatTime("%Y-%m-%d %H:%M UTC", time, absl::UTCTimeZone())));
  }
  return warnings;
}

}  // namespace sivf
