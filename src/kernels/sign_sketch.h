// Estimates the order of rows by distance from 256 signs per row. Its bits are
// part of a routing rule, so a change requires a new rule.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/resident_buffer.h"

namespace sivf {

inline constexpr size_t kSketchSignCount = 256;
inline constexpr size_t kSketchBlockRows = 64;
// Keeps the sums of a projection within int32.
inline constexpr size_t kMaxSketchDimension = 4096;

// The signs of each row's residual along rotated principal axes. Scores are
// equal on every instruction set. Thread-safe.
class SignSketch {
 public:
  // Requires kL2 or kCosine, at least kSketchSignCount valid `rows`, and a
  // dimension in [kSketchSignCount, kMaxSketchDimension].
  SignSketch(Metric metric, MatrixView rows);

  // Returns the row count, rounded up to whole blocks.
  size_t GetScoreCount() const { return block_count_ * kSketchBlockRows; }

  // Writes GetScoreCount() scores for each valid query. A nearer row tends to
  // have a lower one. Those of rows are finite, and the others infinite.
  void ScoreRows(MatrixView queries, float* scores) const;

 private:
  struct Projected {
    std::array<float, kSketchSignCount> values;
    double scale;  // Of `values`.
    double residual_norm;
  };

  Projected ProjectVector(std::span<const float> vector) const;

  const Metric metric_;
  const std::vector<float> center_;
  std::vector<int8_t> axes_;  // [axis][input component]
  double axis_scale_ = 0;
  double unit_length_ = 1;  // The longest residual of a row.
  const size_t block_count_;
  const ResidentBuffer blocks_;
};

}  // namespace sivf
