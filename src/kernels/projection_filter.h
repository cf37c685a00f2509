// A lower bound of each row's separation, from a quarter of the dimensions.
// docs/exact-search.md proves the bound.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"
#include "kernels/projection.h"
#include "kernels/resident_buffer.h"
#include "kernels/row_screen.h"
#include "kernels/screen_codes.h"
#include "kernels/screen_tile.h"

namespace sivf {

// The projections of fixed rows in int8 with one scale, and their screen codes
// in row-major order. Covers the complete blocks. Thread-safe.
class ProjectionFilter {
 public:
  // Returns null if a filter cannot repay its cost: under kDot, for few rows,
  // for a low dimension, or if the projection loses too much variance. Requires
  // that `codes` has encoded `rows`.
  static std::unique_ptr<const ProjectionFilter> Create(
      Metric metric, MatrixView rows, const ScreenRowCodes& codes);

  // Returns the number of levels per query: one per row, then padding of
  // kMaxFilterLevel up to a multiple of kScreenTileRows.
  size_t GetLevelCount() const { return half_norms_.size() * kScreenBlockRows; }

  // Writes GetLevelCount() `levels` and one element of `errors` per query.
  void ComputeLevels(const ScreenKernel& kernel, MatrixView queries,
                     uint8_t* levels, double* errors) const;

  // Returns a limit such that, for the query with this `error`, the separation
  // of a row with a greater level exceeds `threshold`.
  uint8_t GetLevelLimit(double error, double threshold) const;

  const RowScreen& GetRowScreen() const { return row_screen_; }

 private:
  struct QuantizedProjection {
    double error = 0;  // In code units.
    int32_t squared_norm = 0;
  };

  ProjectionFilter(Projection projection, MatrixView rows,
                   const ScreenRowCodes& screen_codes);

  // Writes the codes of a projection in steps of `step` code units.
  QuantizedProjection QuantizeProjection(std::span<const float> values,
                                         int step, int8_t* codes) const;

  const Projection projection_;
  float inverse_scale_ = 1;  // Code units per unit of distance.
  double row_error_ = 0;     // The maximum over the rows, in code units.
  std::optional<ResidentBuffer> group_buffer_;
  std::span<ScreenCodeGroup> groups_;
  std::vector<FilterNorms> half_norms_;

  const RowScreen row_screen_;
};

}  // namespace sivf
