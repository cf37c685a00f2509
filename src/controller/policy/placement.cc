#include "controller/policy/placement.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

namespace sivf {

NodeIds GetHolders(const proto::SegmentInfo& segment) {
  return {segment.node_ids().begin(), segment.node_ids().end()};
}

bool ContainsNode(const NodeIds& node_ids, const NodeId& node_id) {
  return std::ranges::find(node_ids, node_id) != node_ids.end();
}

Placement::Placement(const proto::Manifest& manifest, ZoneMap zones)
    : zones_(std::move(zones)) {
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    AddSegment(GetHolders(segment), segment.row_count());
  }
}

NodeIds Placement::ChooseHolders(NodeIds holders, size_t holder_count,
                                 uint64_t row_count, const NodeIds& candidates,
                                 const NodeIds& preferred) const {
  while (holders.size() < holder_count) {
    NodeIds eligible = zones_.SelectOtherZones(candidates, holders);
    if (eligible.empty()) {
      eligible = candidates;
      std::erase_if(eligible, [&](const NodeId& id) {
        return ContainsNode(holders, id);
      });
    }
    if (eligible.empty()) break;
    holders.push_back(
        ChooseNextHolder(holders, row_count, eligible, preferred));
  }
  return holders;
}

NodeIds Placement::SpreadHolders(NodeIds holders, size_t zone_count,
                                 uint64_t row_count,
                                 const NodeIds& candidates) const {
  for (NodeId& holder : std::views::reverse(holders)) {
    if (zones_.CountZones(holders) >= zone_count) break;
    if (zones_.CountNodesInZone(holder, holders) == 1) continue;
    const NodeIds eligible = zones_.SelectOtherZones(candidates, holders);
    if (eligible.empty()) break;
    holder = ChooseNextHolder(holders, row_count, eligible, {});
  }
  return holders;
}

NodeId Placement::ChooseNextHolder(const NodeIds& holders, uint64_t row_count,
                                   const NodeIds& candidates,
                                   const NodeIds& preferred) const {
  std::vector<uint64_t> loads;
  for (const NodeId& node_id : candidates)
    loads.push_back(GetRowCount(node_id));
  const uint64_t max_load = std::ranges::min(loads) + (row_count / 2);
  std::vector<const RowCounts*> holder_shares;
  for (const NodeId& holder : holders) {
    const auto entry = shared_row_counts_.find(holder);
    if (entry != shared_row_counts_.end())
      holder_shares.push_back(&entry->second);
  }
  // The last element is the candidate's index.
  std::optional<std::tuple<bool, uint64_t, uint64_t, size_t>> best_rank;
  for (size_t i = 0; i < candidates.size(); ++i) {
    if (loads[i] > max_load) continue;
    uint64_t shared_row_count = 0;
    for (const RowCounts* shares : holder_shares) {
      shared_row_count += LookUpRowCount(*shares, candidates[i]);
    }
    const std::tuple rank(!ContainsNode(preferred, candidates[i]),
                          shared_row_count, loads[i], i);
    if (!best_rank.has_value() || rank < *best_rank) best_rank = rank;
  }
  return candidates[std::get<3>(best_rank.value())];
}

void Placement::AddSegment(const NodeIds& holders, uint64_t row_count) {
  for (const NodeId& first : holders) {
    row_counts_[first] += row_count;
    for (const NodeId& second : holders) {
      if (first != second) shared_row_counts_[first][second] += row_count;
    }
  }
}

void Placement::RemoveSegment(const NodeIds& holders, uint64_t row_count) {
  AddSegment(holders, -row_count);  // Unsigned arithmetic is modular.
}

uint64_t Placement::GetRowCount(const NodeId& node_id) const {
  return LookUpRowCount(row_counts_, node_id);
}

uint64_t Placement::LookUpRowCount(const RowCounts& row_counts,
                                   const NodeId& node_id) {
  const auto entry = row_counts.find(node_id);
  return entry == row_counts.end() ? 0 : entry->second;
}

}  // namespace sivf
