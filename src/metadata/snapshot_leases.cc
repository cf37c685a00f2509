#include "metadata/snapshot_leases.h"

#include <iterator>
#include <utility>

#include "metadata/snapshot_memory.h"

namespace sivf {

void SnapshotLeases::RenewLease(const Snapshot& snapshot,
                                MonotonicTime expiry_time) {
  if (leases_.size() < kMaxLeaseCount || leases_.contains(snapshot.index)) {
    leases_[snapshot.index] = {snapshot, expiry_time};
  }
}

std::vector<Snapshot> SnapshotLeases::RemoveLeases(const Snapshot& retained,
                                                   MonotonicTime now) {
  std::vector<Snapshot> removed;
  const auto remove_lease = [&](auto lease) {
    removed.push_back(std::move(lease->second.snapshot));
    return leases_.erase(lease);
  };
  for (auto lease = leases_.begin(); lease != leases_.end();) {
    lease = lease->second.expiry_time < now ? remove_lease(lease)
                                            : std::next(lease);
  }

  // Each lease is charged for what the next one does not hold too.
  const auto end = leases_.lower_bound(retained.index);
  if (end == leases_.begin()) return removed;
  const Snapshot* previous = &leases_.begin()->second.snapshot;
  uint64_t earlier_bytes = 0;
  for (auto lease = std::next(leases_.begin()); lease != end;) {
    const Snapshot& snapshot = lease->second.snapshot;
    const uint64_t previous_bytes = EstimateUnsharedBytes(*previous, snapshot);
    // A lease that shares all of its predecessor's memory adds little to it.
    if (previous_bytes > 0 &&
        earlier_bytes + previous_bytes +
                EstimateUnsharedBytes(snapshot, retained) >
            max_bytes_) {
      lease = remove_lease(lease);
      continue;
    }
    earlier_bytes += previous_bytes;
    previous = &snapshot;
    ++lease;
  }
  return removed;
}

}  // namespace sivf
