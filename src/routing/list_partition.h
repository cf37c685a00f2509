// Groups lists so that a query touches few workers and shards. See
// journal/list-partition.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "routing/routing_model.h"

namespace sivf {

// How the lists of a model are expected to be cut into ranges of equal rows:
// one per worker, and each of those into shards.
struct ListDivision {
  size_t worker_count = 1;
  size_t shards_per_worker = 1;
  // Unless null, the model whose rows the lists will receive, and the first
  // list of each of its shards, followed by its list count. The ranges then
  // cover about the same regions as those shards do.
  const RoutingModel* previous_model = nullptr;
  std::span<const ListId> previous_boundaries;
};

// Returns a permutation of the lists in which those that a query probes lie in
// few ranges of `division`, and all ranges are probed about equally often.
// Starts from the given order and keeps it within each shard. Requires valid
// `centroids`, and for each a positive weight that is proportional to its rows.
std::vector<uint32_t> PartitionLists(Metric metric, MatrixView centroids,
                                     std::span<const double> row_weights,
                                     ListDivision division, Executor& executor);

}  // namespace sivf
