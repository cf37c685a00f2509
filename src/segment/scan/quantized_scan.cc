#include "segment/scan/quantized_scan.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/thread_pool.h"

namespace sivf {
namespace {

// These limits bound the scratch memory of one CodeScan.
constexpr size_t kMaxRunCount = 8192;
constexpr size_t kMaxRowCount = size_t{1} << 20;

// About the rows of a fine list.
constexpr size_t kMinSparseRowsPerMark = 32;

// The cache misses of this many lists' directory entries overlap.
constexpr size_t kListBatchSize = 32;

}  // namespace

void QuantizedScan::ScanQueries(const Codec& codec, const ScanOptions& options,
                                std::span<ScanQuery> queries) {
  options_ = options;
  std::array<ScanQuery*, kPreparedQueryCount> group{};
  std::array<std::span<const float>, kPreparedQueryCount> vectors;
  for (size_t next = 0; next < queries.size() && !reader_.GetCorruptRow();) {
    size_t count = 0;
    for (; next < queries.size() && count < group.size(); ++next) {
      if (queries[next].list_ids.empty()) continue;
      if (const PreparedQuery* const prepared = queries[next].prepared;
          prepared != nullptr && prepared->IsPreparedFor(codec)) {
        ScanLists(*prepared, queries[next]);
        continue;
      }
      vectors[count] = queries[next].vector;
      group[count++] = &queries[next];
    }
    if (count == 0) return;
    PrepareQueries(codec, std::span(vectors).first(count),
                   std::span(prepared_queries_).first(count));
    for (size_t i = 0; i < count; ++i) {
      ScanLists(prepared_queries_[i], *group[i]);
    }
  }
}

void QuantizedScan::ScanLists(const PreparedQuery& prepared, ScanQuery& query) {
  const uint64_t hash = HashVector(query.vector);
  for (const auto& selected : segments_.GetSelection()) {
    const SegmentCodes& codes =
        *segments_.GetSegment(selected.index).GetCodes();
    codes.GetVectorIndex().PrefetchSlot(hash);
  }
  std::span<const ListId> remaining_ids = CollectLists(query.list_ids, query);
  OfferEqualRows(hash, query);
  while (!lists_.empty()) {
    code_scan_.Start(prepared, query.margins, query.result->GetK(), lists_);
    while (true) {
      if (reader_.GetCorruptRow()) return;
      ThreadPool::YieldCore();
      const std::span<const CodeCandidate> candidates =
          code_scan_.TakeCandidates(query.result->GetThreshold());
      if (candidates.empty()) break;
      RerankCandidates(candidates, query);
    }
    remaining_ids = CollectLists(remaining_ids, query);
  }
}

std::span<const ListId> QuantizedScan::CollectLists(
    std::span<const ListId> list_ids, ScanQuery& query) {
  runs_.clear();
  lists_.clear();
  for (size_t row_count = 0; !list_ids.empty() && runs_.size() < kMaxRunCount &&
                             row_count < kMaxRowCount;) {
    const size_t list_count = std::min(kListBatchSize, list_ids.size());
    for (const ListId list_id : list_ids.first(list_count)) {
      segments_.FindRuns(list_id, runs_);
    }
    list_ids = list_ids.subspan(list_count);
    for (const ListRun run : std::span(runs_).subspan(lists_.size())) {
      const size_t marked_count = CountRunRows(run);
      if (marked_count == 0) continue;
      query.scanned_row_count += marked_count;
      row_count += run.GetEnd() - run.GetBegin();
      const char* const codes = segments_.GetSegment(run.segment_index)
                                    .GetCodes()
                                    ->GetListCodes(*run.entry);
      runs_[lists_.size()] = run;
      lists_.push_back(
          {.codes = codes,
           .list_id = run.entry->list_id,
           .first_position = run.GetBegin(),
           .row_mask = run.row_mask,
           .has_sparse_mask = run.row_mask != nullptr &&
                              marked_count * kMinSparseRowsPerMark <=
                                  run.GetEnd() - run.GetBegin()});
    }
    runs_.resize(lists_.size());
  }
  return list_ids;
}

void QuantizedScan::OfferEqualRows(uint64_t hash, ScanQuery& query) {
  equal_rows_.clear();
  for (const auto& selected : segments_.GetSelection()) {
    const Segment& segment = segments_.GetSegment(selected.index);
    segment.GetCodes()->GetVectorIndex().VisitRows(
        hash, [&](RowPosition position) {
          const ListId list_id = selected.directory->FindListId(position);
          if (std::ranges::count(query.list_ids, list_id) == 0) return;
          const RowLocation location = {selected.index, position};
          const std::optional<Segment::Row> row = reader_.ReadRow(location);
          ++query.read_row_count;
          if (!row || ViewAsBytes(row->vector) != ViewAsBytes(query.vector)) {
            return;
          }
          equal_rows_.push_back(location);
          const double distance = ComputeDistance(
              segment.GetModel().GetMetric(), query.vector, row->vector);
          OfferRow({location,
                    {distance, distance, row->id,
                     options_.first_list_index + list_id}},
                   query);
        });
  }
}

void QuantizedScan::RerankCandidates(std::span<const CodeCandidate> candidates,
                                     ScanQuery& query) {
  const RowFilter& filter = segments_.GetFilter();
  locations_.clear();
  candidates_.clear();
  for (const CodeCandidate& candidate : candidates) {
    const RowLocation location = {runs_[candidate.list_index].segment_index,
                                  candidate.position};
    if ((filter.MayBeLive(location.segment_index, location.position) ||
         !FindDuplicates(location).empty() ||
         (query.removed_keys.has_value() &&
          candidate.bound < query.removed_keys->GetThreshold())) &&
        std::ranges::find(equal_rows_, location) == equal_rows_.end()) {
      locations_.push_back(location);
      candidates_.push_back(candidate);
    }
  }
  query.read_row_count += locations_.size();
  const auto rows = reader_.MeasureRows(locations_, query.vector);
  passing_rows_.clear();
  for (size_t i = 0; i < rows.size(); ++i) {
    const double key = candidates_[i].ComputeKey(rows[i].distance);
    if (key > query.result->GetThreshold()) continue;
    filter.PrefetchId(rows[i].id);
    passing_rows_.push_back({locations_[i],
                             {key, rows[i].distance, rows[i].id,
                              options_.first_list_index +
                                  lists_[candidates_[i].list_index].list_id}});
  }
  for (const PassingRow& row : passing_rows_) OfferRow(row, query);
}

void QuantizedScan::OfferRow(const PassingRow& row, ScanQuery& query) {
  TopK& result = *query.result;
  if (row.candidate.key > result.GetThreshold()) return;
  const RowFilter& filter = segments_.GetFilter();
  const auto [segment_index, original] = row.location;
  if (filter.MayBeLive(segment_index, original) &&
      filter.IsLive(segment_index, original, row.candidate.id)) {
    result.Offer(row.candidate);
  } else {
    query.RecordRemovedRow(row.candidate.key);
  }
  for (const DuplicateRun& run : FindDuplicates(row.location)) {
    Candidate duplicate = row.candidate;
    // The IDs ascend, so only the first k live rows can be kept.
    size_t live_count = 0;
    for (RowPosition position = run.begin;
         position < run.end && live_count < result.GetK(); ++position) {
      if (filter.MayBeLive(segment_index, position)) {
        const auto id = segments_.GetSegment(segment_index).GetRowId(position);
        if (!id.ok())
          return reader_.ReportCorruption({segment_index, position});
        if (filter.IsLive(segment_index, position, *id)) {
          duplicate.id = *id;
          result.Offer(duplicate);
          ++live_count;
          continue;
        }
      }
      query.RecordRemovedRow(duplicate.key);
    }
  }
}

std::span<const DuplicateRun> QuantizedScan::FindDuplicates(
    RowLocation location) const {
  return segments_.GetSegment(location.segment_index)
      .GetCodes()
      ->FindDuplicates(location.position, location.position + 1);
}

}  // namespace sivf
