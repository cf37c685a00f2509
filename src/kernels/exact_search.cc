#include "kernels/exact_search.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace sivf {
namespace {

// Queries that share one pass over the rows. At dimension 128 their codes and a
// tile fit in the L1 cache.
constexpr size_t kPassQueries = 128;

// Passes the survivors of one tile to the selection of one query.
struct SurvivorConsumer {
  void ConsumeSurvivors(const ScreenSurvivors& survivors) const {
    uint64_t row_mask = survivors.row_mask;
    if (selection.GetK() == 1 && !std::has_single_bit(row_mask)) {
      // The upper bound of the best row discards most of the others.
      const uint64_t best_mask = FindLowestScores(tile, survivors);
      DeferRows(survivors, best_mask);
      row_mask &= ~best_mask & FilterScores(tile, query, survivors);
    }
    DeferRows(survivors, row_mask);
  }

  void DeferRows(const ScreenSurvivors& survivors, uint64_t row_mask) const {
    selection.ReserveRows(std::popcount(row_mask));
    for (; row_mask != 0; row_mask &= row_mask - 1) {
      const size_t row = std::countr_zero(row_mask);
      const std::optional<RowId> id = resolve_row(first_row + row);
      if (!id) continue;
      selection.DeferRow(
          *id, rows.GetRow(first_row + row).data(),
          bounds.BoundSeparation(survivors.scores[row], tile.GetRadius(row)));
    }
    if (!selection.IsUpdateDue()) return;
    selection.UpdateThreshold();
    bounds.ApplyThreshold(selection.GetThreshold(), query);
  }

  const ScreenTile& tile;
  size_t first_row;
  MatrixView rows;
  ExactSearch::RowResolver resolve_row;
  const ScreenQueryBounds& bounds;
  ScreenQuery& query;
  ExactSelection& selection;
};

}  // namespace

ExactSearch::ExactSearch(Metric metric, size_t dimension)
    : metric_(metric),
      kernel_(GetScreenKernel(GetInstructionSet())),
      encoder_(metric, dimension) {}

void ExactSearch::StartSearch(MatrixView queries, std::span<TopK> results) {
  SIVF_CHECK(results.size() == queries.GetRowCount());
  queries_ = queries;
  const size_t pass_size = std::min(results.size(), kPassQueries);
  query_codes_.resize(pass_size * encoder_.GetCodeCount());
  screen_queries_.resize(pass_size);
  query_bounds_.resize(pass_size);
  survivors_.resize(pass_size);
  selections_.resize(results.size());
  for (size_t i = 0; i < results.size(); ++i) {
    selections_[i].StartQuery(metric_, queries.GetRow(i), results[i]);
  }
}

void ExactSearch::ScanRows(MatrixView rows, const ScreenRowCodes& codes,
                           RowResolver resolve_row) {
  SIVF_CHECK(rows.dimension == queries_.dimension);
  const size_t row_count = rows.GetRowCount();
  const size_t encoded_count = row_count - row_count % kScreenBlockRows;
  for (size_t first = 0; encoded_count > 0 && first < selections_.size();
       first += kPassQueries) {
    ScreenBlocks(first, std::min(kPassQueries, selections_.size() - first),
                 rows, codes, resolve_row);
  }
  // The rows of an incomplete block have no codes.
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  for (size_t row = encoded_count; row < row_count; ++row) {
    const std::optional<RowId> id = resolve_row(row);
    if (!id) continue;
    for (ExactSelection& selection : selections_) {
      selection.ReserveRows(1);
      selection.DeferRow(*id, rows.GetRow(row).data(), {-kInfinity, kInfinity});
      if (selection.IsUpdateDue()) selection.UpdateThreshold();
    }
  }
}

void ExactSearch::ScreenBlocks(size_t first_query, size_t query_count,
                               MatrixView rows, const ScreenRowCodes& codes,
                               RowResolver resolve_row) {
  for (size_t i = 0; i < query_count; ++i) {
    query_bounds_[i] = encoder_.EncodeQuery(
        queries_.GetRow(first_query + i), codes.GetCenter(),
        kernel_.max_query_code, &query_codes_[i * encoder_.GetCodeCount()],
        screen_queries_[i]);
    query_bounds_[i].ApplyThreshold(selections_[first_query + i].GetThreshold(),
                                    screen_queries_[i]);
  }
  const size_t block_count = rows.GetRowCount() / kScreenBlockRows;
  for (size_t block = 0; block < block_count; block += kScreenTileBlocks) {
    const ScreenTile tile = codes.GetTile(block, block_count);
    const size_t survivor_count = kernel_.screen_tile(
        tile, {screen_queries_.data(), query_count}, survivors_.data());
    for (const auto& survivors : std::span(survivors_).first(survivor_count)) {
      const size_t i = survivors.query_index;
      SurvivorConsumer{.tile = tile,
                       .first_row = block * kScreenBlockRows,
                       .rows = rows,
                       .resolve_row = resolve_row,
                       .bounds = query_bounds_[i],
                       .query = screen_queries_[i],
                       .selection = selections_[first_query + i]}
          .ConsumeSurvivors(survivors);
    }
  }
}

size_t ExactSearch::FinishSearch() {
  size_t rescored_row_count = 0;
  for (ExactSelection& selection : selections_) {
    selection.RescoreRows();
    rescored_row_count += selection.GetRescoredRowCount();
  }
  return rescored_row_count;
}

ExactIndex::ExactIndex(Metric metric, MatrixView rows)
    : metric_(metric),
      rows_(rows),
      codes_(metric, rows.dimension, rows.GetRowCount()) {
  codes_.EncodeNewBlocks(rows);
}

std::vector<uint32_t> ExactIndex::FindNearestRows(MatrixView queries,
                                                  size_t k) const {
  SIVF_CHECK(k >= 1 && k <= rows_.GetRowCount());
  const size_t query_count = queries.GetRowCount();
  std::vector<uint32_t> row_indexes;
  row_indexes.reserve(query_count * k);
  ExactSearch search(metric_, rows_.dimension);
  for (size_t first = 0; first < query_count; first += kPassQueries) {
    std::vector<TopK> results(std::min(kPassQueries, query_count - first),
                              TopK(k));
    search.StartSearch(queries.GetRows(first, results.size()), results);
    search.ScanRows(rows_, codes_,
                    [](size_t row) { return std::optional<RowId>(row); });
    search.FinishSearch();
    for (TopK& result : results) {
      for (const Candidate& candidate : std::move(result).TakeSorted()) {
        row_indexes.push_back(static_cast<uint32_t>(candidate.id));
      }
    }
  }
  return row_indexes;
}

}  // namespace sivf
