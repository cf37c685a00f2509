#include "log/instance_changes.h"

#include <algorithm>

namespace sivf::replication {

std::optional<Configuration> FindInitialInstances(
    const Configuration& configuration, ReplicaObserver observe_replica) {
  if (IsJoint(configuration) || !configuration.instances().empty()) {
    return std::nullopt;
  }
  Configuration next = configuration;
  for (const NodeId& node_id : configuration.replica_node_ids()) {
    const ReplicaObservation observed = observe_replica(node_id);
    if (!observed.instance_id) return std::nullopt;
    AdmitInstance(next, node_id, *observed.instance_id);
  }
  return next;
}

std::optional<Instance> FindInstanceChange(const Configuration& configuration,
                                           ReplicaObserver observe_replica) {
  if (IsJoint(configuration) || configuration.instances().empty()) {
    return std::nullopt;
  }
  for (const NodeId& node_id : configuration.replica_node_ids()) {
    const ReplicaObservation observed = observe_replica(node_id);
    if (observed.instance_id
            ? IsCounted(configuration, node_id, *observed.instance_id)
            : !observed.is_lost) {
      continue;
    }
    // An uncommitted change blocks all later ones.
    const bool can_commit = HasQuorum(configuration, [&](const NodeId& other) {
      const ReplicaObservation peer = observe_replica(other);
      return other != node_id && peer.can_commit && peer.instance_id &&
             IsCounted(configuration, other, *peer.instance_id);
    });
    const bool is_excluded = GetExcludedNodeId(configuration) == node_id;
    if (!can_commit || (is_excluded && observed.is_lost)) continue;

    Instance change;
    change.set_node_id(node_id);
    if (const Instance* instance = FindInstance(configuration, node_id)) {
      change.set_instance_id(instance->instance_id());
    }
    if (is_excluded || !IsSuspended(configuration, node_id)) {
      change.set_state(Instance::SUSPENDED);
    } else if (observed.instance_id) {
      change.set_state(Instance::COUNTED);
      change.set_instance_id(*observed.instance_id);
    } else {
      change.set_state(Instance::EXCLUDED);
      change.set_suspension_index(configuration.position().index());
    }
    return change;
  }
  return std::nullopt;
}

}  // namespace sivf::replication
