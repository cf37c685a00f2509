#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/screen_codes.h"
#include "kernels/top_k.h"

namespace sivf {

// The order of a query's nearest rows. Both yield the same set.
enum class RowOrder : uint8_t {
  kExact,  // By (canonical distance, ID).
  // Within the screen's error, which depends on the instruction set. Only rows
  // near the k-th distance then need their canonical distance.
  kApproximate,
};

// Selects the nearest rows of one query from rows with known bounds. The k-th
// lowest upper bound is a threshold that costs no distance computation, so
// rescoring is deferred until it has converged. Work is batched and mostly free
// of branches: with a heap, mispredictions cost more than the screen itself.
// Not thread-safe.
class ExactSelection {
 public:
  // Begins a selection into `result`, reusing the memory of the previous one.
  void StartQuery(Metric metric, std::span<const float> query, TopK& result);

  // No row with a greater separation is in the result.
  double GetThreshold() const { return threshold_; }
  size_t GetK() const { return result_->GetK(); }
  size_t GetRescoredRowCount() const { return rescored_row_count_; }

  // Must precede each sequence of at most `row_count` calls of DeferRow.
  void ReserveRows(size_t row_count) {
    if (upper_bounds_.size() < upper_bound_count_ + row_count) {
      upper_bounds_.resize(2 * (upper_bound_count_ + row_count));
    }
  }

  // `vector` must stay valid until RescoreRows.
  void DeferRow(RowId id, const float* vector, SeparationBounds bounds) {
    rows_.push_back({bounds, vector, id});
    upper_bounds_[upper_bound_count_] = bounds.upper;
    upper_bound_count_ += bounds.upper < threshold_ ? 1 : 0;
  }

  // Defers a row with its exact separation as both bounds.
  void DeferUnencodedRow(RowId id, std::span<const float> vector);

  // Returns whether enough rows have accumulated to pay for UpdateThreshold.
  bool IsUpdateDue() const {
    return upper_bound_count_ >= update_count_ || IsFull();
  }

  // Returns whether UpdateThreshold is needed to bound the memory.
  bool IsFull() const { return rows_.size() >= max_row_count_; }

  // Lowers the threshold to the k-th lowest of `upper_bounds`, which belong to
  // distinct rows that are not deferred yet.
  void SeedThreshold(std::span<const double> upper_bounds);

  // Lowers the threshold, and keeps the number of deferred rows bounded.
  void UpdateThreshold();

  // Offers to the result every deferred row that can be in it.
  void RescoreRows();

  // Consumes the result, and appends the IDs of the nearest k rows. Requires
  // that it started empty and without a threshold, and at least k rows.
  void TakeNearestRows(RowOrder order, std::vector<uint32_t>& ids);

 private:
  struct DeferredRow {
    SeparationBounds bounds;
    const float* vector;
    RowId id;
  };

  // Removes the rows whose bounds prove that they are in the result, appends
  // their IDs by ascending lower bound, and returns their count.
  size_t TakeCertainRows(std::vector<uint32_t>& ids);
  void ApplyUpperBounds();
  void PruneRows();
  // Moves the rows with a lower bound of at most `limit` to the front and
  // returns their count.
  static size_t PartitionRows(std::span<DeferredRow> rows, double limit);
  void OfferRows(std::span<const DeferredRow> rows);

  Metric metric_ = Metric::kL2;
  std::span<const float> query_;
  TopK* result_ = nullptr;
  double threshold_ = 0;
  size_t update_count_ = 0;
  size_t max_row_count_ = 0;
  size_t rescored_row_count_ = 0;
  std::vector<DeferredRow> rows_;
  std::vector<double> upper_bounds_;  // Of distinct rows; a prefix is in use.
  size_t upper_bound_count_ = 0;
  std::vector<double> lower_bounds_;  // Scratch of RescoreRows.
};

}  // namespace sivf
