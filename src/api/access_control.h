// Decides which calls a client may make, for every protocol of the public API.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "cluster/key_file.h"
#include "rpc/certificate_expiry.h"
#include "rpc/tls_context.h"

namespace sivf {

// What a call requires and a key grants. Each includes those before it.
enum class Permission : uint8_t {
  // Starts at 1, so that an omitted initializer is not a permission.
  kPublic = 1,  // Reveals nothing about the data or the cluster.
  kRead,
  kWrite,
};

inline constexpr const char* kMissingKeyMessage =
    "the request has no API key, expected the header "
    "'Authorization: Bearer KEY'";

// What one API key permits. Defined in access_control.cc.
struct KeyGrant;

// The sender of a request. The checks return PermissionDenied, and log that
// under the key's name. Thread-safe.
class Caller {
 public:
  Caller() = default;  // May do everything.
  explicit Caller(std::shared_ptr<const KeyGrant> grant)
      : grant_(std::move(grant)) {}

  bool HasPermission(Permission required) const;
  absl::Status CheckPermission(Permission required) const;

  // Returns the collections and aliases to which the key is limited, if it is.
  std::span<const std::string> GetScope() const;
  bool IsInScope(std::string_view name) const;
  absl::Status CheckScope(std::string_view name) const;
  absl::Status CheckUnlimitedScope() const;

  // Logs a permitted call under the key's name: each one that
  // `is_administrative`, and one of the others per minute.
  void LogCall(std::string_view method, std::string_view target,
               bool is_administrative) const;

 private:
  absl::Status MakeDenial(const std::string& reason) const;

  std::shared_ptr<const KeyGrant> grant_;
};

// The keys that a node accepts. Without keys, it permits everything. The const
// methods are thread-safe. Copies share the keys that they have.
class ApiKeys {
 public:
  static constexpr size_t kMinKeyBytes = 16;
  static constexpr size_t kMaxKeyBytes = 128;

  // Grants `permission` on all collections to the keys in `text`; see
  // ParseApiKeys. The name of each is `source_name` and its number. Returns
  // InvalidArgument, which quotes no key, if `text` is blank or a key is
  // invalid.
  absl::Status AddKeys(std::string_view text, Permission permission,
                       KeyLayout layout = KeyLayout::kSeveralPerLine,
                       std::string_view source_name = "key");

  // The same for lines of the form "NAME read-only|read-write COLLECTIONS KEY",
  // with "*" or a comma-separated list for COLLECTIONS. `text` may be blank.
  absl::Status AddNamedKeys(std::string_view text);

  // Replaces the keys of all copies by those of `other`. If that has none, all
  // keys are refused. Requires !IsEmpty().
  void ReplaceKeys(const ApiKeys& other) const;

  // Returns whether no key was ever added.
  bool IsEmpty() const { return table_ == nullptr; }

  // Returns Unauthenticated if `token` is empty or no key. The running time
  // does not depend on the contents or the lengths of the keys.
  absl::StatusOr<Caller> Authenticate(std::string_view token) const;

  // Also returns PermissionDenied if `token` does not grant `required` on any
  // collection.
  absl::Status CheckAccess(std::string_view token, Permission required) const;

 private:
  struct Entry;
  struct Table;

  absl::Status AddEntries(const std::vector<Entry>& entries);

  std::shared_ptr<Table> table_;
};

// Returns InvalidArgument unless `name` matches [A-Za-z0-9_-]{1,64}.
absl::Status ValidateCollectionName(std::string_view name);

// Returns the token in `authorization`, the value of that header, or "" unless
// it has the scheme Bearer.
std::string_view ParseBearerToken(std::string_view authorization);

// How a node protects its public API. The default is no protection.
struct ApiSecurity {
  TlsContext tls;
  ApiKeys keys;
  std::vector<CertificateExpiry> certificates;  // All that the node uses.
  // If set, a request may name no other host that could be a public domain.
  std::optional<std::vector<std::string>> own_host_names;
};

}  // namespace sivf
