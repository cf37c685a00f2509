// How wide the estimated lower bounds are at ScanMargins of 1. The encoder
// stores the widths in the factors. journal/list-codec.md has the measurements.

#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <span>

#include "codec/codec.h"

namespace sivf {

// A row relative to its parent.
struct RowShape {
  float energy = 0;  // The squared length of its residual on the axes.
  // Subtracted from its scores: its norm bonus and its energy outside the axes.
  float credit = 0;
  // The rest of its squared length, give or take the rounding of the axes.
  float outside_energy = 0;
  // The squared distance from the nearest row with the same parent.
  float neighbor_distance = std::numeric_limits<float>::max();
};

// A list's bound is its score + bias - margin * radius * sqrt(score). That
// assumes a limited cosine between the residuals of a query and a row, which a
// near copy of the row exceeds. So the bound also falls by kReachSlope times
// what the score lacks to `reach`, and admits every query as near as a row.
struct ListBound {
  float bias;
  float radius;
  float reach;
};
inline constexpr float kReachFactor = 1.15F;  // Over the greatest row energy.
inline constexpr float kReachSlope = 20;

// Measures how far the errors of codes reach along the directions of queries.
class ErrorSpread {
 public:
  // Another row of the list stands in for a query, and under kDot also the zero
  // vector. The direction with the larger errors counts.
  static constexpr size_t kDirectionCount = 2;

  // `ratio` is twice an error's product with a direction, over the factor by
  // which the scan multiplies the width.
  void AddSample(size_t direction_index, float ratio);

  // A row's first bound is its estimate - this * scale * sqrt(parent's score).
  float GetRowWidth(const Codec& codec) const;

  // Its second bound is its estimate - this * error norm * sqrt(parent's
  // score).
  float GetRefinementWidth(const Codec& codec) const;

 private:
  struct Moments {
    float square_sum = 0;
    float fourth_power_sum = 0;
    float count = 0;
  };

  float GetDeviation(float prior) const;

  std::array<Moments, kDirectionCount> moments_;
};

// `spread` is the root mean square cosine between unrelated residuals.
ListBound ComputeLocalBound(std::span<const RowShape> rows, float spread);
ListBound ComputeFineBound(std::span<const RowShape> rows, float spread);

// Returns the factor on the radii of lists. The nearest few rows are more
// aligned with the query than later ones.
float GetListWidthFactor(size_t k);

}  // namespace sivf
