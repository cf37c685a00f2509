#pragma once

#include <cstddef>

#include "absl/functional/function_ref.h"
#include "kernels/matrix.h"
#include "segment/format/segment_format.h"

namespace sivf {

// A shorter list has neither centroid codes nor calibrated gains.
inline constexpr size_t kMinDividedRowCount = 64;

class RatioMoments {
 public:
  // Ignores a ratio whose `denominator` is not positive.
  void AddRatio(double numerator, double denominator);

  // Returns 0 if there are no ratios.
  double GetMean() const { return count_ == 0 ? 0 : sum_ / count_; }

  // Returns the inverse of a limit that the ratios rarely exceed. The bound has
  // a margin of its own for an independent error with the relative standard
  // deviation `covered_deviation`.
  double ComputeGain(double deviation_count, double covered_deviation) const;

 private:
  double count_ = 0;
  double sum_ = 0;
  double square_sum_ = 0;
};

// Sets the gains and the block floor of `encoding`, by letting some rows of a
// list query for their neighbors in it. `residuals` and `primary_rows` hold the
// rows in the full and the primary space. `estimate_block(query, row)` returns
// the estimate for the block of `row`. The row gain is at least 1, and
// otherwise at most `max_row_gain`. Requires at least 32 rows.
void CalibrateList(MatrixView residuals, MatrixView primary_rows,
                   absl::FunctionRef<double(size_t, size_t)> estimate_block,
                   double max_row_gain, ListEncoding& encoding);

}  // namespace sivf
