#include "coordinator/fanout/segment_layout.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "metadata/manifest.h"
#include "metadata/probe_inputs.h"

namespace sivf {
namespace {

std::optional<uint32_t> FindMajorityGroup(
    const std::vector<SegmentLayout::Share>& shares) {
  double total = 0;
  SegmentLayout::Share largest;
  for (const SegmentLayout::Share& share : shares) {
    total += share.row_count;
    if (share.row_count > largest.row_count) largest = share;
  }
  if (2 * largest.row_count <= total) return std::nullopt;
  return largest.group_index;
}

}  // namespace

SegmentLayout::SegmentLayout(std::shared_ptr<const proto::Manifest> manifest)
    : manifest_(std::move(manifest)) {
  for (const proto::SegmentInfo& segment : manifest_->segments()) {
    model_row_counts_[segment.fingerprint()] += segment.row_count();
    max_list_count_ =
        std::max(max_list_count_,
                 FindModel(*manifest_, segment.fingerprint())->list_count());
    row_count_ += segment.row_count();
  }
  GroupSegments();
  if (HasOneFingerprint()) IndexIntervals();
  CreateGroupParts();
  SummarizeLongRows();
}

const LongRowSummary* SegmentLayout::FindLongRows(
    const std::string& fingerprint) const {
  const auto found = long_rows_.find(fingerprint);
  return found == long_rows_.end() ? nullptr : &found->second;
}

void SegmentLayout::SummarizeLongRows() {
  std::map<std::string, std::vector<LongRowSummary>> summaries;
  for (const proto::SegmentInfo& segment : manifest_->segments()) {
    if (segment.long_rows().empty()) continue;
    summaries[segment.fingerprint()].push_back(DecodeLongRows(segment));
  }
  for (const auto& [fingerprint, segments] : summaries) {
    long_rows_[fingerprint] = MergeLongRows(segments);
  }
}

void SegmentLayout::GroupSegments() {
  std::map<std::vector<NodeId>, SegmentGroup> groups;
  std::set<NodeId> workers;
  for (const proto::SegmentInfo& segment : manifest_->segments()) {
    std::vector<NodeId> node_ids(segment.node_ids().begin(),
                                 segment.node_ids().end());
    std::ranges::sort(node_ids);
    SegmentGroup& group = groups[std::move(node_ids)];
    group.segments.push_back(&segment);
    group.row_count += segment.row_count();
  }
  for (auto& [node_ids, group] : groups) {
    workers.insert(node_ids.begin(), node_ids.end());
    const auto& holder_ids = group.segments.front()->node_ids();
    group.node_ids.assign(holder_ids.begin(), holder_ids.end());
    groups_.push_back(std::move(group));
  }
  worker_count_ = workers.size();
}

void SegmentLayout::IndexIntervals() {
  list_intervals_.resize(max_list_count_ + 1);
  for (const proto::SegmentInfo& segment : manifest_->segments()) {
    list_intervals_.at(segment.list_begin()) = 1;
    list_intervals_.at(segment.list_end()) = 1;
  }
  list_intervals_.front() = 0;
  std::partial_sum(list_intervals_.begin(), list_intervals_.end(),
                   list_intervals_.begin());
  shares_.resize(list_intervals_.back() + 1);
  for (uint32_t group_index = 0; group_index < groups_.size(); ++group_index) {
    SegmentGroup& group = groups_[group_index];
    for (const proto::SegmentInfo* segment : group.segments) {
      const double list_row_count =
          static_cast<double>(segment->row_count()) /
          (segment->list_end() - segment->list_begin());
      const uint32_t end = FindInterval(segment->list_end());
      for (uint32_t i = FindInterval(segment->list_begin()); i < end; ++i) {
        if (shares_[i].empty() ||
            shares_[i].back().group_index != group_index) {
          shares_[i].push_back({group_index});
          group.interval_indexes.push_back(i);
        }
        shares_[i].back().row_count += list_row_count;
      }
    }
  }
  std::ranges::transform(shares_, std::back_inserter(majority_groups_),
                         FindMajorityGroup);
}

void SegmentLayout::CreateGroupParts() {
  // Keeps the spans valid.
  group_parts_.reserve(manifest_->segments_size());
  for (SegmentGroup& group : groups_) {
    if (group.segments.size() == 1) continue;
    for (const proto::SegmentInfo* segment : group.segments) {
      SegmentGroup& part = group_parts_.emplace_back();
      part.node_ids = group.node_ids;
      part.segments = {segment};
      part.row_count = segment->row_count();
      if (!HasOneFingerprint()) continue;
      const uint32_t begin = FindInterval(segment->list_begin());
      part.interval_indexes.resize(FindInterval(segment->list_end()) - begin);
      std::iota(part.interval_indexes.begin(), part.interval_indexes.end(),
                begin);
    }
    group.parts = std::span(group_parts_).last(group.segments.size());
  }
}

std::shared_ptr<const SegmentLayout> SegmentLayoutCache::GetLayout(
    CollectionId collection_id,
    const std::shared_ptr<const proto::Manifest>& manifest) {
  const std::pair key(collection_id, manifest->commit_index());
  if (const auto found = entries_.find(key); found != entries_.end()) {
    found->second.last_manifest = manifest;
    return found->second.layout;
  }
  // No snapshot refers to a manifest that only its layout keeps alive.
  std::erase_if(entries_, [](const auto& key_and_entry) {
    const auto& [layout, last_manifest] = key_and_entry.second;
    return last_manifest.use_count() == 0 ||
           (last_manifest.use_count() == 1 &&
            layout->RetainsManifest(last_manifest.lock().get()));
  });
  const auto layout = std::make_shared<SegmentLayout>(manifest);
  entries_[key] = {layout, manifest};
  return layout;
}

}  // namespace sivf
