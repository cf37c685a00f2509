// Exact nearest rows: an int8 screen with a proven bound discards most rows,
// and the canonical distance ranks the rest.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernels/distance.h"
#include "kernels/exact_selection.h"
#include "kernels/level_selection.h"
#include "kernels/matrix.h"
#include "kernels/projection_filter.h"
#include "kernels/screen_codes.h"
#include "kernels/top_k.h"

namespace sivf {

// Searches any number of row sets for one batch of queries at a time. Scratch
// memory depends on the queries and their k, plus about 20 bytes per row of the
// largest set with a filter, and 320 KiB of scores. Not thread-safe.
class ExactSearch {
 public:
  // Returns the ID of the row with this index, or nothing to skip the row.
  using RowResolver = absl::FunctionRef<std::optional<RowId>(size_t)>;

  ExactSearch(Metric metric, size_t dimension);

  // Requires valid queries and one result per query. Candidates that are in a
  // result already tighten its threshold.
  void StartSearch(MatrixView queries, std::span<TopK> results);

  // Scans `rows`, which must stay valid until FinishSearch. Requires that
  // `codes` has this metric and has encoded `rows`, and that `filter` is null
  // or was created from both.
  void ScanRows(MatrixView rows, const ScreenRowCodes& codes,
                RowResolver resolve_row,
                const ProjectionFilter* filter = nullptr);

  // Leaves each result as if every resolved row had been offered to it, with
  // key = canonical distance. Returns how many distances the search computed.
  size_t FinishSearch();

  // Replaces FinishSearch: calls ExactSelection::TakeNearestRows for each
  // query.
  void TakeNearestRows(RowOrder order, std::vector<uint32_t>& ids);

 private:
  // The arguments of ScanRows.
  struct RowSet {
    size_t GetBlockCount() const {
      return rows.GetRowCount() / kScreenBlockRows;
    }
    size_t GetTileCount() const {
      return (GetBlockCount() + kScreenTileBlocks - 1) / kScreenTileBlocks;
    }

    MatrixView rows;
    const ScreenRowCodes& codes;
    RowResolver resolve_row;
    const ProjectionFilter* filter;
  };

  // One query of a pass over a row set.
  struct PassQuery {
    ExactSelection* selection = nullptr;
    ScreenQueryBounds bounds;
  };

  struct SurvivorConsumer;

  void RunPass(const RowSet& row_set, size_t first_query, size_t query_count);
  // Screens the rows that pass the filter, for each query where they are few.
  // Moves the other queries to the front of the pass and returns their count.
  size_t FilterRows(const RowSet& row_set, MatrixView queries);
  // These three work on the query at `index` in the pass.
  std::span<const ScreenedRow> ScreenRows(const RowSet& row_set, size_t index,
                                          std::span<const uint32_t> rows);
  void SeedThreshold(const RowSet& row_set, size_t index);
  void DeferRows(const RowSet& row_set, size_t index,
                 std::span<const uint32_t> rows);
  // Screens all blocks for the first `query_count` queries of the pass.
  void ScreenBlocks(const RowSet& row_set, size_t query_count);
  // The same for few rows and queries without a threshold. Keeps all scores,
  // so that the best rows set the threshold before any other is deferred.
  void ScoreBlocks(const RowSet& row_set, size_t query_count);
  // The query at `index` in the pass has `scores[i * stride]` for tile i.
  void DeferBestRowsFirst(const RowSet& row_set, size_t index,
                          ScreenSurvivors* scores, size_t stride);

  const Metric metric_;
  MatrixView queries_;
  const ScreenKernel kernel_;
  ScreenEncoder encoder_;
  std::vector<ExactSelection> selections_;
  // One element, or one vector of codes, per query of a pass.
  std::vector<int8_t> query_codes_;
  std::vector<ScreenQuery> screen_queries_;
  std::vector<PassQuery> pass_queries_;
  std::vector<ScreenSurvivors> survivors_;
  std::vector<float> score_minima_;  // Scratch of DeferBestRowsFirst.
  // Scratch of FilterRows. Not a vector, which would initialize the levels.
  std::unique_ptr<uint8_t[]> levels_;
  size_t level_capacity_ = 0;
  LevelSelection level_selection_;
  std::vector<ScreenedRow> screened_rows_;
  std::vector<double> upper_bounds_;
};

// Returns `k` indexes of `rows` per query, query after query: the first by
// (canonical distance, index). Requires `k` in [1, row count], and what
// StartSearch and ScanRows require.
std::vector<uint32_t> FindNearestRows(Metric metric, MatrixView rows,
                                      const ScreenRowCodes& codes,
                                      const ProjectionFilter* filter,
                                      MatrixView queries, size_t k,
                                      RowOrder order = RowOrder::kExact);

// Exact search over fixed rows, which are identified by index. Thread-safe.
class ExactIndex {
 public:
  // Requires valid `rows` that outlive the index.
  ExactIndex(Metric metric, MatrixView rows);

  std::vector<uint32_t> FindNearestRows(
      MatrixView queries, size_t k, RowOrder order = RowOrder::kExact) const {
    return sivf::FindNearestRows(metric_, rows_, codes_, filter_.get(), queries,
                                 k, order);
  }

 private:
  const Metric metric_;
  const MatrixView rows_;
  ScreenRowCodes codes_;
  std::unique_ptr<const ProjectionFilter> filter_;
};

}  // namespace sivf
