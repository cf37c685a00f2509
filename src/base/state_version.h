#pragma once

#include <cstdint>
#include <string>

#include "absl/strings/str_format.h"

namespace sivf {

// Nodes form a cluster only if this value is equal. It marks each frame,
// registration, job and data directory, and rises with each minor release; see
// docs/file-formats.md#state-version.
inline constexpr uint32_t kStateVersion = 4;

// Returns the name of the release that has `state_version`.
inline std::string FormatRelease(uint32_t state_version) {
  return absl::StrFormat("release 0.%d", uint64_t{state_version} + 1);
}

}  // namespace sivf
