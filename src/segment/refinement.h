// The second stage of a quantized scan: one more bit per dimension, read only
// for the rows that pass the first stage, halves the width of their bounds.
//
// A row's refinement consists of 64-bit words: its extra bits, then its
// RefinementFactors. With the sign bit s and the extra bit m of a component as
// +-1, the component is quantized to 2 * s + m.

#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <span>

#include "kernels/code_scan.h"

namespace sivf {

inline constexpr size_t kBitsPerRefinementWord = 64;

struct RefinementFactors {
  uint32_t sign_factor_word = 0;  // A copy of the one in the row's code.
  uint32_t factor_word = 0;       // Of the 2-bit code.
};

// Element b holds bit b of 64 query levels in two's complement.
using LevelPlanes = std::array<uint64_t, 5>;
static_assert(kMaxQueryLevel < 16);

// A query prepared for one list.
struct RefinementQuery {
  std::span<const LevelPlanes> planes;  // One per word of extra bits.
  float sign_term_weight = 0;
  float sum_weight = 0;
};

// Returns the greater of `first_bound`, which ScanCodes computed for the row
// with `code_query` and `terms`, and the row's refined bound. Returns NaN for
// NaN.
[[gnu::always_inline]] inline float RefineLowerBound(
    const CodeQuery& code_query, const RefinementQuery& query,
    const RunTerms& terms, const uint64_t* refinement, float first_bound) {
  int sum = 0;
#pragma clang loop vectorize(disable) unroll(disable)
  for (const LevelPlanes& planes : query.planes) {
    const uint64_t bits = *refinement++;
    sum += std::popcount(bits & planes[0]) +
           2 * std::popcount(bits & planes[1]) +
           4 * std::popcount(bits & planes[2]) +
           8 * std::popcount(bits & planes[3]) -
           16 * std::popcount(bits & planes[4]);
  }
  const auto factors = std::bit_cast<RefinementFactors>(*refinement);
  const auto compute_base = [&](uint32_t factor_word) {
    const float offset = GetOffsetFactor(factor_word);
    return terms.constant + offset * code_query.offset_weight +
           std::abs(offset) * code_query.offset_magnitude_weight;
  };
  // Recovering the signs' term from the first bound saves reading them again.
  const float scale = GetScaleFactor(factors.factor_word);
  const float sign_term =
      (first_bound - compute_base(factors.sign_factor_word)) *
      (scale / GetScaleFactor(factors.sign_factor_word));
  const float bound =
      compute_base(factors.factor_word) +
      (sign_term * query.sign_term_weight +
       scale * (terms.refined_scale_weight + sum * query.sum_weight));
  return bound > first_bound ? bound : first_bound;
}

}  // namespace sivf
