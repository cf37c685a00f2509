// Divides the sources of a training among its workers. Performs no I/O.

#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/types.h"
#include "sivf/manifest.pb.h"
#include "sivf/worker_task.pb.h"

namespace sivf {

// Returns for each of `worker_ids` the indexes of its `sources`. The workers
// get about equally many rows, and where possible those that they store.
// Requires a worker.
std::vector<std::vector<size_t>> AssignSources(
    const proto::Manifest& manifest, std::span<const proto::RowSource> sources,
    std::span<const NodeId> worker_ids);

}  // namespace sivf
