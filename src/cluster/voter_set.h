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
// `voters`, or else one. Omits the nodes that are removed and down.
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

// Returns the sorted IDs that should succeed `voters`: the active nodes with a
// role that are live, or are voters and not lost. Adds other members to reach
// kMinVoterCount. Of three or more zones, each gets less than half.
//
// Omits as few absent voters as let a majority survive the next failure. Keeps
// five voters while three of them are present, so that any two nodes may stay
// down after a gradual shutdown.
std::vector<NodeId> SelectVoterIds(const ClusterView& view,
                                   const proto::VoterSet& voters,
                                   const Absences& absences);

// Returns the registered directory_id of `node_id`, or 0 if it is unknown.
uint64_t GetRegisteredDirectoryId(const ClusterView& view,
                                  const NodeId& node_id);

// Sets the directory_ids of `voters` to those that are registered in `view`.
void RecordDirectoryIds(const ClusterView& view, proto::VoterSet& voters);

// Returns how many of `node_ids`, a group of `voters`, must restore an emptied
// store. Two voters may have regained a quorum by removing nodes that never
// learned of it. So only one copy may be missing, unless all voters respond. A
// replaced directory is a missing copy.
size_t GetRestorationQuorumSize(const ClusterView& view,
                                const proto::VoterSet& voters,
                                const std::vector<NodeId>& node_ids);

// Ignores the directory_ids.
bool AreVoterSetsEqual(const proto::VoterSet& left,
                       const proto::VoterSet& right);

}  // namespace sivf
