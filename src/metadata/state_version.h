// Keeps the states of all nodes equal during a rolling upgrade: a command that
// an older release would apply differently waits until no such node runs.

#pragma once

#include <algorithm>
#include <cstdint>

#include "cluster/cluster_directory.h"

namespace sivf {

// Version 1 adds StateLimits, ImportRecord, target_recall and the miss factor
// to release 0.1.0, which has 0.
inline constexpr uint32_t kStateVersion = 1;

inline bool HasOutdatedLiveNode(const ClusterDirectory& directory) {
  const auto view = directory.GetView();
  return view != nullptr &&
         std::ranges::any_of(view->members, [](const auto& entry) {
           return entry.second.is_live &&
                  entry.second.registration.state_version() < kStateVersion;
         });
}

}  // namespace sivf
