#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "cluster/node_context.h"
#include "worker/files/disk_call_tracker.h"

namespace sivf {

// Detects a disk that hangs, fails or is very slow, by syncing and reading one
// byte each second and by the calls on data files that never return. Use it on
// the event loop. See journal/stalled-disks.md.
class DiskMonitor {
 public:
  // Calls `on_failure` after each sync that fails, and when one hangs.
  DiskMonitor(const NodeContext& node, const ClusterDirectory& directory,
              std::function<void()> on_failure);

  // Returns true from when a sync has taken several seconds, or probes have
  // failed for as long, until one succeeds faster, and while a tracked call is
  // overdue. A full disk is no stall: moving its files would fill the other
  // disks.
  bool IsStalled() const { return is_stalled_ || overdue_path_.has_value(); }

  const std::shared_ptr<DiskCallTracker>& GetCallTracker() const {
    return call_tracker_;
  }

  // Returns Unavailable during a stall, unless half of the nodes are stalled
  // and this one's sync has taken under a minute. An import can slow all disks,
  // and a load balancer must keep the nodes then.
  absl::Status CheckReadiness() const;

 private:
  Task<> ProbeRepeatedly();
  void CheckCalls();

  void HandleProbeResult(const absl::Status& status);
  absl::Status MakeStallError() const;

  // Calls CheckCalls each second, and updates `is_stall_shared_` from a sample
  // of the nodes while stalled.
  Task<> CompareWithOtherNodes();

  const NodeContext& node_;
  const ClusterDirectory& directory_;
  const std::function<void()> on_failure_;
  const std::shared_ptr<DiskCallTracker> call_tracker_ =
      std::make_shared<DiskCallTracker>();
  std::optional<Path> overdue_path_;
  absl::Status last_error_;
  int failure_count_ = 0;  // Of consecutive probes.
  bool is_probing_ = false;
  int probe_interval_count_ = 0;  // The duration of the present probe.
  bool is_stalled_ = false;
  bool is_stall_shared_ = false;
};

}  // namespace sivf
