// The steps that write and replicate segments. They retry on other
// workers when one fails.

#pragma once

#include <cstdint>
#include <vector>

#include "controller/pacing.h"
#include "controller/steps/partition_step.h"
#include "controller/steps/task_input.h"
#include "controller/steps/training_step.h"
#include "controller/term.h"

namespace sivf {

// Adds `model` to `edit`, with a provisional calibration unless the present one
// covers it.
void AddModelToEdit(const proto::Manifest& manifest,
                    const proto::ModelInfo& model,
                    proto::CommitTransactions& edit);

struct BuildPlan {
  std::vector<TaskInput> inputs;  // One task each.
  proto::ModelInfo model;
  uint64_t max_segment_rows = 0;
  Pacing pacing = Pacing::kFullSpeed;
  // Unless null, each task also reads the `lists` of its input from these runs.
  RowPartition* partition = nullptr;
};

// Builds the segments of all inputs in parallel, syncs each on
// `replication_factor` workers that `placement` chooses, and records them
// there. Yields them in input order.
Task<absl::StatusOr<Segments>> BuildSegments(const Scope& scope, BuildPlan plan,
                                             Placement& placement);

// Returns the placement of the manifest's segments other than `replaced`.
// Requires that `replaced` are locked.
Placement MakePlacementWithout(const Term& term, const Segments& replaced);

}  // namespace sivf
