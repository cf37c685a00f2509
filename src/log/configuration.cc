#include "log/configuration.h"

#include <algorithm>
#include <functional>
#include <limits>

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

bool IsRecoveredVoter(const Configuration& configuration,
                      const StatusMap& votes, const NodeId& node_id) {
  const auto vote = votes.find(node_id);
  return vote != votes.end() && vote->second.is_recovered() &&
         IsCounted(configuration, node_id, vote->second.instance_id());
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

const Instance* FindInstance(const Configuration& configuration,
                             const NodeId& node_id) {
  const auto instance =
      std::ranges::find(configuration.instances(), node_id, &Instance::node_id);
  return instance == configuration.instances().end() ? nullptr : &*instance;
}

Instance& FindOrAddInstance(Configuration& configuration,
                            const NodeId& node_id) {
  for (Instance& instance : *configuration.mutable_instances()) {
    if (instance.node_id() == node_id) return instance;
  }
  Instance& instance = *configuration.add_instances();
  instance.set_node_id(node_id);
  instance.set_state(Instance::SUSPENDED);
  return instance;
}

void AdmitInstance(Configuration& configuration, const NodeId& node_id,
                   uint64_t instance_id) {
  Instance& instance = FindOrAddInstance(configuration, node_id);
  instance.set_instance_id(instance_id);
  instance.set_state(Instance::COUNTED);
}

bool IsSuspended(const Configuration& configuration, const NodeId& node_id) {
  const Instance* instance = FindInstance(configuration, node_id);
  return instance == nullptr ? !configuration.instances().empty()
                             : instance->state() != Instance::COUNTED;
}

NodeId GetExcludedNodeId(const Configuration& configuration) {
  for (const Instance& instance : configuration.instances()) {
    if (instance.state() == Instance::EXCLUDED) return instance.node_id();
  }
  return "";
}

bool IsCounted(const Configuration& configuration, const NodeId& node_id,
               uint64_t instance_id) {
  const Instance* instance = FindInstance(configuration, node_id);
  if (instance == nullptr) return configuration.instances().empty();
  return instance->state() == Instance::COUNTED &&
         instance->instance_id() == instance_id;
}

bool HasOtherInstance(const Configuration& configuration, const NodeId& node_id,
                      uint64_t instance_id) {
  const Instance* instance = FindInstance(configuration, node_id);
  return instance != nullptr && instance->instance_id() != 0 &&
         instance->instance_id() != instance_id;
}

bool HasQuorum(const Configuration& configuration, NodePredicate predicate) {
  return HoldsForEachSet(configuration, [&](const ReplicaSet& node_ids) {
    return HasMajority(node_ids, [&](const NodeId& node_id) {
      return !IsSuspended(configuration, node_id) && predicate(node_id);
    });
  });
}

bool HasQuorum(
    const Configuration& configuration, const StatusMap& statuses,
    absl::FunctionRef<bool(const StatusMap::value_type&)> predicate) {
  return HasQuorum(configuration, [&](const NodeId& node_id) {
    const auto status = statuses.find(node_id);
    return status != statuses.end() &&
           IsCounted(configuration, node_id, status->second.instance_id()) &&
           predicate(*status);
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

LogIndex GetLowestIndex(const Configuration& configuration,
                        absl::FunctionRef<LogIndex(const NodeId&)> get_index) {
  LogIndex index = std::numeric_limits<LogIndex>::max();
  for (const ReplicaSet* node_ids : {&configuration.replica_node_ids(),
                                     &configuration.next_replica_node_ids()}) {
    for (const NodeId& node_id : *node_ids) {
      index = std::min(index, get_index(node_id));
    }
  }
  return index;
}

bool HasRecoveredQuorum(const Configuration& configuration,
                        const StatusMap& votes) {
  return HasQuorum(configuration, [&](const NodeId& node_id) {
    return IsRecoveredVoter(configuration, votes, node_id);
  });
}

bool HasRemainingPair(const Configuration& configuration,
                      const StatusMap& votes) {
  const NodeId excluded_node_id = GetExcludedNodeId(configuration);
  if (excluded_node_id.empty()) return false;
  const LogIndex suspension_index =
      FindInstance(configuration, excluded_node_id)->suspension_index();
  // One disk may be rolled back to a revoked exclusion, but the other then
  // holds the revocation.
  const auto has_record = [&](const NodeId& node_id) {
    const auto vote = votes.find(node_id);
    if (vote == votes.end() || !vote->second.is_complete()) return false;
    const Instance* stored =
        FindInstance(vote->second.configuration(), excluded_node_id);
    return stored != nullptr && stored->state() == Instance::EXCLUDED &&
           stored->suspension_index() == suspension_index;
  };
  if (HasQuorum(configuration, has_record)) return true;
  // Every commit, election and revocation needs both replicas, so one that is
  // recovered has seen them all. A leader lets the other recover from it first.
  const auto has_all_commits = [&](const NodeId& node_id) {
    return has_record(node_id) &&
           IsRecoveredVoter(configuration, votes, node_id) &&
           !votes.at(node_id).is_leader();
  };
  return std::ranges::any_of(configuration.replica_node_ids(),
                             has_all_commits) &&
         HasQuorum(configuration, [&](const NodeId& node_id) {
           return votes.contains(node_id);
         });
}

bool HasElectionQuorum(const Configuration& configuration,
                       const StatusMap& votes) {
  const auto has_voted = [&](const NodeId& node_id) {
    return votes.contains(node_id);
  };
  const auto is_recovered = [&](const NodeId& node_id) {
    return IsRecoveredVoter(configuration, votes, node_id);
  };
  const auto is_complete = [&](const NodeId& node_id) {
    return votes.at(node_id).is_complete();
  };
  return HasRemainingPair(configuration, votes) ||
         HoldsForEachSet(configuration, [&](const ReplicaSet& node_ids) {
           return HasMajority(node_ids, is_recovered) ||
                  (std::ranges::all_of(node_ids, has_voted) &&
                   HasMajority(node_ids, is_complete));
         });
}

bool ReplaceInstances(Configuration& configuration, const StatusMap& statuses) {
  bool has_replaced = false;
  for (Instance& instance : *configuration.mutable_instances()) {
    const auto status = statuses.find(instance.node_id());
    if (status != statuses.end() && instance.state() == Instance::COUNTED &&
        instance.instance_id() != status->second.instance_id()) {
      instance.set_instance_id(status->second.instance_id());
      has_replaced = true;
    }
  }
  return has_replaced;
}

}  // namespace sivf::replication
