#include "rpc/certificates.h"

#include <openssl/pem.h>

#include "base/test_support.h"
#include "rpc/openssl_support.h"

namespace sivf {
namespace {

// The result has an invalid signature, which does not matter for an issuer.
std::string RemoveKeyIdentifier(const std::string& pem) {
  const OpenSslPointer<BIO, BIO_vfree> text(BIO_new(BIO_s_mem()));
  BIO_puts(text.get(), pem.c_str());
  const OpenSslPointer<X509, X509_free> certificate(
      PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr));
  X509_EXTENSION_free(X509_delete_ext(
      certificate.get(),
      X509_get_ext_by_NID(certificate.get(), NID_subject_key_identifier, -1)));
  i2d_re_X509_tbs(certificate.get(), nullptr);
  PEM_write_bio_X509(text.get(), certificate.get());
  std::string result(BIO_ctrl_pending(text.get()), '\0');
  BIO_read(text.get(), result.data(), static_cast<int>(result.size()));
  return result;
}

TEST(CertificatesTest, AcceptsAnAuthorityWithoutAKeyIdentifier) {
  constexpr std::chrono::days kValidity(1);
  CertifiedKey authority = GenerateAuthority(kValidity);
  authority.certificate = RemoveKeyIdentifier(authority.certificate);
  EXPECT_OK(IssueCertificate(authority, {"host"}, kValidity));
}

}  // namespace
}  // namespace sivf
