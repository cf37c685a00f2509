// The voters are the nodes whose copies of the catalog count toward quorums.
// These functions perform no I/O. See journal/bug-catalog-quorum-membership.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <vector>

#include "cluster/cluster_directory.h"

namespace sivf {

// Fewer voters would not tolerate the failure of one.
inline constexpr size_t kMinVoterCount = 3;
// A majority of this many voters survives the failure of any two.
inline constexpr size_t kMaxVoterCount = 5;

inline size_t GetMajoritySize(const std::vector<NodeId>& node_ids) {
  return (node_ids.size() / 2) + 1;
}

// Requires `required_count` of `node_ids`.
struct CatalogQuorum {
  std::vector<NodeId> node_ids;
  size_t required_count = 0;
};

// Returns the first of `quorums` that `node_ids` do not satisfy, or nullptr.
const CatalogQuorum* FindUnsatisfiedQuorum(
    const std::vector<CatalogQuorum>& quorums,
    const std::set<NodeId>& node_ids);

// Returns the nodes of `quorum` that `node_ids` lacks.
std::vector<NodeId> ListMissingNodeIds(const CatalogQuorum& quorum,
                                       const std::set<NodeId>& node_ids);

// Returns one node more than each of `quorums` requires, preferring live ones.
std::vector<NodeId> SelectQuorumNodeIds(
    const ClusterView& view, const std::vector<CatalogQuorum>& quorums);

// Returns the groups that must each have a quorum: two during a change of
// `voters`, or else one. A removed node counts until a change replaces it.
//
// Before the first VoterSet, the group has the live members and the active
// ones with a role.
std::vector<std::vector<NodeId>> ListVoterGroups(const ClusterView& view,
                                                 const proto::VoterSet& voters);

// The members whose leases have expired.
struct Absences {
  std::set<NodeId> absent_ids;  // For a few seconds.
  std::set<NodeId> lost_ids;    // Those of them that exceed the repair delay.
};

// Returns the sorted IDs that should succeed `voters`: at most kMaxVoterCount
// active nodes with a role that are not absent, spread over the zones, and
// otherwise the present voters. Of three or more zones, each gets less than
// half. Adds other live members or voters to reach kMinVoterCount.
//
// Keeps absent voters that are not lost if they complete kMaxVoterCount, so
// that any two nodes may stay down after a gradual shutdown.
std::vector<NodeId> SelectVoterIds(const ClusterView& view,
                                   const proto::VoterSet& voters,
                                   const Absences& absences);

bool AreVoterSetsEqual(const proto::VoterSet& left,
                       const proto::VoterSet& right);

}  // namespace sivf
