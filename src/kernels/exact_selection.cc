#include "kernels/exact_selection.h"

#include <algorithm>
#include <cstdint>
#include <functional>

#include "kernels/matrix.h"
#include "kernels/rank_limit.h"

namespace sivf {
namespace {

// A query defers about this many rows per unit of k, plus the constant. On
// typical data a few times k rows remain after pruning.
constexpr size_t kDeferredRowsPerResult = 12;
constexpr size_t kMinDeferredRows = 64;
// Beyond this, the buffer grows on demand, because k may exceed the row count.
constexpr size_t kMaxReservedRows = 1024;

// Upper bounds above the threshold are erased at this many per unit of k.
constexpr size_t kUpperBoundsPerResult = 4;

// Rescoring prefetches this many rows ahead.
constexpr size_t kPrefetchRows = 6;

// Like std::partition, but without a branch that depends on the elements.
template <typename T, typename Predicate>
size_t PartitionWithoutBranches(std::span<T> elements, Predicate is_first) {
  size_t count = 0;
  for (T& slot : elements) {
    const T element = slot;
    slot = elements[count];
    elements[count] = element;
    count += is_first(element) ? 1 : 0;
  }
  return count;
}

}  // namespace

void ExactSelection::StartQuery(Metric metric, std::span<const float> query,
                                TopK& result) {
  metric_ = metric;
  query_ = query;
  result_ = &result;
  threshold_ = ConvertToSeparation(metric, result.GetThreshold());
  update_count_ = GetK();
  max_row_count_ = kDeferredRowsPerResult * GetK() + kMinDeferredRows;
  rescored_row_count_ = upper_bound_count_ = 0;
  rows_.clear();
  rows_.reserve(std::min(max_row_count_, kMaxReservedRows) + kScreenTileRows);
}

void ExactSelection::DeferUnencodedRow(RowId id,
                                       std::span<const float> vector) {
  const double separation =
      ConvertToSeparation(metric_, ComputeDistance(metric_, query_, vector));
  ReserveRows(1);
  DeferRow(id, vector.data(), {separation, separation});
}

void ExactSelection::SeedThreshold(std::span<const double> upper_bounds) {
  if (upper_bounds.size() < GetK()) return;
  threshold_ = std::min(threshold_, FindRankLimit(upper_bounds, GetK()));
}

void ExactSelection::UpdateThreshold() {
  ApplyUpperBounds();
  if (rows_.size() < max_row_count_) return;
  PruneRows();
  if (rows_.size() > max_row_count_ / 2) RescoreRows();
}

void ExactSelection::RescoreRows() {
  ApplyUpperBounds();
  PruneRows();
  std::span<DeferredRow> rows = rows_;
  if (rows.size() > GetK()) {
    // The distances of the k most promising rows give a threshold without the
    // slack of upper bounds, which discards about half of the others.
    lower_bounds_.resize(rows.size());
    std::ranges::transform(
        rows, lower_bounds_.begin(),
        [](const DeferredRow& row) { return row.bounds.lower; });
    const size_t count =
        PartitionRows(rows, FindRankLimit(lower_bounds_, GetK()));
    OfferRows(rows.first(count));
    rows = rows.subspan(count);
    rows = rows.first(PartitionRows(rows, threshold_));
  }
  OfferRows(rows);
  rows_.clear();
}

void ExactSelection::TakeNearestRows(RowOrder order,
                                     std::vector<uint32_t>& ids) {
  // Rows that were rescored already no longer have bounds to compare with.
  if (order == RowOrder::kApproximate && rescored_row_count_ == 0) {
    const size_t missing_count = GetK() - TakeCertainRows(ids);
    if (missing_count == 0) return;
    *result_ = TopK(missing_count);
    upper_bound_count_ = 0;
  }
  RescoreRows();
  for (const Candidate& candidate : std::move(*result_).TakeSorted()) {
    ids.push_back(static_cast<uint32_t>(candidate.id));
  }
}

// A row is among the nearest k if at most k lower bounds, including its own, do
// not exceed its upper bound.
size_t ExactSelection::TakeCertainRows(std::vector<uint32_t>& ids) {
  ApplyUpperBounds();
  PruneRows();
  std::vector<Candidate> ranking(rows_.size());
  for (size_t i = 0; i < rows_.size(); ++i) {
    ranking[i] = {.key = rows_[i].bounds.lower, .id = i};
  }
  SortByKey(ranking);
  const auto is_certain = [&, k = GetK()](const DeferredRow& row) {
    return ranking.size() == k || row.bounds.upper < ranking[k].key;
  };
  for (const Candidate& entry : ranking) {
    const DeferredRow& row = rows_[entry.id];
    if (is_certain(row)) ids.push_back(static_cast<uint32_t>(row.id));
  }
  const size_t uncertain_count =
      PartitionWithoutBranches(std::span(rows_), std::not_fn(is_certain));
  rows_.resize(uncertain_count);
  return ranking.size() - uncertain_count;
}

void ExactSelection::ApplyUpperBounds() {
  const size_t k = GetK();
  if (upper_bound_count_ < k) return;
  const std::span bounds(upper_bounds_.data(), upper_bound_count_);
  threshold_ = std::min(threshold_, FindRankLimit(bounds, k));
  if (upper_bound_count_ > kUpperBoundsPerResult * k) {
    // Bounds equal to the threshold cannot lower it.
    upper_bound_count_ = PartitionWithoutBranches(
        bounds, [this](double bound) { return bound < threshold_; });
  }
  update_count_ = upper_bound_count_ + (k + 1) / 2;
}

void ExactSelection::PruneRows() {
  // Most rows fail the test, so this is faster than PartitionRows.
  std::erase_if(rows_, [threshold = threshold_](const DeferredRow& row) {
    return row.bounds.lower > threshold;
  });
}

size_t ExactSelection::PartitionRows(std::span<DeferredRow> rows,
                                     double limit) {
  return PartitionWithoutBranches(rows, [limit](const DeferredRow& row) {
    return row.bounds.lower <= limit;
  });
}

void ExactSelection::OfferRows(std::span<const DeferredRow> rows) {
  for (const DeferredRow& row :
       rows.first(std::min(kPrefetchRows, rows.size()))) {
    PrefetchVector({row.vector, query_.size()});
  }
  for (size_t i = 0; i < rows.size(); ++i) {
    const double distance = ComputeDistanceAndPrefetch(
        metric_, query_, {rows[i].vector, query_.size()},
        rows[std::min(i + kPrefetchRows, rows.size() - 1)].vector);
    result_->Offer({distance, distance, rows[i].id});
  }
  rescored_row_count_ += rows.size();
  threshold_ = std::min(threshold_,
                        ConvertToSeparation(metric_, result_->GetThreshold()));
}

}  // namespace sivf
