// Evens out the bytes that workers store for all collections. Performs no I/O.

#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "controller/policy/repair_policy.h"

namespace sivf {

using WorkerByteCounts = std::map<NodeId, uint64_t>;

// Adds the size of each segment of `manifest` to each of its holders.
void AddStoredBytes(const proto::Manifest& manifest,
                    WorkerByteCounts& byte_counts);

// Plans moves for one state of all collections.
class MovePlanner {
 public:
  // `total_byte_counts` covers all collections. Only `worker_ids` take part.
  MovePlanner(WorkerByteCounts total_byte_counts, NodeIds worker_ids,
              ZoneMap zones);

  // Returns the move of a segment of `manifest` that most reduces a difference
  // which other collections cause between two workers, or nullopt.
  //
  // A move never makes the collection's own rows less even, so PlanRebalancing
  // does not undo it, and never reduces a segment's zone count. A collection
  // with shards has no such move: its own rebalancing fills all workers.
  std::optional<SegmentMove> PlanMove(const proto::Manifest& manifest) const;

 private:
  WorkerByteCounts byte_counts_;  // Of exactly the workers that take part.
  ZoneMap zones_;
  NodeIds destination_ids_;
};

}  // namespace sivf
