#include "kernels/exact_search.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "absl/container/inlined_vector.h"

namespace sivf {
namespace {

// Queries that share one pass over the rows. At dimension 128 their codes and a
// tile fit in the L1 cache.
constexpr size_t kPassQueries = 128;

// A query defers at most this many rows per unit of k, plus the constant.
constexpr size_t kDeferredRowsPerResult = 4;
constexpr size_t kMinDeferredRows = 16;

// Rescoring prefetches this many rows ahead.
constexpr size_t kPrefetchRows = 4;

}  // namespace

// The state of one query. The k-th lowest upper bound is a threshold that costs
// no distance computation, so rescoring is deferred until it has converged.
class ExactSearch::Selection {
 public:
  Selection(Metric metric, std::span<const float> query, TopK& result)
      : metric_(metric),
        query_(query),
        result_(&result),
        threshold_(ConvertToSeparation(metric, result.GetThreshold())) {}

  // No row with a greater separation is in the result.
  double GetThreshold() const { return threshold_; }

  size_t GetRescoredRowCount() const { return rescored_row_count_; }

  void DeferRow(RowId id, const float* vector, SeparationBounds bounds) {
    if (bounds.upper < threshold_) AddUpperBound(bounds.upper);
    deferred_rows_.push_back({bounds.lower, vector, id});
    const size_t capacity =
        kDeferredRowsPerResult * result_->GetK() + kMinDeferredRows;
    if (deferred_rows_.size() < capacity) return;
    PruneDeferredRows();
    if (deferred_rows_.size() > capacity / 2) RescoreDeferredRows();
  }

  void RescoreDeferredRows() {
    PruneDeferredRows();
    size_t prefetched_count = 0;
    for (size_t i = 0; i < deferred_rows_.size(); ++i) {
      while (prefetched_count <
             std::min(i + kPrefetchRows, deferred_rows_.size())) {
        PrefetchVector(
            {deferred_rows_[prefetched_count++].vector, query_.size()});
      }
      const DeferredRow& row = deferred_rows_[i];
      const double distance =
          ComputeDistance(metric_, query_, {row.vector, query_.size()});
      result_->Offer({distance, distance, row.id});
    }
    rescored_row_count_ += deferred_rows_.size();
    deferred_rows_.clear();
    threshold_ = std::min(
        threshold_, ConvertToSeparation(metric_, result_->GetThreshold()));
  }

 private:
  struct DeferredRow {
    double lower_bound;
    const float* vector;
    RowId id;
  };

  void AddUpperBound(double bound) {
    const size_t k = result_->GetK();
    if (upper_bounds_.size() < k) {
      upper_bounds_.push_back(bound);
      if (upper_bounds_.size() < k) return;
      std::ranges::make_heap(upper_bounds_);
    } else {
      // Replaces the maximum in one descent, half the work of a pop and a push.
      double* const heap = upper_bounds_.data();
      size_t parent = 0;
      for (size_t child = 1; child < k; child = 2 * parent + 1) {
        child += heap[std::min(child + 1, k - 1)] > heap[child] ? 1 : 0;
        if (heap[child] <= bound) break;
        heap[parent] = heap[child];
        parent = child;
      }
      heap[parent] = bound;
    }
    threshold_ = std::min(threshold_, upper_bounds_.front());
  }

  void PruneDeferredRows() {
    // Unlike remove_if, this loop has no unpredictable branch.
    DeferredRow* end = deferred_rows_.data();
    for (const DeferredRow row : deferred_rows_) {
      *end = row;
      end += row.lower_bound <= threshold_ ? 1 : 0;
    }
    deferred_rows_.resize(end - deferred_rows_.data());
  }

  Metric metric_;
  std::span<const float> query_;
  TopK* result_;
  double threshold_;
  size_t rescored_row_count_ = 0;
  // The inline capacities make k = 1 free of allocations.
  absl::InlinedVector<double, 1> upper_bounds_;  // Max-heap once it holds k.
  absl::InlinedVector<DeferredRow, kDeferredRowsPerResult + kMinDeferredRows>
      deferred_rows_;
};

ExactSearch::ExactSearch(Metric metric, MatrixView queries,
                         std::span<TopK> results)
    : queries_(queries),
      kernel_(GetScreenKernel(GetInstructionSet())),
      encoder_(metric, queries.dimension),
      screen_queries_(std::min(results.size(), kPassQueries)),
      query_bounds_(screen_queries_.size()),
      survivors_(new ScreenSurvivors[screen_queries_.size()]) {
  SIVF_CHECK(results.size() == queries.GetRowCount());
  query_codes_.resize(screen_queries_.size() * encoder_.GetCodeCount());
  selections_.reserve(results.size());
  for (size_t i = 0; i < results.size(); ++i) {
    selections_.emplace_back(metric, queries.GetRow(i), results[i]);
  }
}

ExactSearch::~ExactSearch() = default;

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
    for (Selection& selection : selections_) {
      selection.DeferRow(*id, rows.GetRow(row).data(), {-kInfinity, kInfinity});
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
    const ScreenTile tile =
        codes.GetTile(block, std::min(kScreenTileBlocks, block_count - block));
    const size_t survivor_count = kernel_.screen_tile(
        tile, {screen_queries_.data(), query_count}, survivors_.get());
    for (const auto& survivors : std::span(survivors_.get(), survivor_count)) {
      ScreenQuery& query = screen_queries_[survivors.query_index];
      const ScreenQueryBounds& bounds = query_bounds_[survivors.query_index];
      Selection& selection = selections_[first_query + survivors.query_index];
      for (uint64_t mask = survivors.row_mask; mask != 0; mask &= mask - 1) {
        const size_t tile_row = std::countr_zero(mask);
        const float score = survivors.scores[tile_row];
        const float radius = tile.GetRadius(tile_row);
        // An earlier row of this tile may have lowered the limit.
        if (query.Discards(score, radius)) continue;
        const size_t row = block * kScreenBlockRows + tile_row;
        const std::optional<RowId> id = resolve_row(row);
        if (!id) continue;
        selection.DeferRow(*id, rows.GetRow(row).data(),
                           bounds.BoundSeparation(score, radius));
        bounds.ApplyThreshold(selection.GetThreshold(), query);
      }
    }
  }
}

size_t ExactSearch::FinishSearch() {
  size_t rescored_row_count = 0;
  for (Selection& selection : selections_) {
    selection.RescoreDeferredRows();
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
  for (size_t first = 0; first < query_count; first += kPassQueries) {
    std::vector<TopK> results(std::min(kPassQueries, query_count - first),
                              TopK(k));
    ExactSearch search(metric_, queries.GetRows(first, results.size()),
                       results);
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
