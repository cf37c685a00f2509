// Positions, configurations and their quorums.

#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/types.h"
#include "sivf/log.pb.h"

namespace sivf::replication {

using Epoch = uint64_t;
using Configuration = proto::LogConfiguration;
using Instance = proto::LogInstance;
using StatusMap = std::map<NodeId, proto::LogReplicaStatus>;
using NodePredicate = absl::FunctionRef<bool(const NodeId&)>;

// Identifies an entry. Of two logs, the one with the greater last position is
// the more recent.
struct Position {
  static Position FromProto(const proto::LogPosition& position) {
    return {position.epoch(), position.index()};
  }
  proto::LogPosition ToProto() const;
  auto operator<=>(const Position&) const = default;

  Epoch epoch = 0;
  LogIndex index = 0;
};

inline Position GetPosition(const Configuration& configuration) {
  return Position::FromProto(configuration.position());
}

// Returns the position of the last entry of `batch`, or else the previous one.
Position GetEndPosition(const proto::LogBatch& batch);

inline bool IsJoint(const Configuration& configuration) {
  return !configuration.next_replica_node_ids().empty();
}

// Returns the replicas of both replica sets, each once.
std::vector<NodeId> GetMembers(const Configuration& configuration);

bool IsMember(const Configuration& configuration, const NodeId& node_id);

// Returns the element of `configuration.instances` for `node_id`, or nullptr.
const Instance* FindInstance(const Configuration& configuration,
                             const NodeId& node_id);

// Returns the element for `node_id`. A missing one is added as suspended.
Instance& FindOrAddInstance(Configuration& configuration,
                            const NodeId& node_id);

// Records `instance_id` as the instance that counts for `node_id`.
void AdmitInstance(Configuration& configuration, const NodeId& node_id,
                   uint64_t instance_id);

// Returns whether no process of the node counts, which includes an exclusion.
bool IsSuspended(const Configuration& configuration, const NodeId& node_id);

// Returns the excluded replica, or an empty ID.
NodeId GetExcludedNodeId(const Configuration& configuration);

// Returns whether a process with `instance_id` may count for `node_id`.
bool IsCounted(const Configuration& configuration, const NodeId& node_id,
               uint64_t instance_id);

// Returns whether `configuration` records another instance for `node_id`.
bool HasOtherInstance(const Configuration& configuration, const NodeId& node_id,
                      uint64_t instance_id);

// Returns whether `predicate` holds for a majority of each replica set, without
// the suspended replicas. The predicate must check the instance.
bool HasQuorum(const Configuration& configuration, NodePredicate predicate);

// Returns whether `predicate` holds for the counted instances of a quorum.
bool HasQuorum(const Configuration& configuration, const StatusMap& statuses,
               absl::FunctionRef<bool(const StatusMap::value_type&)> predicate);

// Returns the highest index that `get_index` reaches for a quorum. It must
// return 0 for a replica whose process does not count.
LogIndex GetQuorumIndex(const Configuration& configuration,
                        absl::FunctionRef<LogIndex(const NodeId&)> get_index);

// Returns the highest index that `get_index` reaches for all members.
LogIndex GetLowestIndex(const Configuration& configuration,
                        absl::FunctionRef<LogIndex(const NodeId&)> get_index);

// Returns whether each replica set has a majority of recovered voters.
bool HasRecoveredQuorum(const Configuration& configuration,
                        const StatusMap& votes);

// Returns whether one replica is excluded, and both others have voted, hold the
// same record of that, and have detected no loss on their disks. If one of them
// is recovered and holds the record, the other's disk does not matter.
bool HasRemainingPair(const Configuration& configuration,
                      const StatusMap& votes);

// Returns whether the voters together hold every promise and committed entry:
// they are the remaining pair, or each replica set has a recovered majority, or
// else all its replicas, of which a majority has detected no loss on its disk.
bool HasElectionQuorum(const Configuration& configuration,
                       const StatusMap& votes);

// Replaces each counted instance by that of its node's element of `statuses`.
// Returns whether any differed.
bool ReplaceInstances(Configuration& configuration, const StatusMap& statuses);

}  // namespace sivf::replication
