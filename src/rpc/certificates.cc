#include "rpc/certificates.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/asio/ip/address.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/strip.h"
#include "base/logging.h"
#include "rpc/openssl_support.h"

namespace sivf {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_vfree>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// A new certificate is valid on a machine whose clock is behind by this much.
constexpr std::chrono::seconds kMaxClockSkew = std::chrono::days(1);
constexpr size_t kSerialNumberBytes = 16;
constexpr size_t kMaxHostNameBytes = 253;

// Builds the certificate of a new key. Its calls fail only without memory.
class CertificateBuilder {
 public:
  CertificateBuilder(const std::string& organization,
                     std::chrono::days validity)
      : key_(EVP_EC_gen("P-256")), certificate_(X509_new()) {
    X509* const certificate = certificate_.get();
    const OpenSslPointer<ASN1_INTEGER, ASN1_INTEGER_free> serial_number(
        s2i_ASN1_INTEGER(
            nullptr, ("0x" + GenerateRandomHex(kSerialNumberBytes)).c_str()));
    SIVF_CHECK(key_ && certificate && serial_number);
    SIVF_CHECK(X509_set_version(certificate, X509_VERSION_3) &&
               X509_set_serialNumber(certificate, serial_number.get()) &&
               X509_set_pubkey(certificate, key_.get()) &&
               X509_gmtime_adj(X509_getm_notBefore(certificate),
                               -kMaxClockSkew.count()) &&
               X509_gmtime_adj(X509_getm_notAfter(certificate),
                               std::chrono::seconds(validity).count()) &&
               X509_NAME_add_entry_by_txt(
                   X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                   reinterpret_cast<const unsigned char*>(organization.c_str()),
                   -1, -1, 0));
  }

  void AddExtension(int extension_id, const std::string& value) {
    AddExtension(extension_id, value, /*issuer=*/nullptr);
  }

  CertifiedKey SignWithOwnKey() { return Sign(*certificate_, *key_); }

  CertifiedKey Sign(X509& issuer, EVP_PKEY& issuer_key) {
    AddExtension(NID_subject_key_identifier, "hash");
    if (X509_get_ext_by_NID(&issuer, NID_subject_key_identifier, -1) >= 0) {
      AddExtension(NID_authority_key_identifier, "keyid:always", &issuer);
    }
    const BioPointer certificate_text(BIO_new(BIO_s_mem()));
    const BioPointer key_text(BIO_new(BIO_s_mem()));
    SIVF_CHECK(X509_set_issuer_name(certificate_.get(),
                                    X509_get_subject_name(&issuer)) &&
               X509_sign(certificate_.get(), &issuer_key, /*md=*/nullptr) &&
               PEM_write_bio_X509(certificate_text.get(), certificate_.get()) &&
               PEM_write_bio_PrivateKey(key_text.get(), key_.get(), nullptr,
                                        nullptr, 0, nullptr, nullptr));
    return {GetText(*certificate_text), GetText(*key_text)};
  }

 private:
  static std::string GetText(BIO& bio) {
    BUF_MEM* buffer = nullptr;
    BIO_get_mem_ptr(&bio, &buffer);
    return {buffer->data, buffer->length};
  }

  void AddExtension(int extension_id, const std::string& value, X509* issuer) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate_.get(), nullptr, nullptr, 0);
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
    SIVF_CHECK(extension &&
               X509_add_ext(certificate_.get(), extension.get(), -1));
  }

  KeyPointer key_;
  CertificatePointer certificate_;
};

BioPointer OpenText(const std::string& text) {
  return BioPointer(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

absl::StatusOr<std::string> FormatAlternativeName(const std::string& host) {
  boost::system::error_code error;
  boost::asio::ip::make_address(host, error);
  // A certificate cannot hold the zone of an IPv6 address.
  if (!error && host.find('%') == std::string::npos) return "IP:" + host;
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' ||
           character == '-' || character == '_';
  };
  if (!host.empty() && host.size() <= kMaxHostNameBytes &&
      absl::ascii_isalnum(host.front()) &&
      std::ranges::all_of(host, is_valid)) {
    // RFC 5280, section 4.2.1.6, permits no final dot.
    return absl::StrCat("DNS:", absl::StripSuffix(host, "."));
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("host '%s' is invalid, expected a host name or an IP "
                      "address without a port",
                      host));
}

}  // namespace

CertifiedKey GenerateAuthority(std::chrono::days validity) {
  // Distinct names let one file hold the old and the new authority.
  CertificateBuilder builder("sivf authority " + GenerateRandomHex(4),
                             validity);
  builder.AddExtension(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  builder.AddExtension(NID_key_usage, "critical,keyCertSign");
  return builder.SignWithOwnKey();
}

absl::StatusOr<CertifiedKey> IssueCertificate(
    const CertifiedKey& authority, const std::vector<std::string>& hosts,
    std::chrono::days validity) {
  const CertificatePointer issuer(PEM_read_bio_X509(
      OpenText(authority.certificate).get(), nullptr, nullptr, nullptr));
  const KeyPointer issuer_key(PEM_read_bio_PrivateKey(
      OpenText(authority.private_key).get(), nullptr, nullptr, nullptr));
  if (issuer == nullptr || issuer_key == nullptr ||
      X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return absl::InvalidArgumentError(
        "the authority is not a certificate with its private key: " +
        TakeOpenSslError().message());
  }
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    SIVF_ASSIGN_OR_RETURN(names.emplace_back(), FormatAlternativeName(host));
  }
  CertificateBuilder builder("sivf node", validity);
  builder.AddExtension(NID_basic_constraints, "critical,CA:FALSE");
  builder.AddExtension(NID_key_usage, "critical,digitalSignature");
  builder.AddExtension(NID_ext_key_usage, "serverAuth,clientAuth");
  builder.AddExtension(NID_subject_alt_name, absl::StrJoin(names, ","));
  return builder.Sign(*issuer, *issuer_key);
}

std::string GenerateRandomHex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  SIVF_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()),
                        static_cast<int>(byte_count)) == 1);
  return absl::BytesToHexString(bytes);
}

}  // namespace sivf
