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

// Returns whether `voter` is far from its first snapshot, so that a new member
// would replay its log instead of copying its database.
bool HasWholeEtcdLog(const EtcdMember& voter);

// Returns whether the write-ahead log in `data_directory` lacks an entry that
// the running `member` has applied. A concurrent write can cause a false true.
absl::StatusOr<bool> IsEtcdLogDamaged(const EtcdMember& member,
                                      const Path& data_directory);

}  // namespace sivf
