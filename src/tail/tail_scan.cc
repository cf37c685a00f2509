#include "tail/tail_scan.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "attributes/record_matcher.h"
#include "kernels/exact_search.h"
#include "kernels/projected_screen.h"
#include "tail/tail_chunk.h"

namespace sivf {
namespace {

// journal/tail-projection.md has the measurements behind these constants.

// A query leaves the projected screen for one group of about this many rows.
constexpr size_t kGroupRowCount = 8192;
// One distance costs as much as the complete screen of this many rows: per
// query that shares the screen's memory traffic, and at most.
constexpr size_t kDistanceCostPerQuery = 6;
constexpr size_t kMaxDistanceCost = 24;
// Bounds the scratch memory of the projected screen.
constexpr size_t kMaxPassQueryCount = 64;

// Returns the ID of a row that is in the range, live and matching.
std::optional<RowId> ResolveRow(const ChunkRange& range, size_t row_index,
                                const TailScanOptions& options) {
  const TailRow& row = range.chunk->GetRow(row_index);
  if (row_index < range.begin || !row.IsLiveAt(options.index) ||
      (options.filter != nullptr &&
       !options.filter->Matches(
           range.chunk->GetAttributeRecord(row_index, options.index)))) {
    return std::nullopt;
  }
  return row.id;
}

void ScanAllComponents(std::span<const ChunkRange> ranges,
                       const TailScanOptions& options, MatrixView queries,
                       std::span<TopK> results) {
  if (ranges.empty() || results.empty()) return;
  ExactSearch search(options.metric, queries.dimension);
  search.StartSearch(queries, results);
  // A filter is evaluated at most once per row, for all queries.
  std::vector<std::optional<bool>> matches;
  for (const ChunkRange& range : ranges) {
    matches.assign(options.filter == nullptr ? 0 : range.end, std::nullopt);
    search.ScanRows(range.chunk->GetVectors(range.end), range.chunk->GetCodes(),
                    [&](size_t row_index) -> std::optional<RowId> {
                      if (matches.empty()) {
                        return ResolveRow(range, row_index, options);
                      }
                      std::optional<bool>& is_match = matches[row_index];
                      if (!is_match.has_value()) {
                        is_match =
                            ResolveRow(range, row_index, options).has_value();
                      }
                      if (!*is_match) return std::nullopt;
                      return range.chunk->GetRow(row_index).id;
                    });
  }
  search.FinishSearch();
}

void OfferSurvivors(std::span<const ChunkRange> ranges,
                    const TailScanOptions& options,
                    const ProjectedScreen::Survivors& survivors,
                    std::span<const float> query, TopK& result) {
  std::vector<std::pair<RowId, std::span<const float>>> rows;
  rows.reserve(survivors.rows.size());
  for (const auto& [range_index, row_index] : survivors.rows) {
    const ChunkRange& range = ranges[range_index];
    if (const auto id = ResolveRow(range, row_index, options)) {
      rows.emplace_back(*id,
                        range.chunk->GetVectors(range.end).GetRow(row_index));
    }
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    const double distance = ComputeDistanceAndPrefetch(
        options.metric, query, rows[i].second,
        rows[std::min(i + 2, rows.size() - 1)].second.data());
    result.Offer({distance, distance, rows[i].first});
  }
}

// Requires that the screen has the projection of all `row_sets`, which are
// those of `ranges`.
void ScanProjectedGroup(std::span<const ChunkRange> ranges,
                        std::span<const ProjectedRows* const> row_sets,
                        const TailScanOptions& options, ProjectedScreen& screen,
                        MatrixView queries, std::span<TopK> results) {
  std::vector<double> thresholds;
  for (const TopK& result : results) {
    thresholds.push_back(
        ConvertToSeparation(options.metric, result.GetThreshold()));
  }
  size_t row_count = 0;
  for (const ChunkRange& range : ranges) row_count += range.end;
  const auto survivors = screen.ScreenRows(
      row_sets, thresholds,
      row_count /
          std::min(kMaxDistanceCost, kDistanceCostPerQuery * results.size()));

  std::vector<float> remaining_queries;
  std::vector<TopK> remaining_results;
  for (size_t i = 0; i < results.size(); ++i) {
    const std::span<const float> query = queries.GetRow(i);
    if (survivors[i].has_overflowed) {
      remaining_queries.insert(remaining_queries.end(), query.begin(),
                               query.end());
      remaining_results.push_back(std::move(results[i]));
    } else {
      OfferSurvivors(ranges, options, survivors[i], query, results[i]);
    }
  }
  ScanAllComponents(ranges, options, {remaining_queries, queries.dimension},
                    remaining_results);
  for (size_t i = 0, next = 0; i < results.size(); ++i) {
    if (survivors[i].has_overflowed) {
      results[i] = std::move(remaining_results[next++]);
    }
  }
}

void ScanProjectedRanges(std::span<const ChunkRange> ranges,
                         const TailScanOptions& options, MatrixView queries,
                         std::span<TopK> results) {
  std::optional<ProjectedScreen> screen;
  std::vector<const ProjectedRows*> row_sets;
  for (; !ranges.empty(); ranges = ranges.subspan(row_sets.size())) {
    const Projection& projection =
        ranges.front().chunk->GetProjectedRows()->GetProjection();
    row_sets.clear();
    size_t row_count = 0;
    for (const ChunkRange& range : ranges) {
      const ProjectedRows* rows = range.chunk->GetProjectedRows();
      if (row_count >= kGroupRowCount ||
          &rows->GetProjection() != &projection) {
        break;
      }
      row_sets.push_back(rows);
      row_count += range.end;
    }
    if (!screen || &screen->GetProjection() != &projection) {
      screen.emplace(projection, queries);
    }
    ScanProjectedGroup(ranges.first(row_sets.size()), row_sets, options,
                       *screen, queries, results);
  }
}

}  // namespace

void ScanChunks(std::span<const ChunkRange> ranges,
                const TailScanOptions& options, MatrixView queries,
                std::span<TopK> results) {
  std::vector<ChunkRange> projected_ranges;
  std::vector<ChunkRange> other_ranges;
  for (const ChunkRange& range : ranges) {
    const bool is_projected = range.end == range.chunk->GetCapacity() &&
                              range.chunk->GetProjectedRows() != nullptr;
    (is_projected ? projected_ranges : other_ranges).push_back(range);
  }
  // These come first, since they also give a query its first threshold.
  ScanAllComponents(other_ranges, options, queries, results);
  for (size_t first = 0; first < results.size(); first += kMaxPassQueryCount) {
    const size_t count = std::min(kMaxPassQueryCount, results.size() - first);
    ScanProjectedRanges(projected_ranges, options,
                        queries.GetRows(first, count),
                        results.subspan(first, count));
  }
}

}  // namespace sivf
