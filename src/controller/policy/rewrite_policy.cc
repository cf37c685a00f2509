#include "controller/policy/rewrite_policy.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "controller/policy/compaction_policy.h"

namespace sivf {
namespace {

// The flushes during a rewrite add less, and are left to the ordinary merges.
constexpr uint64_t kMaxOverlapDivisor = 20;

using NodeBytes = std::unordered_map<std::string_view, uint64_t>;

uint64_t CountGroupBytes(const PlacementGroup& group) {
  uint64_t byte_count = 0;
  for (const proto::SegmentInfo* segment : group.segments) {
    byte_count += segment->file().byte_count();
  }
  return byte_count;
}

void SortByFullestHolder(NodeBytes& stored,
                         std::vector<PlacementGroup>& groups) {
  std::vector<std::pair<uint64_t, PlacementGroup>> ranked;
  for (PlacementGroup& group : groups) {
    uint64_t byte_count = 0;
    for (const NodeId& node_id : group.GetAnchor().node_ids()) {
      byte_count = std::max(byte_count, stored[node_id]);
    }
    ranked.emplace_back(byte_count, std::move(group));
  }
  std::ranges::sort(ranked, std::greater(),
                    [](const auto& entry) { return entry.first; });
  for (size_t i = 0; i < ranked.size(); ++i) {
    groups[i] = std::move(ranked[i].second);
  }
}

}  // namespace

uint64_t CountStoredBytes(const proto::Manifest& manifest) {
  uint64_t byte_count = 0;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    byte_count += segment.file().byte_count();
  }
  return byte_count;
}

uint64_t CountStoredBytes(const std::vector<PlacementGroup>& groups) {
  uint64_t byte_count = 0;
  for (const PlacementGroup& group : groups)
    byte_count += CountGroupBytes(group);
  return byte_count;
}

std::vector<PlacementGroup> SelectStepGroups(const proto::Manifest& manifest,
                                             RemainingGroups remaining,
                                             uint64_t max_byte_count) {
  std::vector<PlacementGroup> candidates = std::move(remaining.first);
  if (candidates.empty() ||
      CountStoredBytes(candidates) + CountStoredBytes(remaining.later) <=
          max_byte_count) {
    std::ranges::move(remaining.later, std::back_inserter(candidates));
  }
  if (CountStoredBytes(candidates) <= max_byte_count) return candidates;

  NodeBytes stored;
  for (const proto::SegmentInfo& segment : manifest.segments()) {
    for (const NodeId& node_id : segment.node_ids()) {
      stored[node_id] += segment.file().byte_count();
    }
  }
  SortByFullestHolder(stored, candidates);
  const double share = static_cast<double>(max_byte_count) /
                       static_cast<double>(CountStoredBytes(manifest));
  NodeBytes taken;
  uint64_t total_count = 0;
  std::vector<PlacementGroup> selected;
  for (PlacementGroup& group : candidates) {
    const uint64_t byte_count = CountGroupBytes(group);
    const auto& holders = group.GetAnchor().node_ids();
    const auto has_room = [&](const NodeId& node_id) {
      return taken[node_id] == 0 ||
             static_cast<double>((2 * taken[node_id]) + byte_count) <
                 2 * share * static_cast<double>(stored[node_id]);
    };
    if (!selected.empty() && (total_count + byte_count > max_byte_count ||
                              !std::ranges::all_of(holders, has_room))) {
      continue;
    }
    for (const NodeId& node_id : holders) taken[node_id] += byte_count;
    total_count += byte_count;
    selected.push_back(std::move(group));
  }
  return selected;
}

bool HasOverlappingSegments(PlacementGroup shard) {
  std::ranges::sort(shard.segments, std::greater(),
                    &proto::SegmentInfo::row_count);
  PlacementGroup disjoint;
  for (const proto::SegmentInfo* segment : shard.segments) {
    if (std::ranges::none_of(
            disjoint.segments, [&](const proto::SegmentInfo* larger) {
              return segment->list_begin() < larger->list_end() &&
                     larger->list_begin() < segment->list_end();
            })) {
      disjoint.segments.push_back(segment);
    }
  }
  const uint64_t row_count = shard.CountUnmarkedRows();
  return row_count - disjoint.CountUnmarkedRows() >
         row_count / kMaxOverlapDivisor;
}

}  // namespace sivf
