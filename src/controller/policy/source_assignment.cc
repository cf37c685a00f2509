#include "controller/policy/source_assignment.h"

#include <algorithm>
#include <cstdint>
#include <functional>
#include <set>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "controller/policy/compaction_policy.h"
#include "controller/policy/placement.h"
#include "metadata/import_parts.h"
#include "metadata/manifest.h"

namespace sivf {
namespace {

struct Source {
  size_t index = 0;
  uint64_t row_count = 0;  // 0 if it is unknown.
  NodeIds holders;
};

Source DescribeSource(const proto::Manifest& manifest,
                      const proto::RowSource& source, size_t index) {
  if (source.has_part_range()) {
    const auto& range = source.part_range();
    return {index, range.row_end() - range.row_begin(),
            GetPartHolders(range.part())};
  }
  const proto::SegmentInfo* segment =
      FindSegment(manifest, source.segment_id());
  if (segment == nullptr) return {index};
  return {index, CountUnmarkedRows(*segment), GetHolders(*segment)};
}

}  // namespace

std::vector<std::vector<size_t>> AssignSources(
    const proto::Manifest& manifest, std::span<const proto::RowSource> sources,
    std::span<const NodeId> worker_ids) {
  std::vector<Source> pending;
  uint64_t total_row_count = 0;
  for (const proto::RowSource& source : sources) {
    pending.push_back(DescribeSource(manifest, source, pending.size()));
    total_row_count += pending.back().row_count;
  }
  std::ranges::sort(pending, std::greater(), [](const Source& source) {
    return std::pair(source.row_count, ~source.index);
  });
  std::unordered_map<std::string_view, size_t> worker_indexes;
  for (size_t i = 0; i < worker_ids.size(); ++i) {
    worker_indexes[worker_ids[i]] = i;
  }
  std::vector<std::vector<size_t>> assignments(worker_ids.size());
  std::vector<uint64_t> row_counts(worker_ids.size());
  const uint64_t mean_row_count = total_row_count / worker_ids.size();
  std::vector<const Source*> remote_sources;
  for (const Source& source : pending) {
    std::pair<uint64_t, size_t> best = {UINT64_MAX, 0};  // Rows and worker.
    for (const NodeId& node_id : source.holders) {
      const auto entry = worker_indexes.find(node_id);
      if (entry == worker_indexes.end()) continue;
      best = std::min(best, {row_counts[entry->second], entry->second});
    }
    if (best.first >
        mean_row_count - std::min(mean_row_count, source.row_count / 2)) {
      remote_sources.push_back(&source);
      continue;
    }
    row_counts[best.second] += source.row_count;
    assignments[best.second].push_back(source.index);
  }
  std::set<std::pair<uint64_t, size_t>> loads;
  for (size_t i = 0; i < row_counts.size(); ++i)
    loads.emplace(row_counts[i], i);
  for (const Source* source : remote_sources) {
    auto least = loads.extract(loads.begin());
    least.value().first += source->row_count;
    assignments[least.value().second].push_back(source->index);
    loads.insert(std::move(least));
  }
  return assignments;
}

}  // namespace sivf
