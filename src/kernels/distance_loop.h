// The loop of the canonical distance, for bodies of RunVectorized that do other
// work in the same pass over a row.

#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstring>

#include "kernels/distance.h"

namespace sivf {

// The summation order: term i is added to lane i % 16 in ascending order of i,
// then the upper half of the lanes is added to the lower until one remains.
// Sixteen lanes are two AVX-512 registers, which hides the latency of addition.
constexpr size_t kDistanceLaneCount = 16;
using ComponentLanes =
    float __attribute__((ext_vector_type(kDistanceLaneCount)));
using TermLanes = double __attribute__((ext_vector_type(kDistanceLaneCount)));

// Float64 holds all these sums without overflow or underflow: a nonzero term
// lies between 2^-298 and 2^258.
template <Metric kMetric>
struct LaneSums {
  [[gnu::always_inline]] void AddTerms(const ComponentLanes& query_floats,
                                       const ComponentLanes& row_floats) {
    const auto query = __builtin_convertvector(query_floats, TermLanes);
    const auto row = __builtin_convertvector(row_floats, TermLanes);
    if constexpr (kMetric == Metric::kL2) {
      products += (query - row) * (query - row);
    } else {
      products += query * row;
    }
    if constexpr (kMetric == Metric::kCosine) {
      query_squares += query * query;
      row_squares += row * row;
    }
  }

  TermLanes products = 0;
  TermLanes query_squares = 0;
  TermLanes row_squares = 0;
};

[[gnu::always_inline]] inline double SumLanes(const TermLanes& lanes) {
  const auto eight = lanes.lo + lanes.hi;
  const auto four = eight.lo + eight.hi;
  const auto two = four.lo + four.hi;
  return two.lo + two.hi;
}

// Returns what ComputeDistance does. Calls `visit_group(offset)` for each
// complete group of kDistanceLaneCount components.
template <Metric kMetric, typename Visit>
[[gnu::always_inline]] inline double RunDistanceLoop(const float* query,
                                                     const float* row,
                                                     size_t dimension,
                                                     const Visit& visit_group) {
  LaneSums<kMetric> sums;
  ComponentLanes query_lanes;
  ComponentLanes row_lanes;
  size_t offset = 0;
  for (; offset + kDistanceLaneCount <= dimension;
       offset += kDistanceLaneCount) {
    visit_group(offset);
    std::memcpy(&query_lanes, query + offset, sizeof(ComponentLanes));
    std::memcpy(&row_lanes, row + offset, sizeof(ComponentLanes));
    sums.AddTerms(query_lanes, row_lanes);
  }
  if (offset < dimension) {
#pragma clang loop unroll(full)
    for (size_t lane = 0; lane < kDistanceLaneCount; ++lane) {
      const bool is_present = offset + lane < dimension;
      query_lanes[lane] = is_present ? query[offset + lane] : 0;
      row_lanes[lane] = is_present ? row[offset + lane] : 0;
    }
    sums.AddTerms(query_lanes, row_lanes);
  }

  const double sum = SumLanes(sums.products);
  if constexpr (kMetric == Metric::kL2) return sum;
  if constexpr (kMetric == Metric::kDot) return 0.0 - sum;  // Never -0.0.
  // sqrt(x * x) is exactly x, so a vector has distance 0 from itself.
  const double norm_product =
      std::sqrt(SumLanes(sums.query_squares) * SumLanes(sums.row_squares));
  return std::clamp(1 - sum / norm_product, 0.0, 2.0);
}

}  // namespace sivf
