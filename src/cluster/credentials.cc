#include "cluster/credentials.h"

#include <sys/stat.h>

#include <set>

#include "absl/cleanup/cleanup.h"
#include "rpc/certificates.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

constexpr const char* kCaKeyFileName = "ca.key";
constexpr std::chrono::days kAuthorityValidity{20 * 365};
constexpr size_t kApiKeyRandomBytes = 32;

// Returns the contents of `path`, after writing `initial_contents` if it is
// absent.
absl::StatusOr<std::string> ReadOrCreateFile(
    const Path& path, const std::string& initial_contents) {
  FileSystem& file_system = GetPosixFileSystem();
  absl::StatusOr<std::string> contents = ReadWholeFile(file_system, path);
  if (!absl::IsNotFound(contents.status())) return contents;
  SIVF_RETURN_IF_ERROR(
      WriteFileAtomically(file_system, path, initial_contents));
  return initial_contents;
}

absl::StatusOr<CertifiedKey> ReadOrGenerateAuthority(const Path& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const auto certificate = ReadWholeFile(file_system, directory / kCaFileName);
  const auto key = ReadWholeFile(file_system, directory / kCaKeyFileName);
  if (absl::IsNotFound(certificate.status()) &&
      absl::IsNotFound(key.status())) {
    return GenerateAuthority(kAuthorityValidity);
  }
  SIVF_RETURN_IF_ERROR(certificate.status());
  SIVF_RETURN_IF_ERROR(key.status());
  return CertifiedKey{*certificate, *key};
}

absl::Status WriteHostCertificate(const Path& host_directory,
                                  const CertifiedKey& key) {
  FileSystem& file_system = GetPosixFileSystem();
  const TlsFiles files = SecurityOptions{host_directory}.GetTlsFiles();
  SIVF_RETURN_IF_ERROR(file_system.CreateDirectories(host_directory));
  SIVF_RETURN_IF_ERROR(
      WriteFileAtomically(file_system, files.private_key, key.private_key));
  return WriteFileAtomically(file_system, files.certificate, key.certificate);
}

// Creates the cluster's file `name` and each host's copy where they are absent.
absl::Status CreateSharedFile(const CredentialsRequest& request,
                              const char* name,
                              const std::string& initial_contents) {
  SIVF_ASSIGN_OR_RETURN(
      const std::string contents,
      ReadOrCreateFile(request.directory / name, initial_contents));
  for (const std::string& host : request.hosts) {
    const Path copy =
        GetHostCredentialsDirectory(request.directory, host) / name;
    SIVF_RETURN_IF_ERROR(ReadOrCreateFile(copy, contents).status());
  }
  return absl::OkStatus();
}

}  // namespace

TlsFiles SecurityOptions::GetTlsFiles() const {
  if (!HasCredentials()) return {};
  return {.certificate = credentials_directory / "node.pem",
          .private_key = credentials_directory / "node.key",
          .ca = credentials_directory / kCaFileName};
}

absl::Status SecurityOptions::CheckListenHost(const std::string& option_name,
                                              const std::string& host) const {
  if (HasCredentials() || is_insecure || IsLoopbackHost(host))
    return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s is on %s, which is not a loopback address; pass --credentials-dir "
      "(see `sivf credentials`), or --insecure to give full access to everyone "
      "who can connect",
      option_name, host));
}

absl::Status GenerateCredentials(const CredentialsRequest& request) {
  SIVF_ASSIGN_OR_RETURN(const CertifiedKey authority,
                        ReadOrGenerateAuthority(request.directory));
  // Validates every host, which becomes a directory name, before any write.
  std::vector<CertifiedKey> host_keys;
  for (const std::string& host : request.hosts) {
    std::set<std::string> names = {host, "localhost", "127.0.0.1", "::1"};
    names.insert(request.shared_names.begin(), request.shared_names.end());
    SIVF_ASSIGN_OR_RETURN(
        host_keys.emplace_back(),
        IssueCertificate(authority, {names.begin(), names.end()},
                         request.validity));
  }

  const absl::Cleanup restore_umask = [mask = umask(S_IRWXG | S_IRWXO)] {
    umask(mask);
  };
  SIVF_RETURN_IF_ERROR(
      GetPosixFileSystem().CreateDirectories(request.directory));
  SIVF_RETURN_IF_ERROR(ReadOrCreateFile(request.directory / kCaKeyFileName,
                                        authority.private_key)
                           .status());
  for (size_t i = 0; i < request.hosts.size(); ++i) {
    SIVF_RETURN_IF_ERROR(WriteHostCertificate(
        GetHostCredentialsDirectory(request.directory, request.hosts[i]),
        host_keys[i]));
  }
  for (const char* name : {kReadWriteKeyFileName, kReadOnlyKeyFileName}) {
    SIVF_RETURN_IF_ERROR(CreateSharedFile(
        request, name, GenerateRandomHex(kApiKeyRandomBytes) + "\n"));
  }
  return CreateSharedFile(request, kCaFileName, authority.certificate);
}

Path GetHostCredentialsDirectory(const Path& directory,
                                 const std::string& host) {
  return directory / "hosts" / host;
}

}  // namespace sivf
