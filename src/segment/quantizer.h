// RaBitQ with two bits per dimension, relative to the centroid of a list.
//
// Each metric is reduced to the inner product of two residuals. Under kL2 a
// residual is the difference from the centroid. Under kDot and kCosine it is
// the component orthogonal to the centroid. A code holds the signs of the
// rotated residual, its scale, and an offset: the part of the distance that is
// known without the signs. Its refinement holds the second bits. See
// journal/codec.md.
//
// A divided list is Euclidean under kCosine too, as that distance is half the
// squared distance between unit vectors. Its codes describe the difference
// between a row's residual and the centroid of its sub-list.

#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/code_scan.h"
#include "kernels/distance.h"
#include "kernels/rotation.h"
#include "segment/sub_list_table.h"

namespace sivf {

inline constexpr size_t kBitsPerRefinementWord = 64;

// The last word of a refinement. See segment/refiner.h.
struct RefinementFactors {
  uint32_t sign_factor_word = 0;  // A copy of the one in the row's code.
  uint32_t factor_word = 0;       // Of the 2-bit code.
};

// Products of two magnitudes below this limit are far from float32 overflow.
inline constexpr double kMaxMagnitude = 1e16;

constexpr size_t GetSignWordCount(size_t dimension) {
  return GetRotatedDimension(dimension) / kBitsPerSignWord;
}

// Returns the number of words in a code: the sign words and the factor word.
constexpr size_t GetCodeWordCount(size_t dimension) {
  return GetSignWordCount(dimension) + 1;
}

// Returns the number of words in a refinement, including that of its factors.
constexpr size_t GetRefinementWordCount(size_t dimension) {
  return (GetSignWordCount(dimension) + 1) / 2 + 1;
}

// A query prepared for one list. The spans refer to the vectors.
struct PreparedQuery {
  // Takes values from SubListTable::SelectSubLists.
  RunTerms MakeSubListTerms(float squared_distance, float bound) const {
    const float spread =
        std::sqrt(std::max(0.0F, squared_distance) + rounding_variance);
    return {squared_distance, level_weights[0] + spread * spread_weights[0],
            level_weights[1] + spread * spread_weights[1], bound};
  }

  CodeQuery code_query;
  CodeQuery refinement_query;  // For the extra bits.
  // Of the signs' term of the first bound in the refined bound.
  float sign_term_weight = 0;
  RunTerms undivided_terms = {};
  CentroidQuery centroid_query;  // Set only on request.
  // The scale weights of the two stages are linear in the spread: the distance
  // from the origin of the codes, widened for the rounding of the query.
  std::array<float, 2> level_weights = {};
  std::array<float, 2> spread_weights = {};
  float rounding_variance = 0;

  std::vector<SignWordTable> tables;
  std::vector<int8_t> centroid_levels;
};

// Where the code and the zeroed refinement of one row are written.
struct CodeOutput {
  uint32_t* words = nullptr;  // Word w is at words[w * stride].
  size_t stride = 0;
  std::span<uint64_t> refinement;
};

// A row of a divided list, with the values that it would have as a query.
struct RowResidual {
  // All have the rotated dimension.
  std::span<float> values;
  std::span<int8_t> levels;
  std::span<int8_t> centroid_levels;
  float step = 0;  // The value of level 1 in `levels`.
  CentroidQuery centroid_query;
};

// Encodes rows and prepares queries for one list at a time. Results have equal
// bits on every instruction set. A row or query whose magnitude could overflow
// float32 gets the bound NaN, which discards nothing. Not thread-safe.
class Quantizer {
 public:
  // Selects the list for the following calls, which `centroid` must outlive.
  // Requires !`is_divided` under kDot. Under kL2 it makes no difference.
  void SetCentroid(Metric metric, std::span<const float> centroid,
                   bool is_divided);

  // Encodes a row of an undivided list.
  void EncodeRow(std::span<const float> row, const CodeOutput& output);

  // Returns the norm of the residual. Unless that exceeds kMaxMagnitude, fills
  // the spans of `residual` and sets its other members.
  double ComputeResidual(std::span<const float> row, RowResidual& residual);

  // Encodes a row of a divided list. `squared_distance` is what the list's
  // table computes for `row` and its sub-list. Returns the row's distance from
  // `sub_list_centroid`.
  float EncodeSubListRow(const RowResidual& row,
                         std::span<const float> sub_list_centroid,
                         float squared_distance, const CodeOutput& output);

  // Reuses the memory of `prepared`.
  void PrepareQuery(std::span<const float> query, bool needs_centroid_query,
                    PreparedQuery& prepared);

 private:
  struct Decomposition {
    double residual_norm = 0;
    double projection = 0;  // The length along `axis_`; 0 if Euclidean.
  };

  // Also sets `direction_` to the rotated unit residual, or to zero.
  Decomposition DecomposeVector(std::span<const float> vector);

  // These two use `direction_`.
  void WriteCodeBits(const CodeOutput& output) const;
  CentroidQuery RoundForCentroids(double norm, std::span<int8_t> levels) const;

  // Returns the part of a bound that is known from the query alone, lowered to
  // cover rounding.
  float ComputeConstant(const Decomposition& query) const;

  Metric metric_ = Metric::kL2;
  std::span<const float> centroid_;
  bool is_euclidean_ = true;
  // The projection from which offsets are measured: the norm of the centroid
  // under kDot, and 1 under kCosine.
  double reference_projection_ = 0;
  float outer_magnitude_ = 0;  // Greater components are quantized to +-3.
  // All have the rotated dimension.
  std::vector<double> axis_;  // The unit centroid; unused under kL2.
  std::vector<double> residual_;
  std::vector<float> direction_;
  std::vector<int8_t> levels_;
};

}  // namespace sivf
