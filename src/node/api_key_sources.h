// The files and environment variables that define a node's API keys.

#pragma once

#include "api/access_control.h"
#include "cluster/credentials.h"

namespace sivf {

// Returns FailedPrecondition if a source exists, or `options` have credentials
// without --insecure, but there is no key.
absl::StatusOr<ApiKeys> LoadApiKeys(const SecurityOptions& options);

// Makes the nonempty `keys` follow the files within two seconds. While a file
// is invalid or unreadable, the keys remain as they are.
[[noreturn]] void ReloadApiKeysForever(const SecurityOptions& options,
                                       const ApiKeys& keys);

}  // namespace sivf
