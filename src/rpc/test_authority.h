#pragma once

#include <chrono>
#include <string>

#include "base/logging.h"
#include "base/temporary_directory.h"
#include "rpc/certificates.h"
#include "rpc/tls_context.h"

namespace sivf {

// A certificate authority for tests and benchmarks.
class TestAuthority {
 public:
  // Returns the files of a new certificate for `host`, and of this authority.
  TlsFiles IssueFiles(const std::string& host = "127.0.0.1",
                      std::chrono::days validity = kValidity) const {
    const CertifiedKey key = *IssueCertificate(authority_, {host}, validity);
    return {WriteFile(key.certificate), WriteFile(key.private_key), ca_file_};
  }

  const Path& GetCaFile() const { return ca_file_; }

 private:
  static constexpr std::chrono::days kValidity{1};

  Path WriteFile(const std::string& contents) const {
    Path path = directory_.GetPath() / GenerateRandomHex(8);
    SIVF_CHECK(WriteFileAtomically(GetPosixFileSystem(), path, contents).ok());
    return path;
  }

  const TemporaryDirectory directory_;
  const CertifiedKey authority_ = GenerateAuthority(kValidity);
  const Path ca_file_ = WriteFile(authority_.certificate);
};

}  // namespace sivf
