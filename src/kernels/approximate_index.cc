#include "kernels/approximate_index.h"

#include <algorithm>
#include <array>

#include "kernels/exact_search.h"

namespace sivf {
namespace {

// Their codes stay in the L1 cache.
constexpr size_t kPassQueries = 32;
constexpr size_t kPrefetchRows = 6;
// The lowest limit of all kernels, so all receive the same codes.
constexpr int kMaxQueryCode = 64;
// Scores decide only if the bounds of the best row are within this ratio. They
// are not for clusters much farther apart than wide, or at extreme magnitudes.
constexpr double kMaxBoundRatio = 1.25;

}  // namespace

ApproximateIndex::ApproximateIndex(Metric metric, MatrixView rows)
    : metric_(metric),
      rows_(rows),
      block_count_((rows.GetRowCount() - 1) / kScreenBlockRows + 1),
      codes_(metric, rows.dimension, block_count_ * kScreenBlockRows) {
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
  const ScreenKernel kernel = GetScreenKernel(GetInstructionSet());
  ScreenEncoder encoder(metric_, rows_.dimension);
  std::vector<int8_t> codes(kPassQueries * encoder.GetCodeCount());
  std::array<ScreenQuery, kPassQueries> screen_queries;
  std::array<ScreenQueryBounds, kPassQueries> bounds;
  std::array<ScreenedRow, kPassQueries> best_rows{};
  RowBatch undecided = {.dimension = rows_.dimension};
  for (size_t first = 0; first < query_indexes.size(); first += kPassQueries) {
    const size_t count = std::min(kPassQueries, query_indexes.size() - first);
    for (size_t i = 0; i < count; ++i) {
      PrefetchVector(queries.GetRow(query_indexes[std::min(
          first + i + kPrefetchRows, query_indexes.size() - 1)]));
      bounds[i] = encoder.EncodeQuery(
          queries.GetRow(query_indexes[first + i]), codes_.GetCenter(),
          kMaxQueryCode, &codes[i * encoder.GetCodeCount()], screen_queries[i]);
    }
    ScreenTile blocks = codes_.GetTile(0, 1);
    blocks.block_count = block_count_;
    kernel.find_best_rows(blocks, {screen_queries.data(), count},
                          best_rows.data());
    for (size_t i = 0; i < count; ++i) {
      row_indexes[first + i] = best_rows[i].index;
      const auto [lower, upper] =
          bounds[i].BoundSeparation(best_rows[i].score, best_rows[i].radius);
      if (upper <= kMaxBoundRatio * lower) continue;
      undecided.AppendRow(first + i, queries.GetRow(query_indexes[first + i]));
    }
  }
  if (undecided.ids.empty()) return;
  const std::vector<uint32_t> nearest = FindNearestRows(
      metric_, rows_, codes_, nullptr, undecided.GetVectors(), 1);
  for (size_t i = 0; i < nearest.size(); ++i) {
    row_indexes[undecided.ids[i]] = nearest[i];
  }
}

}  // namespace sivf
