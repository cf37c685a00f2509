#pragma once

#include <vector>

#include "base/task.h"
#include "cluster/node_context.h"
#include "quarantine/quarantine.h"

namespace sivf {

// Calls Quarantine::SetAside on the node's disk executor, with a new nonce.
Task<absl::Status> SetFilesAside(const NodeContext& node,
                                 SetAsideRequest request);

// Periodically removes the expiring entries of a running node's quarantine, and
// lists the others. Use it on the event loop.
class QuarantineMonitor {
 public:
  explicit QuarantineMonitor(NodeContext node);

  // Returns the entries of a few seconds ago or later.
  const std::vector<QuarantineEntry>& GetEntries() const { return entries_; }

 private:
  Task<> Run();

  const NodeContext node_;
  std::vector<QuarantineEntry> entries_;
};

}  // namespace sivf
