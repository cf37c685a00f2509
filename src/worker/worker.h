#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/status.h"
#include "cluster/cluster_directory.h"
#include "metadata/collection_registry.h"
#include "metadata/model_source.h"
#include "metadata/snapshot_row_source.h"

namespace sivf {

struct WorkerOptions {
  // The interval between two verifications of all files of a collection.
  Duration scrub_period = 1h;
  // Verifies 8 GB in 4 minutes, with a few percent of a disk's bandwidth.
  uint64_t scrub_bytes_per_second = uint64_t{32} << 20;
  // Each build holds one output segment or one training sample in memory. With
  // two, the I/O of one overlaps the computation of the other.
  size_t max_concurrent_builds = 2;
  // A training that needs a larger sample streams its rows through many
  // workers.
  uint64_t max_training_sample_bytes = UINT64_MAX;
  // The estimated bytes that admitted scans read, per query thread: about a
  // second of work, which is the default timeout of a query.
  uint64_t max_queued_scan_bytes_per_thread = uint64_t{4} << 30;
  // From this size of a collection, a calibration's scans run on the background
  // threads, since one step of them would occupy a query thread for tens of
  // milliseconds. See journal/background-scheduling.md.
  uint64_t min_background_calibration_row_count = 100'000;
  // Segments up to this total size are locked in memory, so that no query waits
  // for a row that the kernel evicted. Off by default, because locked memory is
  // lost to other processes; set it on a dedicated machine whose rows fit. See
  // journal/locked-rows.md.
  uint64_t max_locked_bytes = 0;
};

// Keeps the files that each manifest assigns to this node, under
// <data directory>/files/<collection_id>, and serves reads and maintenance
// tasks on them. Every node runs one, since every node needs the models; only a
// node with the worker role is assigned segments. Use it on the event loop.
class Worker : public ModelSource, public SnapshotRowSource {
 public:
  static std::unique_ptr<Worker> Start(const NodeContext& context,
                                       ClusterDirectory& directory,
                                       CollectionRegistry& registry,
                                       WorkerOptions options = {});

  // Returns OK if the models and this node's segments in the latest manifest
  // are loaded and on a disk that is not stalled, or else Unavailable with what
  // is missing.
  virtual absl::Status CheckReadiness(CollectionId collection_id) const = 0;

  // The same for this node's copies of import parts. Those are not synced, so a
  // power failure can take all copies, which must not make every node unready.
  virtual absl::Status CheckImportParts(CollectionId collection_id) const = 0;
};

}  // namespace sivf
