// Exact nearest rows: an int8 screen with a proven bound discards most rows,
// and the canonical distance ranks the rest.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernels/distance.h"
#include "kernels/exact_selection.h"
#include "kernels/matrix.h"
#include "kernels/screen_codes.h"
#include "kernels/top_k.h"

namespace sivf {

// Searches any number of row sets for one batch of queries at a time. Scratch
// memory depends on the queries and their k, not on the rows. Not thread-safe.
class ExactSearch {
 public:
  // Returns the ID of the row with this index, or nothing to skip the row.
  using RowResolver = absl::FunctionRef<std::optional<RowId>(size_t)>;

  ExactSearch(Metric metric, size_t dimension);

  // Requires valid queries and one result per query. Candidates that are in a
  // result already tighten its threshold.
  void StartSearch(MatrixView queries, std::span<TopK> results);

  // Scans `rows`, which must stay valid until FinishSearch. Requires that
  // `codes` has this metric and has encoded `rows`.
  void ScanRows(MatrixView rows, const ScreenRowCodes& codes,
                RowResolver resolve_row);

  // Leaves each result as if every resolved row had been offered to it, with
  // key = canonical distance. Returns how many distances the search computed.
  size_t FinishSearch();

 private:
  void ScreenBlocks(size_t first_query, size_t query_count, MatrixView rows,
                    const ScreenRowCodes& codes, RowResolver resolve_row);

  const Metric metric_;
  MatrixView queries_;
  const ScreenKernel kernel_;
  ScreenEncoder encoder_;
  std::vector<ExactSelection> selections_;
  // One element, or one vector of codes, per query of a pass.
  std::vector<int8_t> query_codes_;
  std::vector<ScreenQuery> screen_queries_;
  std::vector<ScreenQueryBounds> query_bounds_;
  std::vector<ScreenSurvivors> survivors_;
};

// Exact search over fixed rows, which are identified by index. Thread-safe.
class ExactIndex {
 public:
  // Requires valid `rows` that outlive the index.
  ExactIndex(Metric metric, MatrixView rows);

  // Returns `k` row indexes per query, query after query: the first by
  // (canonical distance, index), in that order. Requires valid queries and `k`
  // in [1, row count].
  std::vector<uint32_t> FindNearestRows(MatrixView queries, size_t k) const;

 private:
  const Metric metric_;
  const MatrixView rows_;
  ScreenRowCodes codes_;
};

}  // namespace sivf
