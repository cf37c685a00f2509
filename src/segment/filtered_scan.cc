#include "segment/filtered_scan.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "kernels/distance.h"
#include "kernels/prefetch.h"
#include "segment/scanned_segments.h"

namespace sivf {
namespace {

// With at most one match in this many rows of a list, reading the matches is
// faster than scanning codes. See journal/filters.md.
constexpr size_t kMinListRowsPerDirectMatch = 64;
// The same for a segment, whose lists may be too short for that rule.
constexpr size_t kMinSegmentRowsPerDirectMatch = 512;
// The same for an exact scan, which reads every row of a list.
constexpr size_t kMinListRowsPerExactDirectMatch = 4;

constexpr size_t kPrefetchRowCount = 8;

// Removes and returns the leading queries that have equal lists, as those of a
// narrow filter do: they probe all lists, in one order.
std::span<ScanQuery> TakeGroup(std::span<ScanQuery>& queries) {
  size_t count = 1;
  while (
      count < queries.size() &&
      std::ranges::equal(queries[count].list_ids, queries.front().list_ids)) {
    ++count;
  }
  return std::exchange(queries, queries.subspan(count)).first(count);
}

// The segments that may have a match, and the masks of their rows to scan.
class FilteredScan final : public RowFilter {
 public:
  FilteredScan(std::span<const Segment* const> segments,
               std::span<const RowMatcher* const> matchers,
               const RowFilter& filter, Precision precision)
      : filter_(filter), precision_(precision) {
    for (size_t i = 0; i < segments.size(); ++i) {
      const size_t max_match_count = matchers[i]->GetMaxMatchCount();
      const size_t row_count = segments[i]->GetRowCount();
      if (max_match_count == 0) continue;
      segments_.push_back(segments[i]);
      members_.push_back(
          {i, matchers[i],
           max_match_count * kMinSegmentRowsPerDirectMatch <= row_count,
           std::make_unique_for_overwrite<uint64_t[]>(
               GetMaskWordCount(row_count))});
    }
  }

  absl::Status Run(std::span<ScanQuery> queries,
                   size_t& corrupt_segment_index) {
    size_t corrupt_index = 0;
    absl::Status status = ScanQueries(queries, corrupt_index);
    if (!status.ok()) corrupt_segment_index = members_[corrupt_index].index;
    return status;
  }

  bool IsLive(size_t segment_index, RowPosition position,
              RowId id) const override {
    const Member& member = members_[segment_index];
    return IsRowMarked(member.mask.get(), position) &&
           filter_.IsLive(member.index, position, id);
  }

  const uint64_t* GetRowMask(size_t segment_index) const override {
    return members_[segment_index].mask.get();
  }

 private:
  struct Member {
    size_t index = 0;  // Among the arguments of ScanMatchingRows.
    const RowMatcher* matcher = nullptr;
    bool is_sparse = false;
    // Only the words of probed lists are initialized.
    std::unique_ptr<uint64_t[]> mask;
  };

  absl::Status ScanQueries(std::span<ScanQuery> queries,
                           size_t& corrupt_index) {
    // `scans` refers to the elements.
    std::deque<std::vector<ListId>> scanned_list_ids;
    std::vector<ScanQuery> scans;
    while (!queries.empty()) {
      const std::span<ScanQuery> group = TakeGroup(queries);
      std::vector<ListId>& list_ids = scanned_list_ids.emplace_back();
      direct_rows_.clear();
      match_count_ = 0;
      for (const ListId list_id : group.front().list_ids) {
        if (MarkList(list_id)) list_ids.push_back(list_id);
      }
      SIVF_RETURN_IF_ERROR(ReadDirectRows(group, corrupt_index));
      for (ScanQuery& query : group) {
        query.scanned_row_count += match_count_;
        if (list_ids.empty()) continue;
        scans.push_back({query.vector, list_ids, query.result});
      }
    }
    if (scans.empty()) return absl::OkStatus();
    // Comes last, because marking a list rewrites words of its neighbors.
    for (const auto [segment_index, position] : unscanned_rows_) {
      members_[segment_index].mask[position / kMaskWordRowCount] &=
          ~(uint64_t{1} << (position % kMaskWordRowCount));
    }
    return ScanSegments(segments_, *this, precision_, scans, corrupt_index);
  }

  // Marks and counts the list's matches, and adds to `direct_rows_` those to
  // read without their codes. Returns whether others remain. The choice affects
  // a row's key, so it does not depend on the other segments or the queries.
  bool MarkList(ListId list_id) {
    const size_t min_rows_per_direct_match =
        precision_ == Precision::kExact ? kMinListRowsPerExactDirectMatch
                                        : kMinListRowsPerDirectMatch;
    const size_t first_direct_index = direct_rows_.size();
    bool needs_scan = false;
    for (size_t i = 0; i < members_.size(); ++i) {
      const auto [begin, end] =
          segments_[i]->GetDirectory().GetListRange(list_id);
      if (begin == end) continue;
      const size_t match_count =
          members_[i].matcher->MarkRows(begin, end, members_[i].mask.get());
      if (match_count == 0) continue;
      match_count_ += match_count;
      if (members_[i].is_sparse ||
          match_count * min_rows_per_direct_match <= end - begin) {
        AddDirectRows(i, begin, end);
      } else {
        needs_scan = true;
      }
    }
    if (needs_scan) {
      const auto rows = std::span(direct_rows_).subspan(first_direct_index);
      unscanned_rows_.insert(unscanned_rows_.end(), rows.begin(), rows.end());
    }
    return needs_scan;
  }

  void AddDirectRows(size_t segment_index, RowPosition begin, RowPosition end) {
    for (; begin < end; begin += kMaskWordRowCount) {
      for (uint64_t bits =
               GetRowBits(GetRowMask(segment_index), begin,
                          std::min<size_t>(kMaskWordRowCount, end - begin));
           bits != 0; bits &= bits - 1) {
        direct_rows_.push_back({segment_index, begin + std::countr_zero(bits)});
      }
    }
  }

  // Offers `direct_rows_` with key = canonical distance.
  absl::Status ReadDirectRows(std::span<const ScanQuery> queries,
                              size_t& corrupt_index) {
    const size_t record_byte_count =
        GetRecordByteCount(queries.front().vector.size());
    for (size_t i = 0, prefetched_count = 0; i < direct_rows_.size(); ++i) {
      while (prefetched_count <
             std::min(direct_rows_.size(), i + kPrefetchRowCount)) {
        const auto [index, position] = direct_rows_[prefetched_count++];
        PrefetchBytes(segments_[index]->GetRecord(position), record_byte_count);
      }
      const auto [index, position] = direct_rows_[i];
      const Segment& segment = *segments_[index];
      const std::optional<Segment::Row> row = segment.ReadRow(position);
      if (!row.has_value()) {
        corrupt_index = index;
        return Segment::MakeCorruptRowError(position);
      }
      for (const ScanQuery& query : queries) {
        const double distance = ComputeDistance(segment.GetModel().GetMetric(),
                                                query.vector, row->vector);
        if (distance <= query.result->GetThreshold() &&
            filter_.IsLive(members_[index].index, position, row->id)) {
          query.result->Offer({distance, distance, row->id});
        }
      }
    }
    return absl::OkStatus();
  }

  const RowFilter& filter_;
  const Precision precision_;
  std::vector<const Segment*> segments_;
  std::vector<Member> members_;  // Parallel to `segments_`.
  // Of the current group of queries.
  std::vector<RowLocation> direct_rows_;
  size_t match_count_ = 0;
  // The direct rows of lists that are scanned for another segment's matches.
  std::vector<RowLocation> unscanned_rows_;
};

}  // namespace

absl::Status ScanMatchingRows(std::span<const Segment* const> segments,
                              std::span<const RowMatcher* const> matchers,
                              const RowFilter& filter, Precision precision,
                              std::span<ScanQuery> queries,
                              size_t& corrupt_segment_index) {
  return FilteredScan(segments, matchers, filter, precision)
      .Run(queries, corrupt_segment_index);
}

}  // namespace sivf
