// The files that secure a cluster. docs/security.md describes them.

#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "base/status.h"
#include "rpc/tls_context.h"

namespace sivf {

// Both a cluster's directory and each host's have these files.
inline constexpr const char* kCaFileName = "ca.pem";
inline constexpr const char* kReadWriteKeyFileName = "read-write.key";
inline constexpr const char* kReadOnlyKeyFileName = "read-only.key";
inline constexpr const char* kNamedKeysFileName = "named.keys";

// The options of every process that listens.
struct SecurityOptions {
  bool HasCredentials() const { return !credentials_directory.empty(); }
  // Returns empty paths if there are no credentials.
  TlsFiles GetTlsFiles() const;

  // Returns FailedPrecondition, which names `option_name`, if listening on
  // `host` would expose an unprotected port to other machines without consent.
  absl::Status CheckListenHost(const std::string& option_name,
                               const std::string& host) const;

  Path credentials_directory;  // One host's.
  bool is_insecure = false;
};

struct CredentialsRequest {
  Path directory;
  std::vector<std::string> hosts;
  // Further names in every certificate, such as a load balancer's.
  std::vector<std::string> shared_names;
  std::chrono::days validity{825};
};

// Creates the authority and the API keys in `request.directory` on the first
// run, and a directory with a new certificate for each host. Keeps an existing
// host's ca.pem and API keys. Returns FailedPrecondition, and writes nothing,
// if a new host needs one of those files and its copies differ. Only the owner
// can read the new files. Not thread-safe, because it changes the umask.
absl::Status GenerateCredentials(const CredentialsRequest& request);

// Returns the directory that GenerateCredentials creates for `host`.
Path GetHostCredentialsDirectory(const Path& directory,
                                 const std::string& host);

}  // namespace sivf
