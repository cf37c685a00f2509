#include "segment/filtered_scan.h"

#include <bit>
#include <memory>
#include <optional>
#include <vector>

#include "kernels/distance.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// With at most one match in this many rows, reading the matches is faster than
// scanning their lists. See journal/filters.md.
constexpr size_t kMinRowsPerDirectMatch = 512;
constexpr size_t kMinRowsPerExactDirectMatch = 4;

constexpr size_t kPrefetchRowCount = 4;

// A segment with the mask of its matches.
class MaskedSegment {
 public:
  MaskedSegment(size_t index, const Segment& segment, const RowMatcher& matcher)
      : index_(index),
        segment_(&segment),
        matcher_(&matcher),
        mask_(new uint64_t[GetMaskWordCount(segment.GetRowCount())]) {}

  size_t GetIndex() const { return index_; }
  const Segment& GetSegment() const { return *segment_; }

  // Only the words of the lists passed to MarkList are initialized.
  const uint64_t* GetMask() const { return mask_.get(); }

  // Returns the number of matches in the list.
  size_t MarkList(ListId list_id) {
    const auto [begin, end] = segment_->GetDirectory().GetListRange(list_id);
    return begin == end ? 0 : matcher_->MarkRows(begin, end, mask_.get());
  }

  // Requires MarkList.
  void AppendMatches(ListId list_id, std::vector<RowPosition>& matches) const {
    const auto [begin, end] = segment_->GetDirectory().GetListRange(list_id);
    for (size_t word = begin / kMaskWordRowCount; word < GetMaskWordCount(end);
         ++word) {
      for (uint64_t bits = mask_[word]; bits != 0; bits &= bits - 1) {
        const RowPosition position =
            (word * kMaskWordRowCount) + std::countr_zero(bits);
        if (begin <= position && position < end) matches.push_back(position);
      }
    }
  }

 private:
  size_t index_;  // Among the arguments of ScanMatchingRows.
  const Segment* segment_;
  const RowMatcher* matcher_;
  std::unique_ptr<uint64_t[]> mask_;
};

class MaskFilter final : public RowFilter {
 public:
  MaskFilter(std::span<const MaskedSegment> segments, const RowFilter& filter)
      : segments_(segments), filter_(filter) {}

  bool IsLive(size_t segment_index, RowPosition position,
              RowId id) const override {
    const MaskedSegment& segment = segments_[segment_index];
    return IsRowMarked(segment.GetMask(), position) &&
           filter_.IsLive(segment.GetIndex(), position, id);
  }

 private:
  std::span<const MaskedSegment> segments_;
  const RowFilter& filter_;
};

// Offers the matches of the query's lists with key = canonical distance.
absl::Status ReadMatches(MaskedSegment& masked, const RowFilter& filter,
                         ScanQuery& query) {
  std::vector<RowPosition> matches;
  for (const ListId list_id : query.list_ids) {
    if (masked.MarkList(list_id) > 0) masked.AppendMatches(list_id, matches);
  }
  query.scanned_row_count += matches.size();
  const Segment& segment = masked.GetSegment();
  for (size_t i = 0, prefetched_count = 0; i < matches.size(); ++i) {
    while (prefetched_count < std::min(matches.size(), i + kPrefetchRowCount)) {
      PrefetchBytes(segment.GetRecord(matches[prefetched_count++]),
                    GetRecordByteCount(query.vector.size()));
    }
    const std::optional<Segment::Row> row = segment.ReadRow(matches[i]);
    if (!row.has_value()) return Segment::MakeCorruptRowError(matches[i]);
    const double distance = ComputeDistance(segment.GetModel().GetMetric(),
                                            query.vector, row->vector);
    if (distance <= query.result->GetThreshold() &&
        filter.IsLive(masked.GetIndex(), matches[i], row->id)) {
      query.result->Offer({distance, distance, row->id});
    }
  }
  return absl::OkStatus();
}

// Scans those lists of each query that have a match.
absl::Status ScanMaskedSegments(std::span<MaskedSegment> masked_segments,
                                const RowFilter& filter, Precision precision,
                                std::span<ScanQuery> queries,
                                size_t& corrupt_segment_index) {
  std::vector<std::vector<ListId>> list_ids(queries.size());
  std::vector<ScanQuery> scans;
  for (size_t i = 0; i < queries.size(); ++i) {
    for (const ListId list_id : queries[i].list_ids) {
      size_t match_count = 0;
      for (MaskedSegment& masked : masked_segments) {
        match_count += masked.MarkList(list_id);
      }
      queries[i].scanned_row_count += match_count;
      if (match_count > 0) list_ids[i].push_back(list_id);
    }
    if (list_ids[i].empty()) continue;
    scans.push_back({queries[i].vector, list_ids[i], queries[i].result});
  }
  std::vector<const Segment*> segments;
  for (const MaskedSegment& masked : masked_segments) {
    segments.push_back(&masked.GetSegment());
  }
  size_t corrupt_index = 0;
  absl::Status status =
      ScanSegments(segments, MaskFilter(masked_segments, filter), precision,
                   scans, corrupt_index);
  if (!status.ok()) {
    corrupt_segment_index = masked_segments[corrupt_index].GetIndex();
  }
  return status;
}

}  // namespace

absl::Status ScanMatchingRows(std::span<const Segment* const> segments,
                              std::span<const RowMatcher* const> matchers,
                              const RowFilter& filter, Precision precision,
                              std::span<ScanQuery> queries,
                              size_t& corrupt_segment_index) {
  const size_t min_rows_per_direct_match = precision == Precision::kExact
                                               ? kMinRowsPerExactDirectMatch
                                               : kMinRowsPerDirectMatch;
  std::vector<MaskedSegment> scanned_segments;
  for (size_t i = 0; i < segments.size(); ++i) {
    const size_t max_match_count = matchers[i]->GetMaxMatchCount();
    if (max_match_count == 0) continue;
    MaskedSegment masked(i, *segments[i], *matchers[i]);
    // The choice affects the rows' keys, so it must not depend on which other
    // segments or queries share the call.
    if (max_match_count * min_rows_per_direct_match >
        segments[i]->GetRowCount()) {
      scanned_segments.push_back(std::move(masked));
      continue;
    }
    for (ScanQuery& query : queries) {
      if (absl::Status status = ReadMatches(masked, filter, query);
          !status.ok()) {
        corrupt_segment_index = i;
        return status;
      }
    }
  }
  return ScanMaskedSegments(scanned_segments, filter, precision, queries,
                            corrupt_segment_index);
}

}  // namespace sivf
