// The steps that write and replicate models and segments. They retry on other
// workers when one fails.

#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "controller/pacing.h"
#include "controller/steps/task_input.h"
#include "controller/term.h"

namespace sivf {

// Returns whether the job of `scope` replaces a lost model.
bool IsModelReplacement(const Scope& scope);

// Trains a model of at most `list_count` lists on `input`, or takes its rows as
// the centroids for `indexed_rows` if `list_count` is 0, and installs it on the
// live nodes. Yields the manifest's entry if that equals the current model, and
// nullopt if `input` has no live row. If IsModelReplacement, it yields a model
// with a new fingerprint in both cases.
Task<absl::StatusOr<std::optional<proto::ModelInfo>>> BuildModel(
    const Scope& scope, TaskInput input, uint32_t list_count,
    TaskInput indexed_rows = {});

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
