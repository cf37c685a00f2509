#include "controller/policy/repair_policy.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "controller/policy/shards.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

// A batch is the work that one failure undoes, and holds its segments' locks.
constexpr uint64_t kBatchBytesPerWorker = uint64_t{256} << 20;

// Rebalancing tolerates a difference between two workers of 1 / this of the
// larger load, and one of fewer rows than a segment may have, up to this limit.
constexpr uint64_t kImbalanceDivisor = 8;
constexpr uint64_t kMaxToleratedRowCount = 100'000;

NodeIds FilterNodes(NodeIds node_ids, const NodeIds& filter, bool is_member) {
  std::erase_if(node_ids, [&](const NodeId& node_id) {
    return ContainsNode(filter, node_id) != is_member;
  });
  return node_ids;
}

NodeIds ReplaceDepartingHolders(const PlacementGroup& group,
                                size_t replication_factor,
                                const WorkerAvailability& workers,
                                const Placement& placement) {
  NodeIds current = group.GetHolders();
  const uint64_t row_count = group.CountUnmarkedRows();
  const NodeIds live = FilterNodes(current, workers.live_node_ids, true);
  if (live.empty()) return current;
  const NodeIds staying = FilterNodes(live, workers.draining_node_ids, false);
  if (staying.size() >= replication_factor && !group.HasExtraCopies()) {
    return placement.ChooseHolders({}, replication_factor, row_count, staying);
  }
  NodeIds holders =
      FilterNodes(FilterNodes(current, workers.lost_node_ids, false),
                  workers.draining_node_ids, false);
  for (const NodeIds& candidates : {workers.destination_node_ids, live}) {
    holders = placement.ChooseHolders(std::move(holders), replication_factor,
                                      row_count, candidates);
  }
  // A lost holder that has no replacement may still return with its copy.
  return placement.ChooseHolders(std::move(holders), replication_factor,
                                 row_count, current);
}

bool AreLive(const NodeIds& node_ids, const WorkerAvailability& workers) {
  return FilterNodes(node_ids, workers.live_node_ids, false).empty();
}

NodeIds ChooseRepairedHolders(const PlacementGroup& group,
                              size_t replication_factor,
                              const WorkerAvailability& workers,
                              const Placement& placement) {
  NodeIds holders =
      ReplaceDepartingHolders(group, replication_factor, workers, placement);
  if (!AreLive(holders, workers)) return holders;
  return placement.SpreadHolders(std::move(holders), replication_factor,
                                 group.CountUnmarkedRows(),
                                 workers.destination_node_ids);
}

// Returns whether the live `holders` are in fewer than `zone_count` zones,
// although one of `destinations` is in another.
bool CanSpread(const NodeIds& holders, size_t zone_count,
               const NodeIds& destinations, const WorkerAvailability& workers) {
  return workers.zones.CountZones(holders) < zone_count &&
         std::ranges::any_of(
             destinations,
             [&](const NodeId& node_id) {
               return workers.zones.CountNodesInZone(node_id, holders) == 0;
             }) &&
         AreLive(holders, workers);
}

// Returns the shards, and each segment outside of them as its own group.
std::vector<PlacementGroup> GroupSegments(const proto::Manifest& manifest) {
  const ShardLayout layout(manifest);
  std::vector<PlacementGroup> groups = layout.GetShards();
  std::erase_if(groups, [](const PlacementGroup& group) {
    return group.segments.empty();
  });
  for (const proto::SegmentInfo* segment : layout.GetUnshardedSegments()) {
    groups.push_back({.segments = {segment}, .is_unsharded = true});
  }
  return groups;
}

bool IsLocked(const proto::Manifest& manifest, const PlacementGroup& group) {
  return std::ranges::any_of(group.segments, [&](const auto* segment) {
    return IsSegmentLocked(manifest, segment->segment_id());
  });
}

MonotonicTime FindLastFailureTime(const PlacementGroup& group,
                                  const FailureTimes& failure_times) {
  MonotonicTime time = MonotonicTime::min();
  for (const proto::SegmentInfo* segment : group.segments) {
    const auto failure = failure_times.find(segment->segment_id());
    if (failure != failure_times.end()) time = std::max(time, failure->second);
  }
  return time;
}

// Returns the failed holders of those segments of `group` that have a source.
NodeIds FindFailedHolders(const PlacementGroup& group,
                          const WorkerAvailability& workers) {
  NodeIds node_ids;
  for (const proto::SegmentInfo* segment : group.segments) {
    const auto entry = workers.failed_holders.find(segment->segment_id());
    if (entry == workers.failed_holders.end()) continue;
    const NodeIds live =
        FilterNodes(GetHolders(*segment), workers.live_node_ids, true);
    if (FilterNodes(live, entry->second, false).empty()) continue;
    for (const NodeId& node_id : FilterNodes(live, entry->second, true)) {
      if (!ContainsNode(node_ids, node_id)) node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

// Returns `workers` with `node_ids` draining, and without failed holders.
WorkerAvailability MarkDraining(const WorkerAvailability& workers,
                                const NodeIds& node_ids) {
  WorkerAvailability marked{
      workers.live_node_ids,
      FilterNodes(workers.destination_node_ids, node_ids, false),
      workers.lost_node_ids, workers.draining_node_ids, workers.zones};
  marked.draining_node_ids.insert(marked.draining_node_ids.end(),
                                  node_ids.begin(), node_ids.end());
  return marked;
}

bool NeedsRepair(const PlacementGroup& group, int replication_factor,
                 const WorkerAvailability& workers) {
  const auto& holders = group.GetAnchor().node_ids();
  return holders.size() < replication_factor ||
         !FindFailedHolders(group, workers).empty() ||
         (holders.size() > replication_factor && !group.HasExtraCopies()) ||
         std::ranges::any_of(
             holders,
             [&](const NodeId& node_id) {
               return ContainsNode(workers.lost_node_ids, node_id) ||
                      ContainsNode(workers.draining_node_ids, node_id);
             }) ||
         std::ranges::any_of(
             group.segments,
             [&](const auto* segment) {
               return !std::ranges::is_permutation(segment->node_ids(),
                                                   holders);
             });
}

// Collects the moves of one transaction.
class MoveBatch {
 public:
  MoveBatch(const proto::Manifest& manifest, const WorkerAvailability& workers)
      : replication_factor_(manifest.settings().replication_factor()),
        workers_(workers),
        placement_(manifest, workers.zones) {}

  bool IsFull() const {
    return byte_count_ >= kBatchBytesPerWorker * workers_.live_node_ids.size();
  }

  void RepairGroup(const PlacementGroup& group) {
    for (const proto::SegmentInfo* segment : group.segments) {
      placement_.RemoveSegment(GetHolders(*segment), segment->row_count());
    }
    const NodeIds shared_holders = ChooseHolders(group);
    for (const proto::SegmentInfo* segment : group.segments) {
      // While a holder of the shard is absent, a segment that it lacks keeps
      // its copies elsewhere.
      AddMove(*segment, CanMove(*segment, shared_holders)
                            ? shared_holders
                            : ChooseHolders({{segment}}));
    }
  }

  std::vector<SegmentMove> TakeMoves() { return std::move(moves_); }

 private:
  NodeIds ChooseHolders(const PlacementGroup& group) const {
    const NodeIds failed_ids = FindFailedHolders(group, workers_);
    if (failed_ids.empty()) {
      return ChooseRepairedHolders(group, replication_factor_, workers_,
                                   placement_);
    }
    return ChooseRepairedHolders(group, replication_factor_,
                                 MarkDraining(workers_, failed_ids),
                                 placement_);
  }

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

// Chooses the moves of one transaction that even out the rows of the workers.
class Rebalancer {
 public:
  Rebalancer(const proto::Manifest& manifest, const NodeIds& workers,
             const ZoneMap& zones)
      : zones_(zones),
        min_gap_(std::min<uint64_t>(kMaxToleratedRowCount,
                                    manifest.settings().segment_rows())) {
    for (const NodeId& node_id : workers) row_counts_[node_id] = 0;
    for (PlacementGroup& group : GroupSegments(manifest)) {
      const uint64_t row_count = group.CountUnmarkedRows();
      NodeIds holders = group.GetHolders();
      // Extra copies are temporary, so they neither count nor move.
      const size_t copy_count = holders.size();
      holders.resize(std::min<size_t>(
          copy_count, manifest.settings().replication_factor()));
      size_t worker_count = 0;
      for (const NodeId& holder : holders) {
        const auto entry = row_counts_.find(holder);
        if (entry == row_counts_.end()) continue;
        entry->second += row_count;
        ++worker_count;
      }
      if (worker_count == copy_count && !IsLocked(manifest, group)) {
        candidates_.push_back(
            {std::move(group), std::move(holders), row_count});
      }
    }
  }

  // Ends at the first worker that has received a whole batch, which bounds how
  // long a repair waits.
  std::vector<SegmentMove> PlanMoves() {
    std::vector<SegmentMove> moves;
    std::map<NodeId, uint64_t> byte_counts;
    std::set<std::string> saturated_zones;
    while (!candidates_.empty()) {
      const NodeId destination = FindEmptiestWorker(saturated_zones);
      if (destination.empty() ||
          byte_counts[destination] >= kBatchBytesPerWorker)
        break;
      const auto best = FindBestMove(destination, zones_);
      if (best == candidates_.end()) {
        // If only its zone keeps rows from this worker, another may take them.
        if (FindBestMove(destination, ZoneMap()) == candidates_.end()) break;
        saturated_zones.insert(zones_.GetZone(destination));
        continue;
      }
      NodeId& source = best->holders[FindSource(*best, destination, zones_)];
      row_counts_[source] -= best->row_count;
      row_counts_[destination] += best->row_count;
      source = destination;
      for (const proto::SegmentInfo* segment : best->group.segments) {
        moves.push_back({segment->segment_id(), best->holders});
        byte_counts[destination] += segment->file().byte_count();
      }
      candidates_.erase(best);
    }
    return moves;
  }

 private:
  struct Candidate {
    PlacementGroup group;
    NodeIds holders;
    uint64_t row_count = 0;
  };

  // Returns an empty ID if all workers are in `excluded_zones`.
  NodeId FindEmptiestWorker(const std::set<std::string>& excluded_zones) const {
    NodeId emptiest_id;
    uint64_t min_row_count = UINT64_MAX;
    for (const auto& [node_id, row_count] : row_counts_) {
      if (row_count < min_row_count &&
          !excluded_zones.contains(zones_.GetZone(node_id))) {
        emptiest_id = node_id;
        min_row_count = row_count;
      }
    }
    return emptiest_id;
  }

  // Returns the end if no candidate should move to `destination`.
  std::vector<Candidate>::iterator FindBestMove(const NodeId& destination,
                                                const ZoneMap& zones) {
    auto best = candidates_.end();
    std::optional<std::pair<uint64_t, uint64_t>> best_rank;
    for (auto candidate = candidates_.begin(); candidate != candidates_.end();
         ++candidate) {
      const auto rank = RankMove(*candidate, destination, zones);
      if (rank > best_rank) {
        best = candidate;
        best_rank = rank;
      }
    }
    return best;
  }

  // Returns the index of the fullest holder that `destination` can replace
  // without reducing the zone count. One always can.
  size_t FindSource(const Candidate& candidate, const NodeId& destination,
                    const ZoneMap& zones) const {
    const NodeIds& holders = candidate.holders;
    const bool adds_zone = zones.CountNodesInZone(destination, holders) == 0;
    return std::ranges::max_element(
               holders, {},
               [&](const NodeId& id) {
                 return std::pair(
                     adds_zone ||
                         zones.GetZone(id) == zones.GetZone(destination) ||
                         zones.CountNodesInZone(id, holders) > 1,
                     row_counts_.at(id));
               }) -
           holders.begin();
  }

  // Prefers the fullest source, then the largest group. Returns nullopt for a
  // tolerated difference, and for a group of over two thirds of it, which a
  // little growth would move back.
  std::optional<std::pair<uint64_t, uint64_t>> RankMove(
      const Candidate& candidate, const NodeId& destination,
      const ZoneMap& zones) const {
    const uint64_t source_row_count = row_counts_.at(
        candidate.holders[FindSource(candidate, destination, zones)]);
    const uint64_t gap =
        source_row_count -
        std::min(source_row_count, row_counts_.at(destination));
    if (ContainsNode(candidate.holders, destination) ||
        gap <= std::max(min_gap_, source_row_count / kImbalanceDivisor) ||
        candidate.row_count == 0 || 3 * candidate.row_count > 2 * gap) {
      return std::nullopt;
    }
    return std::pair(source_row_count, candidate.row_count);
  }

  const ZoneMap& zones_;
  const uint64_t min_gap_;
  std::map<NodeId, uint64_t> row_counts_;
  std::vector<Candidate> candidates_;
};

}  // namespace

std::vector<SegmentMove> PlanRebalancing(const proto::Manifest& manifest,
                                         const WorkerAvailability& workers) {
  return Rebalancer(manifest, workers.destination_node_ids, workers.zones)
      .PlanMoves();
}

std::vector<SegmentMove> PlanRepairs(const proto::Manifest& manifest,
                                     const WorkerAvailability& workers,
                                     const FailureTimes& failure_times) {
  const uint32_t replication_factor = manifest.settings().replication_factor();
  const NodeIds zone_destinations =
      workers.zones.SelectOnePerZone(workers.destination_node_ids);
  std::vector<PlacementGroup> groups;
  std::vector<PlacementGroup> spreadable_groups;
  for (PlacementGroup& group : GroupSegments(manifest)) {
    if (NeedsRepair(group, static_cast<int>(replication_factor), workers)) {
      groups.push_back(std::move(group));
    } else if (CanSpread(group.GetHolders(), replication_factor,
                         zone_destinations, workers)) {
      spreadable_groups.push_back(std::move(group));
    }
  }
  groups.insert(groups.end(), spreadable_groups.begin(),
                spreadable_groups.end());
  std::erase_if(groups, [&](const PlacementGroup& group) {
    return IsLocked(manifest, group);
  });
  if (groups.empty()) return {};
  // Groups with equal times keep their order.
  std::multimap<MonotonicTime, const PlacementGroup*> ordered_groups;
  for (const PlacementGroup& group : groups) {
    ordered_groups.emplace(FindLastFailureTime(group, failure_times), &group);
  }
  MoveBatch batch(manifest, workers);
  for (const auto& [failure_time, group] : ordered_groups) {
    if (batch.IsFull()) break;
    batch.RepairGroup(*group);
  }
  return batch.TakeMoves();
}

std::optional<std::pair<NodeId, NodeId>> PlanLogReplacement(
    const NodeIds& replicas, const WorkerAvailability& nodes) {
  const NodeIds candidates =
      FilterNodes(nodes.destination_node_ids, replicas, false);
  // A lost replica goes first: replacing a live one beside it risks the quorum.
  NodeIds departing = FilterNodes(nodes.lost_node_ids, replicas, true);
  if (departing.empty())
    departing = FilterNodes(nodes.draining_node_ids, replicas, true);
  if (departing.empty() &&
      CanSpread(replicas, replicas.size(), candidates, nodes)) {
    departing = {nodes.zones.OrderByZone(replicas).back()};
  }
  if (departing.empty() || candidates.empty()) return std::nullopt;
  const NodeIds preferred = nodes.zones.SelectOtherZones(
      candidates, FilterNodes(replicas, {departing.front()}, false));
  return std::pair(departing.front(),
                   (preferred.empty() ? candidates : preferred).front());
}

}  // namespace sivf
