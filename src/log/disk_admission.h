// How a leader keeps the replicas' last disk space for the entries that free
// space. A replica cannot skip an entry, so only the leader can refuse one.

#pragma once

#include <cstdint>

#include "base/disk_budget.h"
#include "log/configuration.h"

namespace sivf::replication {

// What a leader knows about one replica's disk.
struct ReplicaDisk {
  bool is_responsive = false;  // The other fields are unset otherwise.
  bool has_storage_error = false;
  DiskSpace space;
};

using DiskObserver = absl::FunctionRef<ReplicaDisk(const NodeId&)>;

// Returns false if every quorum contains a disk that is full or fails.
bool IsQuorumWritable(const Configuration& configuration,
                      DiskObserver observe_disk);

// Removes the proposals from `request` for whose priority too few replicas have
// space after `pending_byte_count` more bytes, and lists them in `response`.
void RemoveRefusedProposals(const Configuration& configuration,
                            DiskObserver observe_disk,
                            uint64_t pending_byte_count,
                            proto::LogProposeRequest& request,
                            proto::LogProposeResponse& response);

}  // namespace sivf::replication
