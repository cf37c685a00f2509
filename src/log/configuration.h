// Positions, configurations and their quorums.

#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/types.h"
#include "sivf/log.pb.h"

namespace sivf::replication {

using Epoch = uint64_t;
using Configuration = proto::LogConfiguration;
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

// Returns whether `predicate` holds for a majority of each replica set.
bool HasQuorum(const Configuration& configuration, NodePredicate predicate);

// Returns the highest index that `get_index` reaches for a quorum.
LogIndex GetQuorumIndex(const Configuration& configuration,
                        absl::FunctionRef<LogIndex(const NodeId&)> get_index);

// Returns whether the voters together hold every promise and committed entry.
// `find_vote` returns a voter's status, or nullptr for any other node. Each
// replica set needs a recovered majority, or else all its replicas, of which a
// majority has detected no loss on its disk.
bool HasElectionQuorum(
    const Configuration& configuration,
    absl::FunctionRef<const proto::LogReplicaStatus*(const NodeId&)> find_vote);

}  // namespace sivf::replication
