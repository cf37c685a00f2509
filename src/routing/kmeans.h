#pragma once

#include <cstdint>
#include <memory>

#include "base/executor.h"
#include "base/status.h"
#include "routing/list_partition.h"
#include "routing/routing_model.h"

namespace sivf {

// Trains a model of min(`list_count`, sample rows) lists by k-means. Lists with
// nearby centroids get nearby IDs, in an order that suits `division`. The
// result depends only on the arguments, not on the thread count or instruction
// set. Accepts any valid vectors, including all-equal ones. Returns
// InvalidArgument if `sample` or `list_count` is empty.
absl::StatusOr<std::shared_ptr<const RoutingModel>> TrainRoutingModel(
    Metric metric, MatrixView sample, size_t list_count, uint64_t seed,
    Executor& executor, ListDivision division = {});

}  // namespace sivf
