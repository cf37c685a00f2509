// Inputs and reference results for tests of exact search.

#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <random>
#include <vector>

#include "absl/functional/function_ref.h"
#include "kernels/distance.h"
#include "kernels/instruction_set.h"
#include "kernels/top_k.h"

namespace sivf {

inline constexpr std::array kAllMetrics = {Metric::kL2, Metric::kCosine,
                                           Metric::kDot};

// Calls `body` with each supported set selected. The best one stays selected.
inline void RunOnEachInstructionSet(absl::FunctionRef<void()> body) {
  for (const InstructionSet set : GetSupportedInstructionSets()) {
    SetInstructionSet(set);
    body();
  }
}

enum class Distribution : uint8_t {
  kNormal,
  kLargeOffset,    // Unit spread around 10,000.
  kNearTies,       // Components differ by a few units in the last place.
  kDuplicates,     // Components are 1 or 2.
  kVaryingNorms,   // Each row has its own exponent, from the whole range.
  kVaryingScales,  // Each component has its own exponent.
  kHuge,           // Components are near +-3e38.
  kDenormal,
  kCount,
};

// Returns `row_count` rows that are valid under every metric.
inline std::vector<float> GenerateTestRows(Distribution distribution,
                                           size_t row_count, size_t dimension,
                                           uint64_t seed) {
  std::mt19937_64 random(seed);
  std::normal_distribution<float> normal;
  std::uniform_int_distribution<int> exponents(-149, 124);
  int row_exponent = 0;
  const auto draw_component = [&]() -> float {
    const auto bit = static_cast<float>(random() % 2);
    switch (distribution) {
      case Distribution::kLargeOffset:
        return 10000 + normal(random);
      case Distribution::kNearTies:
        return 1 + static_cast<float>(random() % 4) * 0x1p-23F;
      case Distribution::kDuplicates:
        return 1 + bit;
      case Distribution::kVaryingNorms:
        return std::ldexp(normal(random), row_exponent);
      case Distribution::kVaryingScales:
        return std::ldexp(normal(random), exponents(random));
      case Distribution::kHuge:
        return std::copysign(3e38F + bit * 4e37F, normal(random));
      case Distribution::kDenormal:
        return std::ldexp(normal(random), -146);
      default:
        return normal(random);
    }
  };
  std::vector<float> values(row_count * dimension);
  for (size_t i = 0; i < values.size(); ++i) {
    const bool is_first = i % dimension == 0;
    if (is_first) row_exponent = exponents(random);
    values[i] = draw_component();
    if (is_first && values[i] == 0) values[i] = 0x1p-149F;
  }
  return values;
}

// Returns rows of `distribution` in 6 dimensions, each repeated and scaled to
// fill `dimension`. A ProjectionFilter discards most of such rows.
inline std::vector<float> GenerateLowRankRows(Distribution distribution,
                                              size_t row_count,
                                              size_t dimension, uint64_t seed) {
  constexpr size_t kRank = 6;
  const std::vector<float> latent =
      GenerateTestRows(distribution, row_count, kRank, seed);
  std::vector<float> values(row_count * dimension);
  for (size_t i = 0; i < values.size(); ++i) {
    const size_t component = i % dimension;
    values[i] = latent[i / dimension * kRank + component % kRank] /
                static_cast<float>(1 + component % 5);
  }
  return values;
}

// Returns normal rows with nine tenths of their variance in the first quarter
// of their components.
inline std::vector<float> GenerateQuarterRankRows(size_t row_count,
                                                  size_t dimension,
                                                  uint64_t seed) {
  std::vector<float> values =
      GenerateTestRows(Distribution::kNormal, row_count, dimension, seed);
  for (size_t i = 0; i < values.size(); ++i) {
    if (i % dimension >= dimension / 4) values[i] /= 5;
  }
  return values;
}

// Returns the first `k` of `rows` by (canonical distance, ID).
inline std::vector<Candidate> SearchByBruteForce(Metric metric,
                                                 std::span<const float> query,
                                                 const RowBatch& rows,
                                                 size_t k) {
  std::vector<Candidate> candidates;
  for (size_t i = 0; i < rows.ids.size(); ++i) {
    const double distance =
        ComputeDistance(metric, query, rows.GetVectors().GetRow(i));
    candidates.push_back({distance, distance, rows.ids[i]});
  }
  std::ranges::sort(candidates, HasLowerKey);
  candidates.resize(std::min(k, candidates.size()));
  return candidates;
}

// Makes results of `k` indexes each comparable as sets.
inline std::vector<uint32_t> SortEachResult(std::vector<uint32_t> indexes,
                                            size_t k) {
  for (size_t first = 0; first < indexes.size(); first += k) {
    std::ranges::sort(std::span(indexes).subspan(first, k));
  }
  return indexes;
}

}  // namespace sivf
