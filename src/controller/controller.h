#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "cluster/cluster_directory.h"
#include "kernels/matrix.h"
#include "metadata/collection_registry.h"
#include "metadata/state_limits.h"

namespace sivf {

struct ControllerOptions {
  // How long a node must be absent before its data is rebuilt elsewhere.
  Duration repair_delay = 60s;
  // Of each collection that this node claims. Only tests change them.
  proto::StateLimits state_limits = GetDefaultStateLimits();
};

struct Neighbor {
  RowId id = 0;
  double distance = 0;
};

struct NeighborList {
  std::vector<Neighbor> neighbors;  // Nearest first.
  // Whether the search probed more lists than requested, to find k rows.
  bool is_widened = false;
};

// Yields each query's `k` nearest rows, from an ordinary complete search that
// starts with `probe_count` lists.
using SearchFunction =
    std::function<Task<absl::StatusOr<std::vector<NeighborList>>>(
        std::shared_ptr<Collection> collection, RowBatch queries, uint32_t k,
        uint32_t probe_count)>;

// While this node is the elected controller, executes each collection's jobs
// and schedules its flushes, merges, training, calibration and repairs.
class Controller {
 public:
  static std::unique_ptr<Controller> Start(const NodeContext& context,
                                           ClusterDirectory& directory,
                                           CollectionRegistry& registry,
                                           SearchFunction search,
                                           ControllerOptions options);

  virtual ~Controller() = default;
};

}  // namespace sivf
