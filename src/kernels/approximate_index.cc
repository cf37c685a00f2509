#include "kernels/approximate_index.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "kernels/exact_search.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// Their codes stay in the L1 cache.
constexpr size_t kPassQueries = 32;
constexpr size_t kPrefetchRows = 6;
constexpr size_t kPrefetchRecords = 16;
// The lowest limit of all kernels, so all receive the same codes.
constexpr int kMaxQueryCode = 64;
// Scores decide only if the bounds of the best row are within this ratio. They
// are not for clusters much farther apart than wide, or at extreme magnitudes.
constexpr double kMaxBoundRatio = 1.25;

}  // namespace

EncodedQueries::EncodedQueries(Metric metric, MatrixView queries)
    : center_(ChooseCenter(metric, queries)),
      record_byte_count_(
          sizeof(Header) +
          ScreenEncoder(metric, queries.dimension).GetCodeCount()),
      records_(queries.GetRowCount() * record_byte_count_) {
  ScreenEncoder encoder(metric, queries.dimension);
  for (size_t i = 0; i < queries.GetRowCount(); ++i) {
    ScreenQuery query;
    const ScreenQueryBounds bounds = encoder.EncodeQuery(
        queries.GetRow(i), center_, kMaxQueryCode,
        reinterpret_cast<int8_t*>(GetRecord(i) + sizeof(Header)), query);
    const Header header = {bounds, query.initial_sum, query.multiplier};
    std::memcpy(GetRecord(i), &header, sizeof(header));
  }
}

ApproximateIndex::ApproximateIndex(Metric metric, MatrixView rows,
                                   std::span<const float> center)
    : metric_(metric),
      rows_(rows),
      block_count_((rows.GetRowCount() - 1) / kScreenBlockRows + 1),
      codes_(metric, rows.dimension, block_count_ * kScreenBlockRows, center) {
  // Repeated rows complete the last block. They lose every tie.
  std::vector<float> values(rows.values.begin(), rows.values.end());
  for (size_t i = rows.GetRowCount(); i % kScreenBlockRows != 0; ++i) {
    const std::span<const float> row = rows.GetRow(i % rows.GetRowCount());
    values.insert(values.end(), row.begin(), row.end());
  }
  codes_.EncodeNewBlocks({values, rows.dimension});
}

void ApproximateIndex::FindNearRows(MatrixView queries,
                                    std::span<const uint32_t> query_indexes,
                                    uint32_t* row_indexes) const {
  ScreenEncoder encoder(metric_, rows_.dimension);
  std::vector<int8_t> codes(kPassQueries * encoder.GetCodeCount());
  const auto encode_query = [&](size_t position, ScreenQuery& query) {
    PrefetchVector(queries.GetRow(query_indexes[std::min(
        position + kPrefetchRows, query_indexes.size() - 1)]));
    return encoder.EncodeQuery(
        queries.GetRow(query_indexes[position]), codes_.GetCenter(),
        kMaxQueryCode, &codes[position % kPassQueries * encoder.GetCodeCount()],
        query);
  };
  RowBatch undecided = {.dimension = rows_.dimension};
  for (const uint32_t position :
       FindBestRows(query_indexes.size(), encode_query, row_indexes)) {
    undecided.AppendRow(position, queries.GetRow(query_indexes[position]));
  }
  if (undecided.ids.empty()) return;
  const std::vector<uint32_t> nearest = FindNearestRows(
      metric_, rows_, codes_, nullptr, undecided.GetVectors(), 1);
  for (size_t i = 0; i < nearest.size(); ++i) {
    row_indexes[undecided.ids[i]] = nearest[i];
  }
}

std::vector<uint32_t> ApproximateIndex::FindNearRows(
    const EncodedQueries& queries, std::span<const uint32_t> query_indexes,
    uint32_t* row_indexes) const {
  const auto load_query = [&](size_t position, ScreenQuery& query) {
    PrefetchBytes(queries.GetRecord(query_indexes[std::min(
                      position + kPrefetchRecords, query_indexes.size() - 1)]),
                  queries.record_byte_count_);
    const char* record = queries.GetRecord(query_indexes[position]);
    EncodedQueries::Header header;
    std::memcpy(&header, record, sizeof(header));
    query = {.codes = reinterpret_cast<const int8_t*>(record + sizeof(header)),
             .initial_sum = header.initial_sum,
             .multiplier = header.multiplier};
    return header.bounds;
  };
  return FindBestRows(query_indexes.size(), load_query, row_indexes);
}

std::vector<uint32_t> ApproximateIndex::FindBestRows(
    size_t query_count, QueryLoader load_query, uint32_t* row_indexes) const {
  const ScreenKernel kernel = GetScreenKernel(GetInstructionSet());
  ScreenTile blocks = codes_.GetTile(0, 1);
  blocks.block_count = block_count_;
  std::array<ScreenQuery, kPassQueries> screen_queries;
  std::array<ScreenQueryBounds, kPassQueries> bounds;
  std::array<ScreenedRow, kPassQueries> best_rows{};
  std::vector<uint32_t> unreliable_positions;
  for (size_t first = 0; first < query_count; first += kPassQueries) {
    const size_t count = std::min(kPassQueries, query_count - first);
    for (size_t i = 0; i < count; ++i) {
      bounds[i] = load_query(first + i, screen_queries[i]);
    }
    kernel.find_best_rows(blocks, {screen_queries.data(), count},
                          best_rows.data());
    for (size_t i = 0; i < count; ++i) {
      row_indexes[first + i] = best_rows[i].index;
      const auto [lower, upper] =
          bounds[i].BoundSeparation(best_rows[i].score, best_rows[i].radius);
      if (upper <= kMaxBoundRatio * lower) continue;
      unreliable_positions.push_back(first + i);
    }
  }
  return unreliable_positions;
}

}  // namespace sivf
