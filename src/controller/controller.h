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
#include "probing/calibration.h"

namespace sivf {

struct ControllerOptions {
  // How long a node must be absent before its data is rebuilt elsewhere.
  Duration repair_delay = 60s;
  // Of each collection that this node claims. Only tests change them.
  proto::StateLimits state_limits = GetDefaultStateLimits();
  // A step of a rewrite may replace this many bytes of segments even if that is
  // over a tenth of the collection. Only tests change it.
  uint64_t min_rewrite_step_bytes = uint64_t{256} << 20;
  uint64_t max_replaced_bitmap_bytes = uint64_t{1} << 30;  // See FoldPacer.
};

// Searches for the queries of `batch` at kTrialLevels.
using TrialFunction = std::function<Task<absl::StatusOr<CalibrationTrials>>(
    std::shared_ptr<Collection> collection, CalibrationBatch batch)>;

// While this node is the elected controller, executes each collection's jobs
// and schedules its flushes, merges, training, calibration and repairs.
class Controller {
 public:
  static std::unique_ptr<Controller> Start(const NodeContext& context,
                                           ClusterDirectory& directory,
                                           CollectionRegistry& registry,
                                           TrialFunction run_trials,
                                           ControllerOptions options);

  virtual ~Controller() = default;
};

}  // namespace sivf
