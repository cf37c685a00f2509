// The steps by which a leader replaces a replica's instance, excludes a replica
// and readmits it. docs/log.md explains why they are safe.

#pragma once

#include <cstdint>
#include <optional>

#include "log/configuration.h"

namespace sivf::replication {

// What a leader has recently seen of one replica.
struct ReplicaObservation {
  std::optional<uint64_t> instance_id;  // Set while a process responds.
  bool can_commit = false;  // That process is recovered, and its disk works.
  bool is_lost = false;  // Calls or writes have failed for the exclusion delay.
};

using ReplicaObserver = absl::FunctionRef<ReplicaObservation(const NodeId&)>;

// Returns `configuration` with an instance of each replica if it names none,
// once all replicas respond. Requires that `configuration` is committed.
std::optional<Configuration> FindInitialInstances(
    const Configuration& configuration, ReplicaObserver observe_replica);

// Returns the new value of one element of `configuration.instances`, or nullopt
// if none should change. Requires that `configuration` is committed.
//
// Each change moves one step along COUNTED, SUSPENDED, EXCLUDED, or back, and
// only the step to COUNTED names another instance. A suspension needs both
// other replicas to commit, so they have stored it before anyone counts again.
std::optional<Instance> FindInstanceChange(const Configuration& configuration,
                                           ReplicaObserver observe_replica);

}  // namespace sivf::replication
