// How wide the estimated lower bounds are at ScanMargins of 1. The encoder
// stores the widths in the factors. journal/codec.md has the measurements.

#pragma once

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

struct ListBound {
  float bias;
  float radius;
};

// Measures how far the errors of codes reach along the directions of queries,
// for which other rows of the list stand in.
class ErrorSpread {
 public:
  // `ratio` is twice an error's product with a direction, over the factor by
  // which the scan multiplies the width.
  void AddSample(float ratio);

  // A row's first bound is its estimate - this * scale * sqrt(parent's score).
  float GetRowWidth(const Codec& codec) const;

  // Its second bound is its estimate - this * error norm * sqrt(parent's
  // score).
  float GetRefinementWidth(const Codec& codec) const;

 private:
  float GetDeviation(float prior) const;

  float sum_ = 0;
  float count_ = 0;
};

// `spread` is the root mean square cosine between unrelated residuals.
ListBound ComputeLocalBound(std::span<const RowShape> rows, float spread);
ListBound ComputeFineBound(std::span<const RowShape> rows, float spread);

// Returns the factor on the radii of lists. The nearest few rows are more
// aligned with the query than later ones.
float GetListWidthFactor(size_t k);

}  // namespace sivf
