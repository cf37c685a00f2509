#include "kernels/exact_selection.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>

#include "kernels/instruction_set.h"
#include "kernels/matrix.h"

namespace sivf {
namespace {

// A query defers about this many rows per unit of k, plus the constant. On
// typical data a few times k rows remain after pruning.
constexpr size_t kDeferredRowsPerResult = 12;
constexpr size_t kMinDeferredRows = 64;
// Beyond this, the buffer grows on demand, because k may exceed the row count.
constexpr size_t kMaxReservedRows = 1024;

// A threshold may admit k + k / this rows.
constexpr size_t kRankToleranceDivisor = 16;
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

// Converts between the bits of a double and an integer with the same order.
// Bisection on such integers takes at most 64 steps, whatever the values are.
[[gnu::always_inline]] inline int64_t FlipNegative(int64_t bits) {
  return bits < 0 ? bits ^ INT64_MAX : bits;
}

// Returns a limit that at least `k` of the `values` do not exceed, and usually
// few more. Bisection on the value vectorizes, unlike quickselect.
double FindRankLimit(std::span<const double> values, size_t k) {
  if (k == 1) return std::ranges::min(values);
  return RunVectorized([=] {
    int64_t low = INT64_MAX;
    int64_t high = INT64_MIN;
    for (const double value : values) {
      low = std::min(low, FlipNegative(std::bit_cast<int64_t>(value)));
      high = std::max(high, FlipNegative(std::bit_cast<int64_t>(value)));
    }
    while (low < high) {
      const int64_t middle = std::midpoint(low, high);
      const auto limit = std::bit_cast<double>(FlipNegative(middle));
      size_t count = 0;
      for (const double value : values) count += value <= limit ? 1 : 0;
      if (count >= k && count <= k + k / kRankToleranceDivisor) return limit;
      low = count < k ? middle + 1 : low;
      high = count < k ? high : middle;
    }
    return std::bit_cast<double>(FlipNegative(high));
  });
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
    std::ranges::transform(rows, lower_bounds_.begin(),
                           &DeferredRow::lower_bound);
    const size_t count =
        PartitionRows(rows, FindRankLimit(lower_bounds_, GetK()));
    OfferRows(rows.first(count));
    rows = rows.subspan(count);
    rows = rows.first(PartitionRows(rows, threshold_));
  }
  OfferRows(rows);
  rows_.clear();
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
    return row.lower_bound > threshold;
  });
}

size_t ExactSelection::PartitionRows(std::span<DeferredRow> rows,
                                     double limit) {
  return PartitionWithoutBranches(rows, [limit](const DeferredRow& row) {
    return row.lower_bound <= limit;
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
