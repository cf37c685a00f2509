#include "log/configuration.h"

#include <algorithm>
#include <functional>

#include "absl/algorithm/container.h"
#include "absl/container/inlined_vector.h"
#include "log/replicated_log.h"

namespace sivf::replication {
namespace {

using ReplicaSet = google::protobuf::RepeatedPtrField<std::string>;

bool HasMajority(const ReplicaSet& node_ids, NodePredicate predicate) {
  return 2 * std::ranges::count_if(node_ids, predicate) > node_ids.size();
}

bool HoldsForEachSet(const Configuration& configuration,
                     absl::FunctionRef<bool(const ReplicaSet&)> predicate) {
  return predicate(configuration.replica_node_ids()) &&
         (!IsJoint(configuration) ||
          predicate(configuration.next_replica_node_ids()));
}

}  // namespace

proto::LogPosition Position::ToProto() const {
  proto::LogPosition position;
  position.set_epoch(epoch);
  position.set_index(index);
  return position;
}

Position GetEndPosition(const proto::LogBatch& batch) {
  if (batch.entries().empty()) return Position::FromProto(batch.previous());
  return {batch.entries().rbegin()->epoch(),
          batch.previous().index() + batch.entries_size()};
}

std::vector<NodeId> GetMembers(const Configuration& configuration) {
  std::vector<NodeId> members(configuration.replica_node_ids().begin(),
                              configuration.replica_node_ids().end());
  for (const NodeId& node_id : configuration.next_replica_node_ids()) {
    if (!absl::c_linear_search(members, node_id)) members.push_back(node_id);
  }
  return members;
}

bool IsMember(const Configuration& configuration, const NodeId& node_id) {
  return absl::c_linear_search(configuration.replica_node_ids(), node_id) ||
         absl::c_linear_search(configuration.next_replica_node_ids(), node_id);
}

bool HasQuorum(const Configuration& configuration, NodePredicate predicate) {
  return HoldsForEachSet(configuration, [&](const ReplicaSet& node_ids) {
    return HasMajority(node_ids, predicate);
  });
}

LogIndex GetQuorumIndex(const Configuration& configuration,
                        absl::FunctionRef<LogIndex(const NodeId&)> get_index) {
  const auto get_majority_index = [&](const ReplicaSet& node_ids) {
    absl::InlinedVector<LogIndex, kLogReplicaCount> indexes;
    for (const NodeId& node_id : node_ids) {
      indexes.push_back(get_index(node_id));
    }
    std::ranges::sort(indexes, std::greater());
    return indexes[indexes.size() / 2];
  };
  const LogIndex index = get_majority_index(configuration.replica_node_ids());
  if (!IsJoint(configuration)) return index;
  return std::min(index,
                  get_majority_index(configuration.next_replica_node_ids()));
}

bool HasElectionQuorum(
    const Configuration& configuration,
    absl::FunctionRef<const proto::LogReplicaStatus*(const NodeId&)>
        find_vote) {
  const auto has_voted = [&](const NodeId& node_id) {
    return find_vote(node_id) != nullptr;
  };
  const auto is_recovered = [&](const NodeId& node_id) {
    return has_voted(node_id) && find_vote(node_id)->is_recovered();
  };
  const auto is_complete = [&](const NodeId& node_id) {
    return find_vote(node_id)->is_complete();
  };
  return HoldsForEachSet(configuration, [&](const ReplicaSet& node_ids) {
    return HasMajority(node_ids, is_recovered) ||
           (std::ranges::all_of(node_ids, has_voted) &&
            HasMajority(node_ids, is_complete));
  });
}

}  // namespace sivf::replication
