// Decides which stopped members of etcd may start, so that no acknowledged
// write is lost as long as at most one directory is empty, older or corrupt.
// journal/etcd-member-recovery.md and journal/etcd-member-exclusion.md have the
// argument.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "launcher/etcd_wal.h"

namespace sivf {

inline constexpr size_t kEtcdMemberCount = 3;
inline constexpr size_t kEtcdQuorumSize = (kEtcdMemberCount / 2) + 1;

using EtcdMemberIndexes = std::vector<size_t>;

// Returns the indexes of all members but `index`.
EtcdMemberIndexes ListOtherEtcdMembers(size_t index);

// See proto::EtcdMembershipRecord. Two lineages are branches if each has an ID
// that the other lacks.
using EtcdLineage = std::set<uint64_t>;

// Returns whether `lineage` has every ID of `ancestor`, and more.
bool IsDescendant(const EtcdLineage& lineage, const EtcdLineage& ancestor);
bool AreBranches(const EtcdLineage& left, const EtcdLineage& right);

struct EtcdMemberState {
  bool is_running = false;               // Includes a paused process.
  std::optional<RaftPosition> position;  // Absent without a usable log.
  // The members that its record excludes; see proto::EtcdMembershipRecord.
  EtcdMemberIndexes excluded_indexes;
  // Whether its address differs from that in etcd's configuration, or its log
  // may lack the other members.
  bool has_moved = false;
  bool is_reachable = true;  // Otherwise the other fields are unknown.
  EtcdLineage lineage;
  // The end of a log that exists but is not usable.
  std::optional<RaftPosition> refused_position;
  bool is_learner = false;  // It has a new identity, and awaits its promotion.
};

using EtcdMemberStates = std::array<EtcdMemberState, kEtcdMemberCount>;

struct EtcdRecoveryPlan {
  enum class Action : uint8_t {
    // No member has a log: `member_indexes` start as a new cluster.
    kBootstrap,
    // `member_indexes` start under their old identities.
    kRestart,
    // Once the running `member_indexes` serve, the others get new identities.
    kAwaitQuorum,
    // Only the one member in `member_indexes` has a log, which may lack
    // acknowledged writes.
    kAwaitConsent,
    // The one member in `member_indexes` has every acknowledged write, and no
    // quorum can form. It continues as the only member.
    kContinueAlone,
    // The unreachable `member_indexes` may have the most recent log.
    kAwaitStates,
    // The two `member_indexes` were forced to continue without each other, and
    // the third member is on neither branch.
    kAwaitChoice,
  };

  bool operator==(const EtcdRecoveryPlan&) const = default;

  Action action = Action::kAwaitQuorum;
  EtcdMemberIndexes member_indexes;
};

// Restarts no more members than a quorum needs, and those with the most recent
// logs, so that every possible leader has the best log.
EtcdRecoveryPlan PlanEtcdRecovery(EtcdMemberStates states);

}  // namespace sivf
