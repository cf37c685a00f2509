// Decides which calls a client may make, for every protocol of the public API.

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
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

// The keys that a node accepts. The const methods are thread-safe.
class ApiKeys {
 public:
  static constexpr size_t kMinKeyBytes = 16;
  static constexpr size_t kMaxKeyBytes = 128;

  // Grants `permission` to the keys in `text`; see ParseApiKeys. Returns
  // InvalidArgument, which quotes no key, if `text` is blank or a key is
  // invalid.
  absl::Status AddKeys(std::string_view text, Permission permission,
                       KeyLayout layout = KeyLayout::kSeveralPerLine);

  bool IsEmpty() const { return entries_.empty(); }

  // Returns Unauthenticated if `token` is empty or no key, and PermissionDenied
  // if it does not grant `required`. Without keys, permits everything. The
  // running time does not depend on the contents or the lengths of the keys.
  absl::Status CheckAccess(std::string_view token, Permission required) const;

 private:
  // The key, zeros, and its length in the last byte.
  using PaddedKey = std::array<char, kMaxKeyBytes + 1>;

  struct Entry {
    PaddedKey key;
    Permission permission;
  };

  static PaddedKey PadKey(std::string_view key);

  std::vector<Entry> entries_;
};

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
