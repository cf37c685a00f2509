#include "controller/policy/worker_balance.h"

#include <algorithm>
#include <utility>

#include "controller/policy/compaction_policy.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// Two workers may differ by 1 / this of the larger load, and by the minimum.
constexpr int64_t kImbalanceDivisor = 8;
constexpr int64_t kMinToleratedByteCount = int64_t{1} << 20;

// Destinations are the emptiest workers of at most this many zones.
constexpr size_t kMaxDestinationCount = 4;

struct WorkerLoad {
  int64_t total_byte_count = 0;
  // Of the collection whose segment may move.
  int64_t own_byte_count = 0;
  int64_t own_row_count = 0;
};

// Returns by how much the move lowers the sum of the squared loads, or 0 if it
// should not happen.
double ComputeMoveGain(const proto::SegmentInfo& segment,
                       const WorkerLoad& source,
                       const WorkerLoad& destination) {
  const auto byte_count = static_cast<int64_t>(segment.file().byte_count());
  const int64_t gap = source.total_byte_count - destination.total_byte_count;
  const int64_t own_gap = source.own_byte_count - destination.own_byte_count;
  const int64_t tolerance = std::max(
      kMinToleratedByteCount, source.total_byte_count / kImbalanceDivisor);
  // A little growth would move back a segment of over two thirds of the gap.
  if (gap <= tolerance || gap - own_gap <= tolerance / 2 ||
      3 * byte_count > 2 * gap ||
      std::cmp_less(source.own_row_count - destination.own_row_count,
                    CountUnmarkedRows(segment))) {
    return 0;
  }
  return static_cast<double>(byte_count) *
         static_cast<double>(gap - byte_count);
}

}  // namespace

void AddStoredBytes(const proto::Manifest& manifest,
                    WorkerByteCounts& byte_counts) {
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    for (const NodeId& holder : segment.node_ids()) {
      byte_counts[holder] += segment.file().byte_count();
    }
  }
}

MovePlanner::MovePlanner(WorkerByteCounts total_byte_counts, NodeIds worker_ids,
                         ZoneMap zones)
    : zones_(std::move(zones)) {
  for (const NodeId& node_id : worker_ids) {
    byte_counts_[node_id] = total_byte_counts[node_id];
  }
  std::ranges::sort(worker_ids, {}, [&](const NodeId& node_id) {
    return std::pair(byte_counts_[node_id], node_id);
  });
  destination_ids_ = zones_.SelectOnePerZone(worker_ids);
  destination_ids_.resize(
      std::min(destination_ids_.size(), kMaxDestinationCount));
}

std::optional<SegmentMove> MovePlanner::PlanMove(
    const proto::Manifest& manifest) const {
  if (!manifest.shard_map().boundaries().empty()) return std::nullopt;
  std::map<NodeId, WorkerLoad> loads;
  const auto get_load = [&](const NodeId& node_id) -> WorkerLoad& {
    WorkerLoad& load = loads[node_id];
    load.total_byte_count = static_cast<int64_t>(byte_counts_.at(node_id));
    return load;
  };
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    for (const NodeId& holder : segment.node_ids()) {
      // Repairs come first.
      if (!byte_counts_.contains(holder)) return std::nullopt;
      WorkerLoad& load = get_load(holder);
      load.own_byte_count += static_cast<int64_t>(segment.file().byte_count());
      load.own_row_count += static_cast<int64_t>(CountUnmarkedRows(segment));
    }
  }

  std::optional<SegmentMove> best_move;
  double best_gain = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    const NodeIds holders = GetHolders(segment);
    for (const NodeId& destination : destination_ids_) {
      if (ContainsNode(holders, destination)) continue;
      for (size_t i = 0; i < holders.size(); ++i) {
        const double gain = ComputeMoveGain(segment, get_load(holders[i]),
                                            get_load(destination));
        if (gain <= best_gain) continue;
        NodeIds new_holders = holders;
        new_holders[i] = destination;
        if (zones_.CountZones(new_holders) < zones_.CountZones(holders) ||
            IsSegmentLocked(manifest, segment.segment_id())) {
          continue;
        }
        best_gain = gain;
        best_move = {segment.segment_id(), std::move(new_holders)};
      }
    }
  }
  return best_move;
}

}  // namespace sivf
