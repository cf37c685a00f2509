// Decides which shards get copies beyond `replication_factor`. The extra
// holders are the last of a segment's `node_ids`. Performs no I/O. See
// journal/extra-copies.md.

#pragma once

#include <map>
#include <vector>

#include "controller/policy/repair_policy.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

// The reports of the responsive workers that are not draining.
using WorkerLoads = std::map<NodeId, proto::ShardLoads>;

class ExtraCopyPolicy {
 public:
  // How long a copy must be unnecessary before it is removed.
  static constexpr Duration kRemovalDelay = 60s;

  // Returns the moves for the `loads` since the previous call. Adds copies only
  // if the previous loads called for some as well. An addition prefers a zone
  // without a copy, and a removal keeps as many zones as possible.
  std::vector<SegmentMove> PlanMoves(const proto::Manifest& manifest,
                                     const WorkerLoads& loads,
                                     MonotonicTime now, const ZoneMap& zones);

 private:
  bool was_imbalanced_ = false;
  // By a shard's first list: since when it has had an unnecessary copy.
  std::map<ListId, MonotonicTime> surplus_start_times_;
};

}  // namespace sivf
