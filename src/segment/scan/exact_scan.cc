#include "segment/scan/exact_scan.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "attributes/row_mask.h"
#include "base/thread_pool.h"
#include "kernels/exact_search.h"

namespace sivf {
namespace {

// These limits bound the scratch memory.
constexpr size_t kMaxProbeCount = size_t{1} << 18;
constexpr size_t kMaxQueryCount = 1024;

// Encoding a row or a query for the int8 screen costs about ten distances.
constexpr size_t kMinScreenedQueryCount = 16;
constexpr size_t kMinScreenedRowCount = 128;
// The rows that are screened together stay in the L2 cache.
constexpr size_t kMaxChunkByteCount = size_t{512} << 10;

}  // namespace

void ExactScan::ScanQueries(const ScanOptions& options,
                            std::span<ScanQuery> queries) {
  while (!queries.empty()) {
    queries = queries.subspan(ScanBatch(options, queries));
  }
}

size_t ExactScan::ScanBatch(const ScanOptions& options,
                            std::span<ScanQuery> queries) {
  probes_.clear();
  size_t count = 0;
  for (; count < std::min(queries.size(), kMaxQueryCount) &&
         probes_.size() < kMaxProbeCount;
       ++count) {
    for (const ListId list_id : queries[count].list_ids) {
      probes_.push_back({list_id, &queries[count]});
    }
  }
  if (count > 1) std::ranges::sort(probes_, {}, &Probe::list_id);
  for (size_t i = 0; i < probes_.size() && !reader_.GetCorruptRow();) {
    const ListId list_id = probes_[i].list_id;
    runs_.clear();
    segments_.FindRuns(list_id, runs_);
    list_queries_.clear();
    for (; i < probes_.size() && probes_[i].list_id == list_id; ++i) {
      list_queries_.push_back(probes_[i].query);
    }
    ScanList(options.first_list_index + list_id);
    ThreadPool::YieldCore();
  }
  return count;
}

void ExactScan::ScanList(uint32_t list_index) {
  size_t row_count = 0;
  for (const ListRun& run : runs_) row_count += CountRunRows(run);
  for (ScanQuery* query : list_queries_) {
    query->scanned_row_count += row_count;
    query->read_row_count += row_count;
  }
  const bool reads_removed_rows = std::ranges::any_of(
      list_queries_,
      [](const ScanQuery* query) { return query->removed_keys.has_value(); });
  if (list_queries_.size() < kMinScreenedQueryCount ||
      row_count < kMinScreenedRowCount || reads_removed_rows) {
    MeasureRows(list_index, reads_removed_rows);
  } else {
    ScreenRows(list_index, row_count);
  }
}

template <typename Body>
void ExactScan::ForEachRow(bool reads_removed_rows, const Body& body) {
  const RowFilter& filter = segments_.GetFilter();
  for (const ListRun& run : runs_) {
    for (RowPosition begin = run.GetBegin(); begin < run.GetEnd();
         begin += kMaskWordRowCount) {
      const size_t count =
          std::min<size_t>(kMaskWordRowCount, run.GetEnd() - begin);
      for (uint64_t bits = run.row_mask == nullptr
                               ? ~uint64_t{0} >> (kMaskWordRowCount - count)
                               : GetRowBits(run.row_mask, begin, count);
           bits != 0; bits &= bits - 1) {
        const RowLocation location = {run.segment_index,
                                      begin + std::countr_zero(bits)};
        if (!reads_removed_rows &&
            !filter.MayBeLive(run.segment_index, location.position)) {
          continue;
        }
        const std::optional<Segment::Row> row = reader_.ReadRow(location);
        if (!row.has_value()) return;
        body(location, *row);
      }
    }
  }
}

void ExactScan::MeasureRows(uint32_t list_index, bool reads_removed_rows) {
  const Metric metric = GetMetric();
  const RowFilter& filter = segments_.GetFilter();
  ForEachRow(
      reads_removed_rows, [&](RowLocation location, const Segment::Row& row) {
        const auto [segment_index, position] = location;
        for (ScanQuery* query : list_queries_) {
          const double distance =
              ComputeDistance(metric, query->vector, row.vector);
          if (distance > query->result->GetThreshold()) continue;
          if (filter.MayBeLive(segment_index, position) &&
              filter.IsLive(segment_index, position, row.id)) {
            query->result->Offer({distance, distance, row.id, list_index});
          } else {
            query->RecordRemovedRow(distance);
          }
        }
      });
}

void ExactScan::ScreenRows(uint32_t list_index, size_t row_count) {
  const size_t dimension = list_queries_.front()->vector.size();
  // ExactSearch takes contiguous queries and results.
  std::vector<float> query_values;
  std::vector<TopK> results;
  for (const ScanQuery* query : list_queries_) {
    query_values.insert(query_values.end(), query->vector.begin(),
                        query->vector.end());
    results.emplace_back(query->result->GetK(), query->result->GetThreshold());
  }
  const size_t chunk_row_count = std::max(
      kMinScreenedRowCount, kMaxChunkByteCount / (dimension * sizeof(float)));
  ExactSearch search(GetMetric(), dimension);
  RowBatch chunk = {.dimension = dimension};
  chunk.values.reserve(std::min(chunk_row_count, row_count) * dimension);
  std::vector<RowLocation> locations;
  const auto screen_chunk = [&] {
    ScreenRowCodes codes(GetMetric(), dimension, chunk.ids.size());
    codes.EncodeNewBlocks(chunk.GetVectors());
    search.StartSearch({query_values, dimension}, results);
    search.ScanRows(chunk.GetVectors(), codes, [&](size_t index) {
      const auto [segment_index, position] = locations[index];
      const RowId id = chunk.ids[index];
      return segments_.GetFilter().IsLive(segment_index, position, id)
                 ? std::optional(id)
                 : std::nullopt;
    });
    search.FinishSearch();
    chunk.ids.clear();
    chunk.values.clear();
    locations.clear();
  };
  ForEachRow(/*reads_removed_rows=*/false,
             [&](RowLocation location, const Segment::Row& row) {
               chunk.AppendRow(row.id, row.vector);
               locations.push_back(location);
               if (locations.size() == chunk_row_count) screen_chunk();
             });
  if (!locations.empty()) screen_chunk();
  for (size_t i = 0; i < results.size(); ++i) {
    for (Candidate& candidate : results[i].GetCandidates()) {
      candidate.list_index = list_index;
      list_queries_[i]->result->Offer(candidate);
    }
  }
}

}  // namespace sivf
