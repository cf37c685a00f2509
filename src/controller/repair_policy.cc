#include "controller/repair_policy.h"

#include <algorithm>

#include "controller/shards.h"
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

NodeIds ChooseRepairedHolders(const PlacementGroup& group,
                              size_t replication_factor,
                              const WorkerAvailability& workers,
                              const Placement& placement) {
  NodeIds current = group.GetHolders();
  const uint64_t row_count = group.CountUnmarkedRows();
  const NodeIds live = FilterNodes(current, workers.live_node_ids, true);
  if (live.empty()) return current;
  if (live.size() >= replication_factor) {
    return placement.ChooseHolders({}, replication_factor, row_count, live);
  }
  NodeIds holders = placement.ChooseHolders(
      FilterNodes(current, workers.lost_node_ids, false), replication_factor,
      row_count, workers.destination_node_ids);
  // A lost holder that has no replacement may still return with its copy.
  return placement.ChooseHolders(std::move(holders), replication_factor,
                                 row_count, current);
}

// Returns the shards, and each segment outside of them as its own group.
std::vector<PlacementGroup> GroupSegments(const proto::Manifest& manifest) {
  const ShardLayout layout(manifest);
  std::vector<PlacementGroup> groups = layout.GetShards();
  std::erase_if(groups, [](const PlacementGroup& group) {
    return group.segments.empty();
  });
  for (const proto::SegmentInfo* segment : layout.GetUnshardedSegments()) {
    groups.push_back({{segment}});
  }
  return groups;
}

bool IsLocked(const proto::Manifest& manifest, const PlacementGroup& group) {
  return std::ranges::any_of(group.segments, [&](const auto* segment) {
    return IsSegmentLocked(manifest, segment->segment_id());
  });
}

bool NeedsRepair(const PlacementGroup& group, int replication_factor,
                 const WorkerAvailability& workers) {
  const auto& holders = group.GetAnchor().node_ids();
  return holders.size() != replication_factor ||
         std::ranges::find_first_of(holders, workers.lost_node_ids) !=
             holders.end() ||
         std::ranges::any_of(group.segments, [&](const auto* segment) {
           return !std::ranges::is_permutation(segment->node_ids(), holders);
         });
}

// Collects the moves of one transaction.
class MoveBatch {
 public:
  MoveBatch(const proto::Manifest& manifest, const WorkerAvailability& workers)
      : replication_factor_(manifest.settings().replication_factor()),
        workers_(workers),
        placement_(manifest) {}

  bool IsFull() const {
    return byte_count_ >= kBatchBytesPerWorker * workers_.live_node_ids.size();
  }

  void RepairGroup(const PlacementGroup& group) {
    for (const proto::SegmentInfo* segment : group.segments) {
      placement_.RemoveSegment(GetHolders(*segment), segment->row_count());
    }
    const NodeIds shared_holders =
        ChooseRepairedHolders(group, replication_factor_, workers_, placement_);
    for (const proto::SegmentInfo* segment : group.segments) {
      // While a holder of the shard is absent, a segment that it lacks keeps
      // its copies elsewhere.
      AddMove(*segment,
              CanMove(*segment, shared_holders)
                  ? shared_holders
                  : ChooseRepairedHolders({{segment}}, replication_factor_,
                                          workers_, placement_));
    }
  }

  std::vector<SegmentMove> TakeMoves() { return std::move(moves_); }

 private:
  // Requires a source, responsive destinations, and no fewer live copies.
  bool CanMove(const proto::SegmentInfo& segment,
               const NodeIds& holders) const {
    const NodeIds current = GetHolders(segment);
    const NodeIds& live = workers_.live_node_ids;
    const size_t live_count = FilterNodes(current, live, true).size();
    return live_count > 0 &&
           FilterNodes(FilterNodes(holders, current, false),
                       workers_.destination_node_ids, false)
               .empty() &&
           FilterNodes(holders, live, true).size() >=
               std::min(live_count, replication_factor_);
  }

  void AddMove(const proto::SegmentInfo& segment, NodeIds holders) {
    const NodeIds current = GetHolders(segment);
    placement_.AddSegment(holders, segment.row_count());
    if (std::ranges::is_permutation(holders, current)) return;
    byte_count_ += segment.file().byte_count() *
                   FilterNodes(holders, current, false).size();
    moves_.push_back({segment.segment_id(), std::move(holders)});
  }

  const size_t replication_factor_;
  const WorkerAvailability& workers_;
  Placement placement_;
  std::vector<SegmentMove> moves_;
  uint64_t byte_count_ = 0;
};

}  // namespace

std::vector<SegmentMove> PlanRepairs(const proto::Manifest& manifest,
                                     const WorkerAvailability& workers) {
  std::vector<PlacementGroup> groups = GroupSegments(manifest);
  std::erase_if(groups, [&](const PlacementGroup& group) {
    return !NeedsRepair(
               group,
               static_cast<int>(manifest.settings().replication_factor()),
               workers) ||
           IsLocked(manifest, group);
  });
  if (groups.empty()) return {};
  MoveBatch batch(manifest, workers);
  for (const PlacementGroup& group : groups) {
    if (batch.IsFull()) break;
    batch.RepairGroup(group);
  }
  return batch.TakeMoves();
}

}  // namespace sivf
