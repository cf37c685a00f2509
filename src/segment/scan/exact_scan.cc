#include "segment/scan/exact_scan.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "kernels/exact_search.h"

namespace sivf {
namespace {

// Encoding a row or a query for the int8 screen costs about ten distances.
constexpr size_t kMinScreenedQueryCount = 16;
constexpr size_t kMinScreenedRowCount = 128;
// The rows that are screened together stay in the L2 cache.
constexpr size_t kMaxChunkByteCount = size_t{512} << 10;
constexpr size_t kPrefetchRowCount = 16;

// Calls `body(location, row)` for each row, until one fails its checksum.
template <typename Body>
void ForEachRow(std::span<const ListRun> runs, Reranker& reranker,
                const Body& body) {
  for (const ListRun& run : runs) {
    RowLocation location = run.GetBegin();
    for (size_t i = 0; i < run.GetRowCount(); ++i, ++location.position) {
      const std::optional<Segment::Row> row = reranker.ReadRow(location);
      if (!row.has_value()) return;
      body(location, *row);
    }
  }
}

template <typename Body>
void ForEachRow(std::span<const RowLocation> locations, Reranker& reranker,
                const Body& body) {
  for (size_t i = 0; i < locations.size(); ++i) {
    if (i % kPrefetchRowCount == 0) {
      reranker.PrefetchRows(locations.subspan(
          i, std::min(kPrefetchRowCount, locations.size() - i)));
    }
    const std::optional<Segment::Row> row = reranker.ReadRow(locations[i]);
    if (!row.has_value()) return;
    body(locations[i], *row);
  }
}

// `Rows` is an argument of ForEachRow.
template <typename Rows>
void ScreenRows(Rows rows, size_t row_count, MatrixView queries,
                std::span<TopK> results, Reranker& reranker) {
  const size_t dimension = queries.dimension;
  const size_t chunk_row_count = std::max(
      kMinScreenedRowCount, kMaxChunkByteCount / (dimension * sizeof(float)));
  ExactSearch search(reranker.GetMetric(), dimension);
  RowBatch chunk = {.dimension = dimension};
  chunk.values.reserve(std::min(chunk_row_count, row_count) * dimension);
  std::vector<RowLocation> locations;
  const auto screen_chunk = [&] {
    ScreenRowCodes codes(reranker.GetMetric(), dimension, chunk.ids.size());
    codes.EncodeNewBlocks(chunk.GetVectors());
    search.StartSearch(queries, results);
    search.ScanRows(chunk.GetVectors(), codes, [&](size_t index) {
      return reranker.IsLive(locations[index], chunk.ids[index])
                 ? std::optional(chunk.ids[index])
                 : std::nullopt;
    });
    search.FinishSearch();
    chunk.ids.clear();
    chunk.values.clear();
    locations.clear();
  };
  ForEachRow(rows, reranker,
             [&](RowLocation location, const Segment::Row& row) {
               chunk.AppendRow(row.id, row.vector);
               locations.push_back(location);
               if (locations.size() == chunk_row_count) screen_chunk();
             });
  if (!locations.empty()) screen_chunk();
}

template <typename Rows>
void ScanRows(Rows rows, size_t row_count,
              std::span<const ScanQuery* const> queries, Reranker& reranker) {
  if (queries.size() < kMinScreenedQueryCount ||
      row_count < kMinScreenedRowCount) {
    ForEachRow(rows, reranker,
               [&](RowLocation location, const Segment::Row& row) {
                 for (const ScanQuery* query : queries) {
                   const double distance = ComputeDistance(
                       reranker.GetMetric(), query->vector, row.vector);
                   if (distance <= query->result->GetThreshold() &&
                       reranker.IsLive(location, row.id)) {
                     query->result->Offer({distance, distance, row.id});
                   }
                 }
               });
    return;
  }
  // ExactSearch takes contiguous queries and results.
  std::vector<float> values;
  std::vector<TopK> results;
  for (const ScanQuery* query : queries) {
    values.insert(values.end(), query->vector.begin(), query->vector.end());
    results.push_back(std::move(*query->result));
  }
  ScreenRows(rows, row_count, {values, queries.front()->vector.size()}, results,
             reranker);
  for (size_t i = 0; i < queries.size(); ++i) {
    *queries[i]->result = std::move(results[i]);
  }
}

}  // namespace

void ScanExactly(std::span<const ListRun> runs,
                 std::span<const ScanQuery* const> queries,
                 Reranker& reranker) {
  size_t row_count = 0;
  for (const ListRun& run : runs) row_count += run.GetRowCount();
  ScanRows(runs, row_count, queries, reranker);
}

void ScanExactly(std::span<const RowLocation> locations,
                 std::span<const ScanQuery* const> queries,
                 Reranker& reranker) {
  ScanRows(locations, locations.size(), queries, reranker);
}

}  // namespace sivf
