#pragma once

#include <functional>

#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "cluster/node_context.h"

namespace sivf {

// Detects a disk that hangs, fails or is very slow, by syncing one byte each
// second. The duration of a segment's sync would not tell a slow disk from a
// large file. Use it on the event loop. See journal/stalled-disks.md.
class DiskMonitor {
 public:
  // Calls `on_failure` after each sync that fails.
  DiskMonitor(const NodeContext& node, const ClusterDirectory& directory,
              std::function<void()> on_failure);

  // Returns true from when a sync has taken several seconds, or syncs have
  // failed for as long, until one succeeds faster. A full disk is no stall:
  // moving its files would fill the other disks.
  bool IsStalled() const { return is_stalled_; }

  // Returns Unavailable during a stall, unless half of the nodes are stalled
  // and this one's sync has taken under a minute. An import can slow all disks,
  // and a load balancer must keep the nodes then.
  absl::Status CheckReadiness() const;

 private:
  Task<> ProbeRepeatedly();

  void HandleProbeResult(const absl::Status& status);
  absl::Status MakeStallError() const;

  // Updates `is_stall_shared_` from a sample of the nodes while stalled.
  Task<> CompareWithOtherNodes();

  const NodeContext& node_;
  const ClusterDirectory& directory_;
  const std::function<void()> on_failure_;
  absl::Status last_error_;
  int failure_count_ = 0;  // Of consecutive probes.
  bool is_probing_ = false;
  int probe_interval_count_ = 0;  // The duration of the present probe.
  bool is_stalled_ = false;
  bool is_stall_shared_ = false;
};

}  // namespace sivf
