#pragma once

#include <span>
#include <vector>

#include "cluster/cluster_directory.h"
#include "coordinator/fanout/tail_part_scanner.h"
#include "coordinator/search/query_plan.h"
#include "service/metrics.h"

namespace sivf {

// Divides the scan of a large tail among the workers, each of which holds all
// of it. See journal/tail-backlog.md. Use it on the event loop.
class TailFanout {
 public:
  using QueryCandidates = std::vector<std::vector<Candidate>>;

  // A part has at least `min_part_bytes` of vectors.
  TailFanout(const NodeContext& node, const ClusterDirectory& directory,
             CollectionRegistry& registry, FanoutMetrics& metrics,
             uint64_t min_part_bytes)
      : node_(node),
        directory_(directory),
        metrics_(metrics),
        min_part_bytes_(min_part_bytes),
        scanner_(node, registry) {}

  // Yields for each plan the tail rows that can be in its result, or an empty
  // vector if the scan needs neither other workers nor several time slices.
  // This node scans the parts of failed and slow workers.
  Task<absl::StatusOr<QueryCandidates>> ScanBacklog(
      const Snapshot& snapshot, const SearchOptions& options,
      std::span<QueryPlan* const> plans, MonotonicTime deadline);

 private:
  // Returns the other nodes that should scan one part each.
  std::vector<NodeId> SelectPeers(const Snapshot& snapshot);

  const NodeContext& node_;
  const ClusterDirectory& directory_;
  FanoutMetrics& metrics_;
  const uint64_t min_part_bytes_;
  TailPartScanner scanner_;
};

}  // namespace sivf
