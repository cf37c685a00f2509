#include "segment/scan/filtered_scan.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "segment/scan/exact_scan.h"
#include "segment/scan/reranker.h"
#include "segment/scan/scanned_segments.h"

namespace sivf {
namespace {

// With at most one match in this many rows of a list, reading the matches is
// faster than scanning codes. See journal/filters.md.
constexpr size_t kMinListRowsPerDirectMatch = 64;
// The same for a segment, whose lists may be too short for that rule.
constexpr size_t kMinSegmentRowsPerDirectMatch = 512;
// The same for a list of a segment whose mean list is read directly. Scanning
// its few denser lists would not repay the preparation of the query.
constexpr size_t kMinDenseListRowsPerDirectMatch = 24;
// The same for an exact scan, which reads every row of a list.
constexpr size_t kMinListRowsPerExactDirectMatch = 4;

size_t GetMinRowsPerDirectMatch(const Segment& segment,
                                const RowMatcher& matcher,
                                Precision precision) {
  if (matcher.GetMaxMatchCount() * kMinSegmentRowsPerDirectMatch <=
      segment.GetRowCount()) {
    return 0;
  }
  if (precision == Precision::kExact) return kMinListRowsPerExactDirectMatch;
  return ExpectsDirectReads(segment, matcher) ? kMinDenseListRowsPerDirectMatch
                                              : kMinListRowsPerDirectMatch;
}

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
      const size_t row_count = segments[i]->GetRowCount();
      if (matchers[i]->GetMaxMatchCount() == 0) continue;
      segments_.push_back(segments[i]);
      members_.push_back(
          {i, matchers[i],
           GetMinRowsPerDirectMatch(*segments[i], *matchers[i], precision),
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
    size_t min_rows_per_direct_match = 0;
    // Only the words of probed lists are initialized.
    std::unique_ptr<uint64_t[]> mask;
  };

  // The matches of a probed list, which all queries share.
  struct ListMatches {
    size_t match_count = 0;
    bool needs_scan = false;
    // The range in `direct_rows_` of the matches to read without their codes.
    size_t direct_begin = 0;
    size_t direct_end = 0;
    std::vector<const ScanQuery*> direct_queries;
  };

  absl::Status ScanQueries(std::span<ScanQuery> queries,
                           size_t& corrupt_index) {
    if (segments_.empty()) return absl::OkStatus();
    // `scans` refers to the elements.
    std::deque<std::vector<ListId>> scanned_list_ids;
    std::vector<ScanQuery> scans;
    while (!queries.empty()) {
      const std::span<ScanQuery> group = TakeGroup(queries);
      const auto& list_ids = scanned_list_ids.emplace_back(PlanGroup(group));
      if (list_ids.empty()) continue;
      for (const ScanQuery& query : group) {
        scans.emplace_back(query).list_ids = list_ids;
      }
    }
    if (const std::optional<RowLocation> corrupt_row = ReadDirectRows()) {
      corrupt_index = corrupt_row->segment_index;
      return Segment::MakeCorruptRowError(corrupt_row->position);
    }
    if (scans.empty()) return absl::OkStatus();
    // Comes last, because marking a list rewrites words of its neighbors.
    for (const auto [segment_index, position] : unscanned_rows_) {
      members_[segment_index].mask[position / kMaskWordRowCount] &=
          ~(uint64_t{1} << (position % kMaskWordRowCount));
    }
    return ScanSegments(segments_, *this, precision_, scans, corrupt_index);
  }

  // Counts the matches of queries with equal lists, and registers the queries
  // for direct reads. Returns the lists whose codes they must scan.
  std::vector<ListId> PlanGroup(std::span<ScanQuery> group) {
    const std::span<const ListId> list_ids = group.front().list_ids;
    list_indexes_.reserve(list_ids.size());
    std::vector<ListId> scanned_list_ids;
    scanned_list_ids.reserve(list_ids.size());
    size_t match_count = 0;
    for (const ListId list_id : list_ids) {
      const auto [entry, is_new] =
          list_indexes_.try_emplace(list_id, lists_.size());
      if (is_new) lists_.push_back(MarkList(list_id));
      ListMatches& list = lists_[entry->second];
      match_count += list.match_count;
      if (list.needs_scan) scanned_list_ids.push_back(list_id);
      if (list.direct_begin == list.direct_end) continue;
      list.direct_queries.reserve(group.size());
      for (const ScanQuery& query : group)
        list.direct_queries.push_back(&query);
    }
    for (ScanQuery& query : group) query.scanned_row_count += match_count;
    return scanned_list_ids;
  }

  // Marks the list's matches, and adds to `direct_rows_` those to read without
  // their codes. The choice affects a row's key, so it does not depend on the
  // other segments or the queries.
  ListMatches MarkList(ListId list_id) {
    ListMatches list = {.direct_begin = direct_rows_.size()};
    for (size_t i = 0; i < members_.size(); ++i) {
      const auto [begin, end] =
          segments_[i]->GetDirectory().GetListRange(list_id);
      if (begin == end) continue;
      const size_t match_count =
          members_[i].matcher->MarkRows(begin, end, members_[i].mask.get());
      if (match_count == 0) continue;
      list.match_count += match_count;
      if (match_count * members_[i].min_rows_per_direct_match <= end - begin) {
        AddDirectRows(i, begin, end);
      } else {
        list.needs_scan = true;
      }
    }
    list.direct_end = direct_rows_.size();
    if (list.needs_scan) {
      const auto rows = std::span(direct_rows_).subspan(list.direct_begin);
      unscanned_rows_.insert(unscanned_rows_.end(), rows.begin(), rows.end());
    }
    return list;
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

  // Offers `direct_rows_` with key = canonical distance, and reads each once
  // for all its queries. Returns a row that failed its checksum, if any.
  std::optional<RowLocation> ReadDirectRows() {
    ScannedSegments segments;
    segments.Reset(segments_);
    Reranker reranker(segments);
    reranker.Reset(*this);
    std::erase_if(lists_, [](const ListMatches& list) {
      return list.direct_queries.empty();
    });
    for (auto first = lists_.begin(); first != lists_.end();) {
      const auto end =
          std::find_if(first + 1, lists_.end(), [&](const ListMatches& list) {
            return list.direct_queries != first->direct_queries;
          });
      ScanExactly(std::span(direct_rows_)
                      .first(std::prev(end)->direct_end)
                      .subspan(first->direct_begin),
                  first->direct_queries, reranker);
      first = end;
    }
    return reranker.GetCorruptRow();
  }

  const RowFilter& filter_;
  const Precision precision_;
  std::vector<const Segment*> segments_;
  std::vector<Member> members_;  // Parallel to `segments_`.
  absl::flat_hash_map<ListId, uint32_t> list_indexes_;  // Into `lists_`.
  std::vector<ListMatches> lists_;
  std::vector<RowLocation> direct_rows_;
  // The direct rows of lists that are scanned for another segment's matches.
  std::vector<RowLocation> unscanned_rows_;
};

}  // namespace

bool ExpectsDirectReads(const Segment& segment, const RowMatcher& matcher) {
  return matcher.GetMaxMatchCount() * kMinListRowsPerDirectMatch <=
         segment.GetRowCount();
}

absl::Status ScanMatchingRows(std::span<const Segment* const> segments,
                              std::span<const RowMatcher* const> matchers,
                              const RowFilter& filter, Precision precision,
                              std::span<ScanQuery> queries,
                              size_t& corrupt_segment_index) {
  return FilteredScan(segments, matchers, filter, precision)
      .Run(queries, corrupt_segment_index);
}

}  // namespace sivf
