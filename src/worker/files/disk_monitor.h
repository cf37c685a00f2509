#pragma once

#include "base/task.h"
#include "cluster/node_context.h"

namespace sivf {

// Detects a disk that hangs or is very slow, by syncing one byte each second.
// The duration of a segment's sync would not tell a slow disk from a large
// file. Use it on the event loop. See journal/stalled-disks.md.
class DiskMonitor {
 public:
  explicit DiskMonitor(const NodeContext& node);

  // Returns Unavailable from when a sync has taken several seconds until one is
  // faster. A sync that fails promptly is no stall: its callers get an error.
  absl::Status CheckDisk() const;

 private:
  Task<> ProbeRepeatedly();

  const NodeContext& node_;
  bool is_probing_ = false;
  bool is_stalled_ = false;
};

}  // namespace sivf
