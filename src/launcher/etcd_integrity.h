// Detects members whose database, which has no checksum, is corrupt. A member
// that is slow or paused causes an error, never a verdict.
// journal/bug-flipped-index-freezes-etcd-member.md has the argument. The
// functions block, and take serving voters of one cluster.

#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "launcher/etcd_members.h"

namespace sivf {

// Returns whether two members have the same keys and history. Writes nothing.
absl::StatusOr<bool> HaveEqualEtcdStores(const EtcdMember& left,
                                         const EtcdMember& right);

// Returns the name of a member that skips writes, or whose store differs from
// the equal stores of both others. Returns DataLoss if stores differ without
// such a majority. Writes one key. `voters` may have one element only if the
// cluster has no other voter.
absl::StatusOr<std::optional<std::string>> FindCorruptEtcdMember(
    std::span<const EtcdMember> voters);

// Returns whether a current value of `member`, and none of `partner`, fails the
// checksum that the nodes store with it.
absl::StatusOr<bool> IsRefutedByChecksum(const EtcdMember& member,
                                         const EtcdMember& partner);

// Discards the overwritten values, and so any difference among them.
absl::Status CompactEtcdHistory(const EtcdMember& voter);

// Watches one run of the member `index` for what etcd's leader does wrong.
class EtcdLeaderMonitor {
 public:
  EtcdLeaderMonitor(const EtcdMembers& members, size_t index)
      : members_(members), index_(index) {}

  // Call it periodically while the member serves. If it leads, discards all but
  // the latest revisions once there are many. etcd itself compacts only every
  // five minutes.
  absl::Status LimitHistory();

  // Returns true once if another member has a later term than the one in which
  // this one leads, as far as is known. Its disk then blocks it, and it takes
  // all leases for expired (etcd issue 15247). It would have the new leader
  // revoke them once the disk responds.
  bool DetectStalledLeader();

 private:
  // Updates `leader_term_`, and returns the member's revision.
  absl::StatusOr<int64_t> RefreshStatus();

  const EtcdMembers& members_;
  const size_t index_;
  int64_t leader_term_ = 0;  // 0 unless it led at its last response.
  int64_t compacted_revision_ = 0;
};

// Returns whether `voter` is far from its first snapshot, so that a new member
// would replay its log instead of copying its database.
bool HasWholeEtcdLog(const EtcdMember& voter);

// Returns whether the write-ahead log in `data_directory` lacks an entry that
// the running `member` has applied. A concurrent write can cause a false true.
absl::StatusOr<bool> IsEtcdLogDamaged(const EtcdMember& member,
                                      const Path& data_directory);

}  // namespace sivf
