#pragma once

#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "cluster/node_context.h"

namespace sivf {

// Detects a disk that hangs or is very slow, by syncing one byte each second.
// The duration of a segment's sync would not tell a slow disk from a large
// file. Use it on the event loop. See journal/stalled-disks.md.
class DiskMonitor {
 public:
  DiskMonitor(const NodeContext& node, const ClusterDirectory& directory);

  // Returns true from when a sync has taken several seconds until one is
  // faster. A sync that fails promptly is no stall: its callers get an error.
  bool IsStalled() const { return is_stalled_; }

  // Returns Unavailable during a stall, unless half of the nodes are stalled
  // and this one's sync has taken under a minute. An import can slow all disks,
  // and a load balancer must keep the nodes then.
  absl::Status CheckReadiness() const;

 private:
  Task<> ProbeRepeatedly();

  // Updates `is_stall_shared_` from a sample of the nodes while stalled.
  Task<> CompareWithOtherNodes();

  const NodeContext& node_;
  const ClusterDirectory& directory_;
  bool is_probing_ = false;
  int probe_interval_count_ = 0;  // The duration of the present probe.
  bool is_stalled_ = false;
  bool is_stall_shared_ = false;
};

}  // namespace sivf
