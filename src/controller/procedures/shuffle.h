// Rewrites segments of the current model into the shards of the list-range
// layout, in steps.

#pragma once

#include <vector>

#include "controller/steps/shard_step.h"
#include "controller/steps/step_runner.h"

namespace sivf {

struct ShufflePlan {
  ShardPlan shards;
  // For each shard, whether all its segments are rewritten.
  std::vector<bool> is_rewritten;
  // The other shards keep their segments up to this ID.
  SegmentId max_kept_segment_id = 0;
};

// Chooses the shards, and ends `transaction`. Commits their removal if the
// collection needs none. With `is_full`, the plan also rewrites each shard that
// has deleted rows, an earlier format, or more segments than it needs.
//
// `segments` are those that `transaction` locks, and include all of the current
// model. `is_full` requires an exact `deleted_row_count`.
Task<absl::StatusOr<ShufflePlan>> PlanShuffle(const StepRunner& runner,
                                              const Transaction& transaction,
                                              Segments segments, bool is_full);

// Replaces the segments that span a boundary. Then rewrites the shards that
// `plan` names, and joins the pieces that the steps have left in the others.
Task<absl::Status> ShuffleSegments(StepRunner& runner, ShufflePlan plan);

// Runs PlanShuffle and ShuffleSegments as background work.
Task<absl::Status> ReshardCollection(Term& term);

}  // namespace sivf
