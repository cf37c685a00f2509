#pragma once

#include <cstdint>

#include "controller/steps/task_input.h"
#include "controller/term.h"

namespace sivf {

// Trains `request.list_count()` lists on `input` by mini-batch k-means on many
// workers, then sends `request`, with other sources, to one of them. Continues
// without the workers that fail. No vector passes through this node. Yields no
// model if `input` has no live row.
Task<absl::StatusOr<proto::BuildModelResponse>> TrainOnManyWorkers(
    const Scope& scope, const TaskInput& input,
    const proto::BuildModelRequest& request);

}  // namespace sivf
