// Decides which segment copies to add or drop. Performs no I/O.

#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "controller/policy/placement.h"
#include "sivf/manifest.pb.h"

namespace sivf {

struct SegmentMove {
  friend bool operator==(const SegmentMove&, const SegmentMove&) = default;

  SegmentId segment_id = 0;
  NodeIds holders;  // After the move.
};

// For some segments, the holders that cannot restore their copy.
using FailedHolders = std::map<SegmentId, NodeIds>;

// The nodes with one role: workers, or for PlanLogReplacement log hosts.
struct WorkerAvailability {
  NodeIds live_node_ids;
  // The live workers that may receive a new copy.
  NodeIds destination_node_ids;
  // Absent for so long that their copies no longer count.
  NodeIds lost_node_ids;
  // Their copies move away, and serve as sources if they are live.
  NodeIds draining_node_ids;
  ZoneMap zones;
  // A segment or its shard leaves these as if they were draining, provided that
  // another holder is live.
  FailedHolders failed_holders;
};

// When the last failed move of each segment began.
using FailureTimes = std::map<SegmentId, MonotonicTime>;

// Returns the next batch of moves toward `replication_factor` copies of each
// unlocked segment on nodes that are not lost. Skips a segment without a live
// holder, and drops a lost holder only for a replacement or as a surplus. Keeps
// the extra copies of hot shards. The segments of a shard move together, to the
// holders of its largest one. After those repairs, moves the copies that share
// a zone to zones without one. Segments in `failure_times` come last, oldest
// failure first, so that they cannot fill every batch.
std::vector<SegmentMove> PlanRepairs(const proto::Manifest& manifest,
                                     const WorkerAvailability& workers,
                                     const FailureTimes& failure_times = {});

// Returns the next batch of moves of whole shards or segments from the workers
// with the most rows to those with the fewest, or none if the rows are about
// even. No move reduces the zone count of a segment.
std::vector<SegmentMove> PlanRebalancing(const proto::Manifest& manifest,
                                         const WorkerAvailability& workers);

// Returns the replica of a log to replace and its successor, or nullopt. That
// is a lost or draining replica, or else one that shares a zone while all are
// live and another zone has a destination. The leader is first in `replicas`.
std::optional<std::pair<NodeId, NodeId>> PlanLogReplacement(
    const NodeIds& replicas, const WorkerAvailability& nodes);

}  // namespace sivf
