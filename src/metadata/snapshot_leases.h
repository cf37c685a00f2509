#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <vector>

#include "base/types.h"
#include "metadata/snapshot.h"

namespace sivf {

// The snapshots that a node keeps for long reads, while their coordinators
// renew them. Performs no I/O and reads no clock. Not thread-safe.
class SnapshotLeases {
 public:
  struct Lease {
    Snapshot snapshot;
    MonotonicTime expiry_time;
  };

  static constexpr size_t kMaxLeaseCount = 1024;

  // `max_bytes` limits the tails and changes that only leases keep in memory.
  // The oldest lease may exceed it, so that one long read always finishes.
  explicit SnapshotLeases(uint64_t max_bytes = uint64_t{256} << 20)
      : max_bytes_(max_bytes) {}

  // Keeps `snapshot` until `expiry_time`, unless the leases are too many.
  void RenewLease(const Snapshot& snapshot, MonotonicTime expiry_time);

  // Removes the expired leases, and the newest of those that exceed the memory
  // limit. `retained` is the oldest snapshot that the node keeps anyway.
  // Returns the removed snapshots, whose destruction may be slow.
  std::vector<Snapshot> RemoveLeases(const Snapshot& retained,
                                     MonotonicTime now);

  // By snapshot index.
  const std::map<LogIndex, Lease>& GetLeases() const { return leases_; }

 private:
  const uint64_t max_bytes_;
  std::map<LogIndex, Lease> leases_;
};

}  // namespace sivf
