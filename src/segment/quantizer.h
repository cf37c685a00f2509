// RaBitQ with two bits per dimension, relative to the centroid of a list.
//
// Each metric is reduced to the inner product of two residuals. Under kL2 a
// residual is the difference from the centroid. Under kDot and kCosine it is
// the component orthogonal to the centroid. A code holds the signs of the
// rotated residual, its scale, and an offset: the part of the distance that is
// known without the signs. Its refinement holds the second bits. See
// journal/codec.md.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "kernels/code_scan.h"
#include "kernels/distance.h"
#include "kernels/rotation.h"
#include "segment/refinement.h"

namespace sivf {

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
  CodeQuery code_query;
  RefinementQuery refinement_query;
  std::vector<SignWordTable> tables;
  std::vector<LevelPlanes> planes;
};

// Encodes rows and prepares queries for one list at a time. Results have equal
// bits on every instruction set. A row or query whose magnitude could overflow
// float32 gets the bound NaN, which discards nothing. Not thread-safe.
class Quantizer {
 public:
  // Selects the list for the following calls.
  void SetCentroid(Metric metric, std::span<const float> centroid);

  // Writes word w of the code of `row` to words[w * stride], and its refinement
  // to the zeroed `refinement`.
  void EncodeRow(std::span<const float> row, uint32_t* words, size_t stride,
                 std::span<uint64_t> refinement);

  // Reuses the memory of `prepared`.
  void PrepareQuery(std::span<const float> query, PreparedQuery& prepared);

 private:
  struct Decomposition {
    double residual_norm = 0;
    double projection = 0;  // The length along `axis_`; 0 under kL2.
  };

  // Also sets `direction_` to the rotated unit residual, or to zero.
  Decomposition DecomposeVector(std::span<const float> vector);

  Metric metric_ = Metric::kL2;
  // The projection from which offsets are measured: the norm of the centroid
  // under kDot, and 1 under kCosine.
  double reference_projection_ = 0;
  float outer_magnitude_ = 0;  // Greater components are quantized to +-3.
  // All have the rotated dimension; `levels_` has whole refinement words.
  std::vector<double> axis_;  // The centroid; a unit vector except under kL2.
  std::vector<double> residual_;
  std::vector<float> direction_;
  std::vector<int8_t> levels_;
};

}  // namespace sivf
