// Reading and changing the membership of etcd. Each call to etcd blocks for up
// to 2 s.

#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/status.h"
#include "launcher/etcd_members.h"

namespace sivf {

// A member as etcd knows it, which may differ from the command line.
struct ConfiguredEtcdMember : EtcdMember {
  std::string id;
  std::string peer_url;  // Unlike GetPeerUrl, has the configured scheme.
  bool is_learner = false;
};

using EtcdConfiguration = std::vector<ConfiguredEtcdMember>;

// Commits an entry without effect through `voter`, which a learner refuses. A
// restarted member applies only the membership changes up to its stored commit
// index, and it syncs that index only together with a later entry.
absl::Status SyncEtcdConfiguration(const EtcdMember& voter);

// Returns the configuration that `source` has applied. An entry that has never
// started gets the name of the element of `members` with its address, if any.
absl::StatusOr<EtcdConfiguration> ReadEtcdConfiguration(
    const EtcdMembers& members, const EtcdMember& source);

// These three send the change to `voter`.
absl::Status RemoveEtcdMember(const EtcdMember& voter, const std::string& id);
absl::Status PromoteEtcdLearner(const EtcdMember& voter, const std::string& id);
absl::Status UpdateEtcdPeerUrl(const EtcdMember& voter, const std::string& id,
                               const std::string& peer_url);

// Removes the predecessor of the stopped member `index`, which is every entry
// other than the other two of `members`, and then adds that member, because its
// directory may lack votes and entries that the others rely on. Returns the new
// configuration. Changes nothing and returns Unavailable if a predecessor still
// serves, or if a voter that would remain does not or is corrupt, since it may
// seed the new member. Returns DataLoss if the stores of those voters differ,
// unless `accepts_replay` and the new member would copy neither.
absl::StatusOr<EtcdConfiguration> AssignNewEtcdIdentity(
    const EtcdMembers& members, size_t index, bool is_learner,
    bool accepts_replay = false);

}  // namespace sivf
