// Keeps a write that was sent through an alias from being applied after its
// retry was refused. See journal/aliases.md.

#pragma once

#include "base/status.h"
#include "sivf/command.pb.h"
#include "sivf/manifest.pb.h"

namespace sivf {

inline void RaiseAliasFence(const proto::AliasVersion& version,
                            proto::Manifest& manifest) {
  for (proto::AliasVersion& fence : *manifest.mutable_alias_fences()) {
    if (fence.alias_id() != version.alias_id()) continue;
    if (fence.index() < version.index()) fence = version;
    return;
  }
  *manifest.add_alias_fences() = version;
}

// Returns AlreadyExists if `command` was sent through an alias that has named
// another collection since.
inline absl::Status CheckAliasFence(const proto::Command& command,
                                    const proto::Manifest& manifest) {
  if (!command.has_alias_version()) return absl::OkStatus();
  for (const proto::AliasVersion& fence : manifest.alias_fences()) {
    if (fence.alias_id() == command.alias_version().alias_id() &&
        fence.index() > command.alias_version().index()) {
      return absl::AlreadyExistsError(
          "session_id belongs to another collection than the one that the "
          "alias names now; open a new session");
    }
  }
  return absl::OkStatus();
}

}  // namespace sivf
