#include "cluster/credentials.h"

#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <set>

#include "absl/cleanup/cleanup.h"
#include "rpc/certificates.h"
#include "rpc/tcp_socket.h"

namespace sivf {
namespace {

constexpr const char* kCaKeyFileName = "ca.key";
constexpr const char* kHostsDirectoryName = "hosts";
constexpr std::chrono::days kAuthorityValidity{20 * 365};
constexpr size_t kApiKeyRandomBytes = 32;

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

// The contents of a file, or nothing if it is absent.
using OptionalFile = std::optional<std::string>;

absl::StatusOr<OptionalFile> ReadOptionalFile(const Path& path) {
  absl::StatusOr<std::string> contents =
      ReadWholeFile(GetPosixFileSystem(), path);
  if (absl::IsNotFound(contents.status())) return std::nullopt;
  return contents;
}

// Returns the hosts whose directories are complete. ca.pem is written last, but
// an operator may have supplied it before the first certificate.
absl::StatusOr<std::vector<std::string>> ListExistingHosts(
    const Path& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  auto hosts = file_system.ListDirectory(directory / kHostsDirectoryName);
  if (absl::IsNotFound(hosts.status())) return std::vector<std::string>();
  SIVF_RETURN_IF_ERROR(hosts.status());
  std::erase_if(*hosts, [&](const std::string& host) {
    const SecurityOptions options{GetHostCredentialsDirectory(directory, host)};
    const TlsFiles files = options.GetTlsFiles();
    return !file_system.GetFileVersion(files.ca).ok() ||
           !file_system.GetFileVersion(files.certificate).ok();
  });
  return hosts;
}

struct PendingFile {
  Path path;
  std::string contents;
};

// Appends to `files` the cluster's file `name` if this is the first run and it
// has `initial_contents`, and its copy for each new host that lacks one. An
// existing host's files stay as they are, since removing or changing one
// revokes access. For the same reason, a new host gets a copy only if all
// existing hosts have that very file.
absl::Status PlanSharedFile(const CredentialsRequest& request,
                            const std::vector<std::string>& existing_hosts,
                            const char* name, OptionalFile initial_contents,
                            std::vector<PendingFile>& files) {
  const auto get_host_path = [&](const std::string& host) {
    return GetHostCredentialsDirectory(request.directory, host) / name;
  };
  const Path path = request.directory / name;
  SIVF_ASSIGN_OR_RETURN(OptionalFile contents, ReadOptionalFile(path));
  if (!contents.has_value() && initial_contents.has_value() &&
      existing_hosts.empty()) {
    contents = std::move(initial_contents);
    files.push_back({path, *contents});
  }
  std::vector<Path> missing_copies;
  for (const std::string& host : request.hosts) {
    if (std::ranges::find(existing_hosts, host) != existing_hosts.end())
      continue;
    SIVF_ASSIGN_OR_RETURN(const OptionalFile copy,
                          ReadOptionalFile(get_host_path(host)));
    if (!copy.has_value()) missing_copies.push_back(get_host_path(host));
  }
  if (missing_copies.empty()) return absl::OkStatus();
  for (const std::string& host : existing_hosts) {
    SIVF_ASSIGN_OR_RETURN(const OptionalFile copy,
                          ReadOptionalFile(get_host_path(host)));
    if (copy == contents) continue;
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s differs from %s, so one of them may grant revoked access; make "
        "them equal, or create %s yourself",
        path.string(), get_host_path(host).string(),
        missing_copies.front().string()));
  }
  if (!contents.has_value()) return absl::OkStatus();
  for (const Path& copy : missing_copies) files.push_back({copy, *contents});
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
  SIVF_ASSIGN_OR_RETURN(const std::vector<std::string> existing_hosts,
                        ListExistingHosts(request.directory));
  std::vector<PendingFile> files;
  const Path ca_key_path = request.directory / kCaKeyFileName;
  SIVF_ASSIGN_OR_RETURN(const OptionalFile ca_key,
                        ReadOptionalFile(ca_key_path));
  if (!ca_key.has_value() && !existing_hosts.empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s is absent, expected the authority that host %s trusts",
        ca_key_path.string(), existing_hosts.front()));
  }
  if (!ca_key.has_value())
    files.push_back({ca_key_path, authority.private_key});
  for (const char* name : {kReadWriteKeyFileName, kReadOnlyKeyFileName}) {
    SIVF_RETURN_IF_ERROR(
        PlanSharedFile(request, existing_hosts, name,
                       GenerateRandomHex(kApiKeyRandomBytes) + "\n", files));
  }
  SIVF_RETURN_IF_ERROR(PlanSharedFile(request, existing_hosts,
                                      kNamedKeysFileName, std::nullopt, files));
  SIVF_RETURN_IF_ERROR(PlanSharedFile(request, existing_hosts, kCaFileName,
                                      authority.certificate, files));

  const absl::Cleanup restore_umask = [mask = umask(S_IRWXG | S_IRWXO)] {
    umask(mask);
  };
  SIVF_RETURN_IF_ERROR(
      GetPosixFileSystem().CreateDirectories(request.directory));
  for (size_t i = 0; i < request.hosts.size(); ++i) {
    SIVF_RETURN_IF_ERROR(WriteHostCertificate(
        GetHostCredentialsDirectory(request.directory, request.hosts[i]),
        host_keys[i]));
  }
  for (const auto& [path, contents] : files) {
    SIVF_RETURN_IF_ERROR(
        WriteFileAtomically(GetPosixFileSystem(), path, contents));
  }
  return absl::OkStatus();
}

Path GetHostCredentialsDirectory(const Path& directory,
                                 const std::string& host) {
  return directory / kHostsDirectoryName / host;
}

}  // namespace sivf
