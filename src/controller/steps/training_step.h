// The step that trains or loads a model, and installs it.

#pragma once

#include <cstdint>
#include <optional>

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
//
// One worker trains if the sample fits in its memory. Otherwise many do.
Task<absl::StatusOr<std::optional<proto::ModelInfo>>> BuildModel(
    const Scope& scope, TaskInput input, uint32_t list_count,
    TaskInput indexed_rows = {});

}  // namespace sivf
