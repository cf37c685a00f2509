#include "kernels/exact_search.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "kernels/lanes.h"
#include "kernels/rank_limit.h"

namespace sivf {
namespace {

// Queries that share one pass over the rows. At dimension 128 their codes and a
// tile fit in the L1 cache.
constexpr size_t kPassQueries = 128;

// journal/projection-filter.md has the measurements behind the next constants.

// Queries that share one pass over a filter.
constexpr size_t kFilterPassQueries = 16;
// Screening a single row costs as much as this many rows of a complete pass:
// per query of the pass, and at most.
constexpr size_t kRowCostPerQuery = 3;
constexpr size_t kMaxRowCost = 10;
// The first threshold comes from this many rows per unit of k.
constexpr size_t kSeedRowsPerResult = 2;
// With many equal levels, seeding would cost more than it saves.
constexpr size_t kMaxSeedRowsPerResult = 256;

// ScoreBlocks applies up to this many tiles, for this many queries at a time.
// See journal/routing-sets.md.
constexpr size_t kMaxScoredTileCount = 128;
constexpr size_t kScoredQueryCount = 8;
// It ranks this many minima of scores per unit of k, so few rows share one.
constexpr size_t kMinimaPerResult = 4;

}  // namespace

// Passes the survivors of one tile to the selection of one query.
struct ExactSearch::SurvivorConsumer {
  void ConsumeSurvivors(const ScreenSurvivors& survivors) const {
    uint64_t row_mask = survivors.row_mask;
    if (selection.GetK() == 1 && !std::has_single_bit(row_mask)) {
      // The upper bound of the best row discards most of the others.
      const uint64_t best_mask = FindLowestScores(tile, survivors);
      DeferRows(survivors, best_mask);
      UpdateThresholdIfDue();
      row_mask &= ~best_mask & FilterScores(tile, query, survivors);
    }
    DeferRows(survivors, row_mask);
    UpdateThresholdIfDue();
  }

  void DeferRows(const ScreenSurvivors& survivors, uint64_t row_mask) const {
    selection.ReserveRows(std::popcount(row_mask));
    for (; row_mask != 0; row_mask &= row_mask - 1) {
      const size_t row = std::countr_zero(row_mask);
      const std::optional<RowId> id = row_set.resolve_row(first_row + row);
      if (!id) continue;
      selection.DeferRow(
          *id, row_set.rows.GetRow(first_row + row).data(),
          bounds.BoundSeparation(survivors.scores[row], tile.GetRadius(row)));
    }
  }

  void UpdateThresholdIfDue() const {
    if (!selection.IsUpdateDue()) return;
    selection.UpdateThreshold();
    bounds.ApplyThreshold(selection.GetThreshold(), query);
  }

  const ScreenTile& tile;
  size_t first_row;
  const RowSet& row_set;
  const ScreenQueryBounds& bounds;
  ScreenQuery& query;
  ExactSelection& selection;
};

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
  pass_queries_.resize(pass_size);
  survivors_.resize(pass_size);
  selections_.resize(results.size());
  for (size_t i = 0; i < results.size(); ++i) {
    selections_[i].StartQuery(metric_, queries.GetRow(i), results[i]);
  }
}

void ExactSearch::ScanRows(MatrixView rows, const ScreenRowCodes& codes,
                           RowResolver resolve_row,
                           const ProjectionFilter* filter) {
  SIVF_CHECK(rows.dimension == queries_.dimension);
  const size_t row_count = rows.GetRowCount();
  const size_t encoded_count = row_count - row_count % kScreenBlockRows;
  for (size_t first = 0; encoded_count > 0 && first < selections_.size();
       first += kPassQueries) {
    RunPass({rows, codes, resolve_row, filter}, first,
            std::min(kPassQueries, selections_.size() - first));
  }
  // The rows of an incomplete block have no codes.
  for (size_t row = encoded_count; row < row_count; ++row) {
    const std::optional<RowId> id = resolve_row(row);
    if (!id) continue;
    for (ExactSelection& selection : selections_) {
      selection.DeferUnencodedRow(*id, rows.GetRow(row));
      if (selection.IsUpdateDue()) selection.UpdateThreshold();
    }
  }
}

void ExactSearch::RunPass(const RowSet& row_set, size_t first_query,
                          size_t query_count) {
  const MatrixView queries = queries_.GetRows(first_query, query_count);
  for (size_t i = 0; i < query_count; ++i) {
    PassQuery& query = pass_queries_[i];
    query.selection = &selections_[first_query + i];
    query.bounds = encoder_.EncodeQuery(
        queries.GetRow(i), row_set.codes.GetCenter(), kernel_.max_query_code,
        &query_codes_[i * encoder_.GetCodeCount()], screen_queries_[i]);
    query.bounds.ApplyThreshold(query.selection->GetThreshold(),
                                screen_queries_[i]);
  }
  if (row_set.GetTileCount() <= kMaxScoredTileCount &&
      row_set.filter == nullptr &&
      std::ranges::all_of(
          std::span(selections_).subspan(first_query, query_count),
          [](const ExactSelection& selection) {
            return selection.GetK() > 1 && selection.GetThreshold() == INFINITY;
          })) {
    ScoreBlocks(row_set, query_count);
    return;
  }
  if (row_set.filter != nullptr) query_count = FilterRows(row_set, queries);
  if (query_count > 0) ScreenBlocks(row_set, query_count);
}

size_t ExactSearch::FilterRows(const RowSet& row_set, MatrixView queries) {
  const ProjectionFilter& filter = *row_set.filter;
  const size_t query_count = queries.GetRowCount();
  const size_t level_count = filter.GetLevelCount();
  const size_t max_row_count =
      level_count / std::min(query_count * kRowCostPerQuery, kMaxRowCost);
  if (const size_t capacity =
          level_count * std::min(query_count, kFilterPassQueries);
      capacity > level_capacity_) {
    levels_ = std::make_unique_for_overwrite<uint8_t[]>(capacity);
    level_capacity_ = capacity;
  }
  std::array<double, kFilterPassQueries> errors{};
  size_t remaining_count = 0;
  for (size_t i = 0; i < query_count; ++i) {
    const size_t slot = i % kFilterPassQueries;
    if (slot == 0) {
      filter.ComputeLevels(
          kernel_,
          queries.GetRows(i, std::min(kFilterPassQueries, query_count - i)),
          levels_.get(), errors.data());
    }
    level_selection_.SetLevels({&levels_[slot * level_count], level_count});
    const ExactSelection& selection = *pass_queries_[i].selection;
    if (std::isinf(selection.GetThreshold())) SeedThreshold(row_set, i);
    if (const auto rows = level_selection_.CollectRows(
            filter.GetLevelLimit(errors[slot], selection.GetThreshold()),
            max_row_count)) {
      DeferRows(row_set, i, *rows);
    } else {
      pass_queries_[remaining_count] = pass_queries_[i];
      screen_queries_[remaining_count++] = screen_queries_[i];
    }
  }
  return remaining_count;
}

std::span<const ScreenedRow> ExactSearch::ScreenRows(
    const RowSet& row_set, size_t index, std::span<const uint32_t> rows) {
  if (rows.empty()) return {};
  screened_rows_.resize(std::max(screened_rows_.size(), rows.size()));
  return std::span(screened_rows_)
      .first(row_set.filter->GetRowScreen().ScreenRows(
          screen_queries_[index], rows, screened_rows_.data()));
}

void ExactSearch::SeedThreshold(const RowSet& row_set, size_t index) {
  const auto& [selection, bounds] = pass_queries_[index];
  const size_t k = selection->GetK();
  const auto rows = level_selection_.CollectRows(
      level_selection_.FindLimit(k * kSeedRowsPerResult),
      k * kMaxSeedRowsPerResult);
  if (!rows) return;
  upper_bounds_.clear();
  for (const ScreenedRow& row : ScreenRows(row_set, index, *rows)) {
    if (!row_set.resolve_row(row.index)) continue;
    upper_bounds_.push_back(
        bounds.BoundSeparation(row.score, row.radius).upper);
  }
  selection->SeedThreshold(upper_bounds_);
  bounds.ApplyThreshold(selection->GetThreshold(), screen_queries_[index]);
}

void ExactSearch::DeferRows(const RowSet& row_set, size_t index,
                            std::span<const uint32_t> rows) {
  const auto& [selection, bounds] = pass_queries_[index];
  for (const ScreenedRow& row : ScreenRows(row_set, index, rows)) {
    const std::optional<RowId> id = row_set.resolve_row(row.index);
    if (!id) continue;
    selection->ReserveRows(1);
    selection->DeferRow(*id, row_set.rows.GetRow(row.index).data(),
                        bounds.BoundSeparation(row.score, row.radius));
    if (selection->IsFull()) selection->UpdateThreshold();
  }
  if (selection->IsUpdateDue()) selection->UpdateThreshold();
}

void ExactSearch::ScreenBlocks(const RowSet& row_set, size_t query_count) {
  const size_t block_count = row_set.GetBlockCount();
  for (size_t block = 0; block < block_count; block += kScreenTileBlocks) {
    const ScreenTile tile = row_set.codes.GetTile(block, block_count);
    const size_t survivor_count = kernel_.screen_tile(
        tile, {screen_queries_.data(), query_count}, survivors_.data());
    for (const auto& survivors : std::span(survivors_).first(survivor_count)) {
      const size_t i = survivors.query_index;
      SurvivorConsumer{.tile = tile,
                       .first_row = block * kScreenBlockRows,
                       .row_set = row_set,
                       .bounds = pass_queries_[i].bounds,
                       .query = screen_queries_[i],
                       .selection = *pass_queries_[i].selection}
          .ConsumeSurvivors(survivors);
    }
  }
}

void ExactSearch::ScoreBlocks(const RowSet& row_set, size_t query_count) {
  const size_t block_count = row_set.GetBlockCount();
  const size_t tile_count = row_set.GetTileCount();
  for (size_t first = 0; first < query_count; first += kScoredQueryCount) {
    const size_t count = std::min(kScoredQueryCount, query_count - first);
    survivors_.resize(std::max(survivors_.size(), tile_count * count));
    // Without a threshold, every query has survivors in every tile.
    for (size_t i = 0; i < tile_count; ++i) {
      kernel_.screen_tile(
          row_set.codes.GetTile(i * kScreenTileBlocks, block_count),
          {&screen_queries_[first], count}, &survivors_[i * count]);
    }
    for (size_t i = 0; i < count; ++i) {
      DeferBestRowsFirst(row_set, first + i, &survivors_[i], count);
    }
  }
}

void ExactSearch::DeferBestRowsFirst(const RowSet& row_set, size_t index,
                                     ScreenSurvivors* scores, size_t stride) {
  const auto& [selection, bounds] = pass_queries_[index];
  ScreenQuery& query = screen_queries_[index];
  const size_t block_count = row_set.GetBlockCount();
  const size_t tile_count = row_set.GetTileCount();
  const size_t k = selection->GetK();
  score_minima_.assign(
      std::min(tile_count, k * kMinimaPerResult / kScreenTileRows + 1) *
          kScreenTileRows,
      INFINITY);
  RunVectorized([=, minima = std::span(score_minima_)] {
    for (size_t block = 0, slot = 0; block < block_count; ++block) {
      GetLanes(&minima[slot]) = __builtin_elementwise_min(
          GetLanes(&minima[slot]),
          GetLanes(&scores[block / kScreenTileBlocks * stride]
                        .scores[block % kScreenTileBlocks * kScreenBlockRows]));
      slot += kScreenBlockRows;
      slot = slot == minima.size() ? 0 : slot;
    }
  });
  // Removes the rows that `query` keeps from `scores`, and defers them.
  const auto defer_passing_rows = [&] {
    for (size_t i = 0; i < tile_count; ++i) {
      const ScreenTile tile =
          row_set.codes.GetTile(i * kScreenTileBlocks, block_count);
      ScreenSurvivors& survivors = scores[i * stride];
      const uint64_t row_mask =
          survivors.row_mask & FilterScores(tile, query, survivors);
      if (row_mask == 0) continue;
      survivors.row_mask &= ~row_mask;
      SurvivorConsumer{tile,  i * kScreenTileRows, row_set, bounds,
                       query, *selection}
          .DeferRows(survivors, row_mask);
      if (selection->IsFull()) selection->UpdateThreshold();
    }
  };
  query.slope = 0;
  query.limit = FindRankLimit(score_minima_, std::min(k, score_minima_.size()));
  defer_passing_rows();
  selection->UpdateThreshold();
  bounds.ApplyThreshold(selection->GetThreshold(), query);
  defer_passing_rows();
}

size_t ExactSearch::FinishSearch() {
  size_t rescored_row_count = 0;
  for (ExactSelection& selection : selections_) {
    selection.RescoreRows();
    rescored_row_count += selection.GetRescoredRowCount();
  }
  return rescored_row_count;
}

void ExactSearch::TakeNearestRows(RowOrder order, std::vector<uint32_t>& ids) {
  for (ExactSelection& selection : selections_) {
    selection.TakeNearestRows(order, ids);
  }
}

ExactIndex::ExactIndex(Metric metric, MatrixView rows)
    : metric_(metric),
      rows_(rows),
      codes_(metric, rows.dimension, rows.GetRowCount()) {
  codes_.EncodeNewBlocks(rows);
  filter_ = ProjectionFilter::Create(metric, rows, codes_);
}

std::vector<uint32_t> FindNearestRows(Metric metric, MatrixView rows,
                                      const ScreenRowCodes& codes,
                                      const ProjectionFilter* filter,
                                      MatrixView queries, size_t k,
                                      RowOrder order) {
  SIVF_CHECK(k >= 1 && k <= rows.GetRowCount());
  const size_t query_count = queries.GetRowCount();
  std::vector<uint32_t> row_indexes;
  row_indexes.reserve(query_count * k);
  ExactSearch search(metric, rows.dimension);
  for (size_t first = 0; first < query_count; first += kPassQueries) {
    std::vector<TopK> results(std::min(kPassQueries, query_count - first),
                              TopK(k));
    search.StartSearch(queries.GetRows(first, results.size()), results);
    search.ScanRows(
        rows, codes, [](size_t row) { return std::optional<RowId>(row); },
        filter);
    search.TakeNearestRows(k == 1 ? RowOrder::kApproximate : order,
                           row_indexes);
  }
  return row_indexes;
}

}  // namespace sivf
