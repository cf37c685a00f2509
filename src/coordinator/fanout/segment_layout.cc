#include "coordinator/fanout/segment_layout.h"

#include <algorithm>
#include <numeric>
#include <string_view>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
#include "metadata/manifest.h"
#include "metadata/manifest_delta.h"
#include "metadata/probe_inputs.h"

namespace sivf {
namespace {

// The sorted holders, and then the fingerprint.
using GroupKey = absl::InlinedVector<std::string_view, 4>;

GroupKey MakeGroupKey(const proto::SegmentInfo& segment) {
  GroupKey key(segment.node_ids().begin(), segment.node_ids().end());
  std::ranges::sort(key);
  key.emplace_back(segment.fingerprint());
  return key;
}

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

std::span<const SegmentGroup> SegmentGroup::GetParts() const {
  for (size_t i = created_parts.size(); i < segments.size(); ++i) {
    const auto [begin, end] = segment_intervals[i];
    SegmentGroup part{.node_ids = node_ids,
                      .segments = {segments[i]},
                      .model_index = model_index,
                      .row_count = segments[i]->row_count(),
                      .interval_indexes = std::vector<uint32_t>(end - begin),
                      .segment_intervals = {{begin, end}}};
    std::iota(part.interval_indexes.begin(), part.interval_indexes.end(),
              begin);
    created_parts.push_back(std::move(part));
  }
  return created_parts;
}

SegmentLayout::SegmentLayout(std::shared_ptr<const proto::Manifest> manifest,
                             const SegmentLayout* previous)
    : manifest_(std::move(manifest)) {
  RecordSegments(previous);
  SummarizeGroups();
  NumberIntervals();
  ComputeShares();
  SummarizeLongRows();
}

const LongRowSummary* SegmentLayout::FindLongRows(
    const std::string& fingerprint) const {
  const auto found = long_rows_.find(fingerprint);
  return found == long_rows_.end() ? nullptr : &found->second;
}

std::pair<uint32_t, uint32_t> SegmentLayout::FindIntervals(
    const proto::SegmentInfo& segment) const {
  const uint32_t model_index = FindModelIndex(segment.fingerprint());
  return {FindInterval(model_index, segment.list_begin()),
          FindInterval(model_index, segment.list_end())};
}

uint32_t SegmentLayout::FindModelIndex(const std::string& fingerprint) const {
  if (HasOneFingerprint()) return 0;
  return std::distance(model_row_counts_.begin(),
                       model_row_counts_.find(fingerprint));
}

void SegmentLayout::RecordSegments(const SegmentLayout* previous) {
  absl::flat_hash_map<GroupKey, uint32_t> group_indexes;
  const auto find_group = [&](const proto::SegmentInfo& segment) {
    const auto [entry, is_new] =
        group_indexes.try_emplace(MakeGroupKey(segment), groups_.size());
    if (is_new) {
      groups_.push_back(
          {.node_ids = {segment.node_ids().begin(), segment.node_ids().end()}});
    }
    return entry->second;
  };
  ManifestDelta delta;
  std::span<const SegmentRecord> old_records;
  // By the index of a group of `previous`.
  std::vector<std::optional<uint32_t>> new_group_indexes;
  if (previous != nullptr) {
    delta = ComputeManifestDelta(*previous->manifest_, *manifest_);
    old_records = previous->records_;
    new_group_indexes.resize(previous->groups_.size());
  }
  auto added = delta.added.begin();
  auto removed = delta.removed.begin();
  auto old_record = old_records.begin();
  records_.reserve(manifest_->segments_size());
  for (const proto::SegmentInfo& segment : manifest_->segments()) {
    const bool is_added = added != delta.added.end() && *added == &segment;
    if (is_added) ++added;
    if (is_added || previous == nullptr) {
      records_.push_back({&segment, segment.row_count(), segment.list_begin(),
                          segment.list_end(), find_group(segment),
                          !segment.long_rows().empty()});
      continue;
    }
    for (; removed != delta.removed.end() && *removed == old_record->segment;
         ++removed) {
      ++old_record;
    }
    SegmentRecord& record = records_.emplace_back(*old_record++);
    std::optional<uint32_t>& index = new_group_indexes[record.group_index];
    if (!index.has_value()) index = find_group(segment);
    record.group_index = *index;
  }
}

void SegmentLayout::SummarizeGroups() {
  std::vector<uint32_t> segment_counts(groups_.size());
  for (const SegmentRecord& record : records_) {
    ++segment_counts[record.group_index];
  }
  for (const SegmentRecord& record : records_) {
    SegmentGroup& group = groups_[record.group_index];
    group.segments.reserve(segment_counts[record.group_index]);
    group.segments.push_back(record.segment);
    group.row_count += record.row_count;
  }
  absl::flat_hash_set<std::string_view> worker_ids;
  for (const SegmentGroup& group : groups_) {
    worker_ids.insert(group.node_ids.begin(), group.node_ids.end());
    model_row_counts_[group.segments.front()->fingerprint()] += group.row_count;
    row_count_ += group.row_count;
  }
  worker_count_ = worker_ids.size();
  for (SegmentGroup& group : groups_) {
    group.model_index = FindModelIndex(group.segments.front()->fingerprint());
  }
}

void SegmentLayout::NumberIntervals() {
  for (const auto& [fingerprint, row_count] : model_row_counts_) {
    const uint32_t list_count =
        FindModel(*manifest_, fingerprint)->list_count();
    max_list_count_ = std::max(max_list_count_, list_count);
    list_intervals_.emplace_back(list_count + 1);
  }
  for (const SegmentRecord& record : records_) {
    std::vector<uint32_t>& is_boundary =
        list_intervals_[groups_[record.group_index].model_index];
    is_boundary.at(record.list_begin) = 1;
    is_boundary.at(record.list_end) = 1;
  }
  uint32_t interval_count = 0;
  for (std::vector<uint32_t>& intervals : list_intervals_) {
    intervals.front() = interval_count;
    std::partial_sum(intervals.begin(), intervals.end(), intervals.begin());
    interval_count = intervals.back() + 1;
  }
  shares_.resize(interval_count);
}

void SegmentLayout::ComputeShares() {
  std::vector<std::vector<double>> list_row_counts(groups_.size());
  for (const SegmentRecord& record : records_) {
    SegmentGroup& group = groups_[record.group_index];
    group.segment_intervals.reserve(group.segments.size());
    group.segment_intervals.emplace_back(
        FindInterval(group.model_index, record.list_begin),
        FindInterval(group.model_index, record.list_end));
    list_row_counts[record.group_index].reserve(group.segments.size());
    list_row_counts[record.group_index].push_back(
        static_cast<double>(record.row_count) /
        (record.list_end - record.list_begin));
  }
  for (uint32_t group_index = 0; group_index < groups_.size(); ++group_index) {
    SegmentGroup& group = groups_[group_index];
    for (size_t index = 0; const auto& [begin, end] : group.segment_intervals) {
      const double list_row_count = list_row_counts[group_index][index++];
      for (uint32_t i = begin; i < end; ++i) {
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

void SegmentLayout::SummarizeLongRows() {
  std::map<std::string, std::vector<LongRowSummary>> summaries;
  for (const SegmentRecord& record : records_) {
    if (!record.has_long_rows) continue;
    summaries[record.segment->fingerprint()].push_back(
        DecodeLongRows(*record.segment));
  }
  for (const auto& [fingerprint, segments] : summaries) {
    long_rows_[fingerprint] = MergeLongRows(segments);
  }
}

std::shared_ptr<const SegmentLayout> SegmentLayoutCache::GetLayout(
    CollectionId collection_id,
    const std::shared_ptr<const proto::Manifest>& manifest) {
  const std::pair key(collection_id, manifest->commit_index());
  const auto next = entries_.lower_bound(key);
  if (next != entries_.end() && next->first == key) {
    next->second.last_manifest = manifest;
    return next->second.layout;
  }
  const bool has_previous =
      next != entries_.begin() && std::prev(next)->first.first == collection_id;
  const auto layout = std::make_shared<SegmentLayout>(
      manifest, has_previous ? std::prev(next)->second.layout.get() : nullptr);
  // No snapshot refers to a manifest that only its layout keeps alive.
  std::erase_if(entries_, [](const auto& key_and_entry) {
    const auto& [old_layout, last_manifest] = key_and_entry.second;
    return last_manifest.use_count() == 0 ||
           (last_manifest.use_count() == 1 &&
            old_layout->RetainsManifest(last_manifest.lock().get()));
  });
  entries_[key] = {layout, manifest};
  return layout;
}

}  // namespace sivf
