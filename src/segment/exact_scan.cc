#include "segment/exact_scan.h"

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "kernels/exact_search.h"

namespace sivf {
namespace {

// Encoding a row or a query for the int8 screen costs about ten distances.
constexpr size_t kMinScreenedQueryCount = 16;
constexpr size_t kMinScreenedBlockCount = 8;
// The rows that are screened together stay in the L2 cache.
constexpr size_t kMaxChunkByteCount = size_t{512} << 10;

// Calls `body(location, row)` for each row, until one fails its checksum.
template <typename Body>
void ForEachRow(std::span<const CodeBlock> blocks, Reranker& reranker,
                const Body& body) {
  for (const CodeBlock& block : blocks) {
    RowLocation location = reranker.LocateRow(block.first_row_index);
    for (size_t i = 0; i < block.row_count; ++i, ++location.position) {
      const std::optional<Segment::Row> row = reranker.ReadRow(location);
      if (!row.has_value()) return;
      body(location, *row);
    }
  }
}

void ScreenRows(std::span<const CodeBlock> blocks, MatrixView queries,
                std::span<TopK> results, Reranker& reranker) {
  const size_t dimension = queries.dimension;
  const size_t chunk_block_count = std::max<size_t>(
      kMinScreenedBlockCount,
      kMaxChunkByteCount / (kCodeBlockRowCount * dimension * sizeof(float)));
  ExactSearch search(reranker.GetMetric(), dimension);
  RowBatch chunk = {.dimension = dimension};
  chunk.values.reserve(std::min(chunk_block_count, blocks.size()) *
                       kCodeBlockRowCount * dimension);
  std::vector<RowLocation> locations;
  while (!blocks.empty()) {
    chunk.ids.clear();
    chunk.values.clear();
    locations.clear();
    const size_t block_count = std::min(chunk_block_count, blocks.size());
    ForEachRow(blocks.first(block_count), reranker,
               [&](RowLocation location, const Segment::Row& row) {
                 chunk.AppendRow(row.id, row.vector);
                 locations.push_back(location);
               });
    blocks = blocks.subspan(block_count);
    ScreenRowCodes codes(reranker.GetMetric(), dimension, chunk.ids.size());
    codes.EncodeNewBlocks(chunk.GetVectors());
    search.StartSearch(queries, results);
    search.ScanRows(chunk.GetVectors(), codes, [&](size_t index) {
      return reranker.IsLive(locations[index], chunk.ids[index])
                 ? std::optional(chunk.ids[index])
                 : std::nullopt;
    });
    search.FinishSearch();
  }
}

}  // namespace

void ScanExactly(std::span<const CodeBlock> blocks,
                 std::span<const ScanQuery* const> queries,
                 Reranker& reranker) {
  if (queries.size() < kMinScreenedQueryCount ||
      blocks.size() < kMinScreenedBlockCount) {
    constexpr float kNoBound = -std::numeric_limits<float>::infinity();
    ForEachRow(blocks, reranker,
               [&](RowLocation location, const Segment::Row& row) {
                 for (const ScanQuery* query : queries) {
                   reranker.OfferRow(location, row, kNoBound, *query);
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
  ScreenRows(blocks, {values, queries.front()->vector.size()}, results,
             reranker);
  for (size_t i = 0; i < queries.size(); ++i) {
    *queries[i]->result = std::move(results[i]);
  }
}

}  // namespace sivf
