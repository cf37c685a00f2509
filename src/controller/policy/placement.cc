#include "controller/policy/placement.h"

#include <algorithm>
#include <tuple>

namespace sivf {

NodeIds GetHolders(const proto::SegmentInfo& segment) {
  return {segment.node_ids().begin(), segment.node_ids().end()};
}

bool ContainsNode(const NodeIds& node_ids, const NodeId& node_id) {
  return std::ranges::find(node_ids, node_id) != node_ids.end();
}

Placement::Placement(const proto::Manifest& manifest) {
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    AddSegment(GetHolders(segment), segment.row_count());
  }
}

NodeIds Placement::ChooseHolders(NodeIds holders, size_t holder_count,
                                 uint64_t row_count, const NodeIds& candidates,
                                 const NodeIds& preferred) const {
  NodeIds remaining = candidates;
  std::erase_if(remaining,
                [&](const NodeId& id) { return ContainsNode(holders, id); });
  while (holders.size() < holder_count && !remaining.empty()) {
    uint64_t min_load = UINT64_MAX;
    for (const NodeId& node_id : remaining) {
      min_load = std::min(min_load, GetRowCount(node_id));
    }
    const auto compute_rank = [&](const NodeId& node_id) {
      const uint64_t load = GetRowCount(node_id);
      const bool is_overloaded = load > min_load + row_count / 2;
      uint64_t shared_row_count = 0;
      for (const NodeId& holder : holders) {
        shared_row_count += GetSharedRowCount(holder, node_id);
      }
      return std::tuple(is_overloaded, !ContainsNode(preferred, node_id),
                        shared_row_count, load);
    };
    const auto chosen = std::ranges::min_element(remaining, {}, compute_rank);
    holders.push_back(*chosen);
    remaining.erase(chosen);
  }
  return holders;
}

void Placement::AddSegment(const NodeIds& holders, uint64_t row_count) {
  for (const NodeId& first : holders) {
    for (const NodeId& second : holders) {
      shared_row_counts_[{first, second}] += row_count;
    }
  }
}

void Placement::RemoveSegment(const NodeIds& holders, uint64_t row_count) {
  AddSegment(holders, -row_count);  // Unsigned arithmetic is modular.
}

uint64_t Placement::GetRowCount(const NodeId& node_id) const {
  return GetSharedRowCount(node_id, node_id);
}

uint64_t Placement::GetSharedRowCount(const NodeId& first,
                                      const NodeId& second) const {
  const auto entry = shared_row_counts_.find({first, second});
  return entry == shared_row_counts_.end() ? 0 : entry->second;
}

}  // namespace sivf
