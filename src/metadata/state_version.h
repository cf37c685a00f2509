// Keeps the states of all nodes equal during a rolling upgrade: a command that
// an older release would apply differently waits until no such node is left.

#pragma once

#include <cstdint>

#include "base/status.h"
#include "cluster/cluster_directory.h"

namespace sivf {

// Version 1 adds StateLimits, ImportRecord, target_recall and the miss factor
// to release 0.1.0, which has 0. Its nodes also read segments of version 2.
inline constexpr uint32_t kStateLimitsVersion = 1;

// Version 2 adds the fields, commands and file formats whose comments name
// kVerifiedStateVersion. Nodes of version 1 ignore or refuse them.
inline constexpr uint32_t kVerifiedStateVersion = 2;

// The version that this release registers.
inline constexpr uint32_t kStateVersion = kVerifiedStateVersion;

// Returns Unavailable if a node that is not removed last registered a version
// below `required_version`. One that is down counts too: it may return and
// apply the command. Also returns Unavailable before the first view.
inline absl::Status CheckNodesUpgraded(const ClusterDirectory& directory,
                                       uint32_t required_version) {
  const auto view = directory.GetView();
  if (view == nullptr) {
    return absl::UnavailableError(
        "this node has not yet read the releases of the other nodes from etcd");
  }
  for (const auto& [node_id, member] : view->members) {
    if (member.registration.state_version() < required_version &&
        member.MayRun()) {
      return absl::UnavailableError(absl::StrFormat(
          "node %s has an older release, which would apply this request "
          "differently; upgrade it, or run `sivf node remove %s`",
          node_id, node_id));
    }
  }
  return absl::OkStatus();
}

// Returns Unavailable if every node of an older release is removed, or if the
// catalog records that none was left. The logs may then have commands that such
// a node would apply differently.
inline absl::Status CheckUpgradeIsOpen(const ClusterDirectory& directory) {
  if (const auto view = directory.GetView();
      view != nullptr && view->min_state_version < kStateVersion) {
    for (const auto& [node_id, member] : view->members) {
      if (member.registration.state_version() < kStateVersion &&
          member.state != proto::NodeIntent::REMOVED) {
        return absl::OkStatus();
      }
    }
  }
  return absl::UnavailableError(
      "the cluster's upgrade has ended, so a node of an older release "
      "must be upgraded first");
}

}  // namespace sivf
