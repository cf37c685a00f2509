#include "metadata/import_parts.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "metadata/manifest.h"

namespace sivf {
namespace {

using Ranges = std::vector<std::pair<RowId, RowId>>;

// Joins the disjoint, ascending `ranges` across all but their widest gaps.
IdRanges JoinNearestRanges(const Ranges& ranges) {
  std::vector<RowId> gaps;
  for (size_t i = 1; i < ranges.size(); ++i) {
    gaps.push_back(ranges[i].first - ranges[i - 1].second);
  }
  std::ranges::sort(gaps, std::greater());
  const RowId max_joined_gap =
      gaps.size() < kMaxSummaryRangeCount ? 1 : gaps[kMaxSummaryRangeCount - 1];
  std::vector<RowId> bounds;
  for (const auto& [min_id, max_id] : ranges) {
    if (bounds.empty() || min_id - bounds.back() > max_joined_gap) {
      bounds.insert(bounds.end(), {min_id, max_id});
    } else {
      bounds.back() = max_id;
    }
  }
  return IdRanges(std::move(bounds));
}

}  // namespace

std::vector<NodeId> GetPartHolders(const proto::ImportPartInfo& part) {
  if (part.copy_node_id().empty()) return {part.node_id()};
  return {part.node_id(), part.copy_node_id()};
}

std::vector<const proto::ImportPartInfo*> ListRequiredParts(
    const proto::Manifest& manifest) {
  std::vector<const proto::ImportPartInfo*> required;
  for (const proto::Job& job : manifest.jobs()) {
    if (!HasUnpublishedFiles(job)) continue;
    for (const ImportParts* parts : {&job.parts(), &job.centroid_parts()}) {
      required.insert(required.end(), parts->pointer_begin(),
                      parts->pointer_end());
    }
  }
  return required;
}

void DescribePartIds(std::vector<RowId> ids, proto::ImportPartInfo& part) {
  std::ranges::sort(ids);
  part.set_row_count(ids.size());
  part.set_has_distinct_ids(std::ranges::adjacent_find(ids) == ids.end());
  if (ids.empty()) return;
  part.set_min_row_id(ids.front());
  part.set_max_row_id(ids.back());
}

PartSummary SummarizeParts(const ImportParts& parts) {
  PartSummary summary;
  Ranges ranges;
  for (const proto::ImportPartInfo& part : parts) {
    if (part.row_count() == 0) continue;
    summary.row_count += part.row_count();
    summary.may_repeat_ids |= !part.has_distinct_ids();
    ranges.emplace_back(part.min_row_id(), part.max_row_id());
  }
  std::ranges::sort(ranges);
  Ranges disjoint;
  for (const auto& [min_id, max_id] : ranges) {
    if (disjoint.empty() || disjoint.back().second < min_id) {
      disjoint.emplace_back(min_id, max_id);
    } else {
      summary.may_repeat_ids = true;
      disjoint.back().second = std::max(disjoint.back().second, max_id);
    }
  }
  summary.ids = JoinNearestRanges(disjoint);
  return summary;
}

}  // namespace sivf
