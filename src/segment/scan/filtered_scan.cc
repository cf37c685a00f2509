#include "segment/scan/filtered_scan.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "attributes/row_mask.h"

namespace sivf {
namespace {

// The segments that may have a match, and the masks of their rows to scan.
class FilteredScan final : public RowFilter {
 public:
  FilteredScan(std::span<const Segment* const> segments,
               std::span<const RowMatcher* const> matchers,
               const RowFilter& filter)
      : filter_(filter) {
    for (size_t i = 0; i < segments.size(); ++i) {
      if (matchers[i]->GetMaxMatchCount() == 0) continue;
      segments_.push_back(segments[i]);
      members_.push_back({i, matchers[i],
                          std::make_unique_for_overwrite<uint64_t[]>(
                              GetMaskWordCount(segments[i]->GetRowCount()))});
    }
  }

  absl::Status Run(const ScanOptions& options, std::span<ScanQuery> queries,
                   size_t& corrupt_segment_index) {
    if (segments_.empty()) return absl::OkStatus();
    std::vector<std::vector<ListId>> matching_lists(queries.size());
    std::vector<ScanQuery> scans(queries.begin(), queries.end());
    for (size_t i = 0; i < queries.size(); ++i) {
      matching_lists[i] = MarkLists(queries[i]);
      scans[i].list_ids = matching_lists[i];
    }
    // Comes last, because marking a list rewrites words of its neighbors.
    for (const Member& member : members_) {
      for (const RowPosition position : member.unmatched_originals) {
        member.mask[position / kMaskWordRowCount] |=
            uint64_t{1} << (position % kMaskWordRowCount);
      }
    }
    size_t corrupt_index = 0;
    absl::Status status =
        ScanSegments(segments_, *this, options, scans, corrupt_index);
    if (!status.ok()) corrupt_segment_index = members_[corrupt_index].index;
    for (size_t i = 0; i < queries.size(); ++i) {
      queries[i].read_row_count = scans[i].read_row_count;
    }
    return status;
  }

  bool MayBeLive(size_t segment_index, RowPosition position) const override {
    const Member& member = members_[segment_index];
    return IsRowMarked(member.mask.get(), position) &&
           !member.unmatched_originals.contains(position) &&
           filter_.MayBeLive(member.index, position);
  }

  bool IsLive(size_t segment_index, RowPosition position,
              RowId id) const override {
    return filter_.IsLive(members_[segment_index].index, position, id);
  }

  void PrefetchId(RowId id) const override { filter_.PrefetchId(id); }

  const uint64_t* GetRowMask(size_t segment_index) const override {
    return members_[segment_index].mask.get();
  }

 private:
  struct Member {
    size_t index = 0;  // Among the arguments of ScanMatchingRows.
    const RowMatcher* matcher = nullptr;
    // Only the words of probed lists are initialized.
    std::unique_ptr<uint64_t[]> mask;
    // Rows that the mask marks only because a duplicate of them matches.
    absl::flat_hash_set<RowPosition> unmatched_originals;
  };

  // Counts the matches of the query, and returns its lists that have one.
  std::vector<ListId> MarkLists(ScanQuery& query) {
    match_counts_.reserve(query.list_ids.size());
    std::vector<ListId> list_ids;
    list_ids.reserve(query.list_ids.size());
    for (const ListId list_id : query.list_ids) {
      const auto [entry, is_new] = match_counts_.try_emplace(list_id, 0);
      for (size_t i = 0; is_new && i < members_.size(); ++i) {
        entry->second += MarkRun(*segments_[i], list_id, members_[i]);
      }
      query.scanned_row_count += entry->second;
      if (entry->second > 0) list_ids.push_back(list_id);
    }
    return list_ids;
  }

  // Marks and counts the matches of a list in one segment.
  static size_t MarkRun(const Segment& segment, ListId list_id,
                        Member& member) {
    const auto [begin, end] = segment.GetDirectory().GetListRange(list_id);
    if (begin == end) return 0;
    uint64_t* const mask = member.mask.get();
    const size_t match_count = member.matcher->MarkRows(begin, end, mask);
    const SegmentCodes* const codes = segment.GetCodes();
    if (match_count == 0 || codes == nullptr) return match_count;
    for (const DuplicateRun& run : codes->FindDuplicates(begin, end)) {
      if (!IsRowMarked(mask, run.original) &&
          CountMarkedRows(mask, run.begin, run.end) > 0) {
        member.unmatched_originals.insert(run.original);
      }
    }
    return match_count;
  }

  const RowFilter& filter_;
  std::vector<const Segment*> segments_;
  std::vector<Member> members_;  // Parallel to `segments_`.
  absl::flat_hash_map<ListId, uint64_t> match_counts_;  // Of the marked lists.
};

}  // namespace

absl::Status ScanMatchingRows(std::span<const Segment* const> segments,
                              std::span<const RowMatcher* const> matchers,
                              const RowFilter& filter,
                              const ScanOptions& options,
                              std::span<ScanQuery> queries,
                              size_t& corrupt_segment_index) {
  return FilteredScan(segments, matchers, filter)
      .Run(options, queries, corrupt_segment_index);
}

}  // namespace sivf
