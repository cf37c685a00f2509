#include "controller/repair_policy.h"

#include <algorithm>

#include "metadata/manifest.h"

namespace sivf {
namespace {

// A batch is the work that one failure undoes, and holds its segments' locks.
constexpr uint64_t kBatchBytesPerWorker = uint64_t{256} << 20;

NodeIds FilterNodes(NodeIds node_ids, const NodeIds& filter, bool is_member) {
  std::erase_if(node_ids, [&](const NodeId& node_id) {
    return ContainsNode(filter, node_id) != is_member;
  });
  return node_ids;
}

NodeIds ChooseRepairedHolders(const proto::SegmentInfo& segment,
                              size_t replication_factor,
                              const WorkerAvailability& workers,
                              const Placement& placement) {
  NodeIds current = GetHolders(segment);
  const NodeIds live = FilterNodes(current, workers.live_node_ids, true);
  if (live.empty()) return current;
  if (live.size() >= replication_factor) {
    return placement.ChooseHolders({}, replication_factor, segment.row_count(),
                                   live);
  }
  NodeIds holders = placement.ChooseHolders(
      FilterNodes(current, workers.lost_node_ids, false), replication_factor,
      segment.row_count(), workers.destination_node_ids);
  // A lost holder that has no replacement may still return with its copy.
  return placement.ChooseHolders(std::move(holders), replication_factor,
                                 segment.row_count(), current);
}

}  // namespace

std::vector<SegmentMove> PlanRepairs(const proto::Manifest& manifest,
                                     const WorkerAvailability& workers) {
  const size_t replication_factor = manifest.settings().replication_factor();
  std::vector<SegmentMove> moves;
  Placement placement(manifest);
  uint64_t byte_count = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    if (byte_count >= kBatchBytesPerWorker * workers.live_node_ids.size()) {
      break;
    }
    if (IsSegmentLocked(manifest, segment.segment_id())) continue;
    const NodeIds current = GetHolders(segment);
    placement.RemoveSegment(current, segment.row_count());
    NodeIds holders =
        ChooseRepairedHolders(segment, replication_factor, workers, placement);
    placement.AddSegment(holders, segment.row_count());
    if (std::ranges::is_permutation(holders, current)) continue;
    byte_count += segment.file().byte_count() *
                  FilterNodes(holders, current, false).size();
    moves.push_back({segment.segment_id(), std::move(holders)});
  }
  return moves;
}

}  // namespace sivf
