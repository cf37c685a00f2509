#include "segment/quantizer.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numbers>
#include <type_traits>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// Describes a code for Gaussian components. For unit residuals with inner
// product u, the inner product of the query and the row's code is u times that
// of the row and its code, plus an error.
struct Stage {
  double mean_product;     // Of a row and its code, over sqrt(dimension).
  double error_deviation;  // Multiplied by sqrt(1 - u^2).
  double deviation_count;  // The width of the bound. See journal/codec.md.
};
constexpr Stage kSignStage = {0.7979, 0.6028, 2.5};
constexpr Stage kRefinementStage = {1.770, 0.650, 2.6};
// The step of the best uniform 2-bit quantizer, in standard deviations.
constexpr float kOuterDeviationCount = 0.9957F;

// The tangent of sqrt(1 - u^2) at u = 0.45, which is typical of a neighbor,
// lies above the function and keeps the bound linear.
constexpr double kTangentIntercept = 1.12;
constexpr double kTangentSlope = 0.504;

// Each bound is lowered to cover rounding: of the offset to bfloat16, of sums
// in float32 and in float64, and of values that underflow.
constexpr double kOffsetError = 0x1.02p-8;
constexpr double kFloat32Error = 0x1p-20;
constexpr double kFloat64Error = 1e-11;
constexpr double kUnderflowError = 1e-36;

// Covers the float32 errors of a row's bound against itself, relative to the
// squared norms of its residual and its sub-list's centroid.
constexpr double kSelfBoundError = 1e-5;
// The rounding of a query by one step changes its product with a 2-bit code as
// much as this squared distance per dimension: 3.6 / 12 / (0.65 * 1.12)^2.
constexpr double kRoundingVariance = 0.57;

constexpr float kNoBound = std::numeric_limits<float>::quiet_NaN();

// A reduction keeps this many partial sums, which fixes its summation order.
constexpr size_t kLaneCount = 16;
using Doubles [[gnu::vector_size(128)]] = double;
using UnalignedDoubles [[gnu::aligned(8), gnu::may_alias]] = Doubles;
using Floats [[gnu::vector_size(64)]] = float;
using UnalignedFloats [[gnu::aligned(4), gnu::may_alias]] = Floats;
using Integers [[gnu::vector_size(64)]] = int32_t;
using Levels [[gnu::vector_size(16), gnu::aligned(1), gnu::may_alias]] = int8_t;

template <typename Vector>
[[gnu::always_inline]] inline auto SumLanes(const Vector& lanes) {
  const auto eight =
      __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3, 4, 5, 6, 7) +
      __builtin_shufflevector(lanes, lanes, 8, 9, 10, 11, 12, 13, 14, 15);
  const auto four = __builtin_shufflevector(eight, eight, 0, 1, 2, 3) +
                    __builtin_shufflevector(eight, eight, 4, 5, 6, 7);
  return (four[0] + four[2]) + (four[1] + four[3]);
}

[[gnu::always_inline]] inline double ComputeInnerProduct(
    std::span<const double> left, std::span<const double> right) {
  Doubles sums = {};
  for (size_t i = 0; i < left.size(); i += kLaneCount) {
    sums += *reinterpret_cast<const UnalignedDoubles*>(&left[i]) *
            *reinterpret_cast<const UnalignedDoubles*>(&right[i]);
  }
  return SumLanes(sums);
}

// Copies `input` and fills the rest of `output` with zeros.
[[gnu::always_inline]] inline void WidenVector(std::span<const float> input,
                                               std::span<double> output) {
  std::fill(std::ranges::copy(input, output.begin()).out, output.end(), 0.0);
}

// Scales `vector` to unit length unless it is zero. Returns its former length.
[[gnu::always_inline]] inline double NormalizeVector(std::span<double> vector) {
  const double norm = std::sqrt(ComputeInnerProduct(vector, vector));
  const double scale = norm > 0 ? 1 / norm : 0;
  for (double& component : vector) component *= scale;
  return norm;
}

// Fills the rest of `output` with zeros.
[[gnu::always_inline]] inline void SubtractVectors(std::span<const float> left,
                                                   std::span<const float> right,
                                                   std::span<double> output) {
  for (size_t i = 0; i < left.size(); ++i) {
    output[i] = static_cast<double>(left[i]) - right[i];
  }
  std::ranges::fill(output.subspan(left.size()), 0.0);
}

// Like NormalizeVector, but writes to `direction`.
[[gnu::always_inline]] inline double ComputeDirection(
    std::span<const double> vector, std::span<float> direction) {
  const double norm = std::sqrt(ComputeInnerProduct(vector, vector));
  const double scale = norm > 0 ? 1 / norm : 0;
  for (size_t i = 0; i < vector.size(); ++i) direction[i] = vector[i] * scale;
  return norm;
}

// The inner products of a vector with the two codes of a direction.
struct CodeProducts {
  float sign = 0;
  float refined = 0;
};

// Accumulates CodeProducts from components that are multiplied by their signs.
struct CodeProductLanes {
  [[gnu::always_inline]] void Add(const Floats& values,
                                  const Floats& magnitudes,
                                  float outer_magnitude) {
    all += values;
    outer += magnitudes > outer_magnitude ? values : Floats{};
  }

  [[gnu::always_inline]] CodeProducts Sum() const {
    const float sum = SumLanes(all);
    return {sum, sum + 2 * SumLanes(outer)};
  }

  Floats all = {};
  Floats outer = {};
};

[[gnu::always_inline]] inline const UnalignedFloats& GetLanes(
    std::span<const float> vector, size_t index) {
  return *reinterpret_cast<const UnalignedFloats*>(&vector[index]);
}

// Multiplies `vector` by the codes of `direction`.
template <typename T>
CodeProducts MultiplyByCodes(std::span<const T> vector,
                             std::span<const float> direction,
                             float outer_magnitude) {
  return RunVectorized([=] {
    CodeProductLanes products;
    for (size_t i = 0; i < direction.size(); i += kLaneCount) {
      Floats values;
      if constexpr (std::is_same_v<T, float>) {
        values = GetLanes(vector, i);
      } else {
        values = __builtin_convertvector(
            *reinterpret_cast<const Levels*>(&vector[i]), Floats);
      }
      const Floats components = GetLanes(direction, i);
      const Integers is_negative = __builtin_bit_cast(Integers, components) < 0;
      products.Add(is_negative ? -values : values,
                   __builtin_elementwise_abs(components), outer_magnitude);
    }
    return products.Sum();
  });
}

struct Rounding {
  float step = 0;
  int level_sum = 0;
  CodeProducts loss;  // Of the rounding error, in steps.
};

// Rounds `direction` to multiples of a step, at most `max_level` of them.
template <bool kComputesLoss>
Rounding RoundToLevels(std::span<const float> direction, float outer_magnitude,
                       float max_level, std::span<int8_t> levels) {
  return RunVectorized([=] {
    Floats maxima = {};
    for (size_t i = 0; i < direction.size(); i += kLaneCount) {
      const Floats magnitudes =
          __builtin_elementwise_abs(GetLanes(direction, i));
      maxima = magnitudes > maxima ? magnitudes : maxima;
    }
    const float max = __builtin_reduce_max(maxima);
    const float scale = max > 0 ? max_level / max : 1;
    Integers sums = {};
    CodeProductLanes loss;
    for (size_t i = 0; i < direction.size(); i += kLaneCount) {
      const Floats values = GetLanes(direction, i);
      const Floats rounded = __builtin_elementwise_roundeven(values * scale);
      const Integers integers = __builtin_convertvector(rounded, Integers);
      *reinterpret_cast<Levels*>(&levels[i]) =
          __builtin_convertvector(integers, Levels);
      sums += integers;
      if constexpr (!kComputesLoss) continue;
      const Floats magnitudes = __builtin_elementwise_abs(values);
      loss.Add(magnitudes * scale - __builtin_elementwise_abs(rounded),
               magnitudes, outer_magnitude);
    }
    return Rounding{1 / scale, SumLanes(sums), loss.Sum()};
  });
}

// A code's estimate of an inner product, plus `band`, times `shrinkage`, bounds
// the true inner product from above.
struct Margin {
  double band = 0;
  double shrinkage = 0;
};

Margin ComputeMargin(const Stage& stage, size_t dimension) {
  const double width = stage.deviation_count * stage.error_deviation;
  const double product = stage.mean_product * std::sqrt(dimension);
  return {width * kTangentIntercept,
          product / (product + width * kTangentSlope)};
}

struct CodeBits {
  uint32_t signs = 0;  // Set for a component without a sign bit.
  uint32_t extras = 0;
};

CodeBits PackBits(const float* components, float outer_magnitude) {
  uint32_t negative_bits = 0;
  uint32_t outer_bits = 0;
  for (size_t i = 0; i < kBitsPerSignWord; i += 4) {
    const __m128 values = _mm_loadu_ps(components + i);
    const __m128 is_outer = _mm_cmpgt_ps(__builtin_elementwise_abs(values),
                                         _mm_set1_ps(outer_magnitude));
    negative_bits |= static_cast<uint32_t>(_mm_movemask_ps(values)) << i;
    outer_bits |= static_cast<uint32_t>(_mm_movemask_ps(is_outer)) << i;
  }
  return {~negative_bits, negative_bits ^ outer_bits};
}

uint32_t RoundToBfloat16(double value) {
  return (std::bit_cast<uint32_t>(static_cast<float>(value)) + 0x8000) >> 16;
}

uint32_t MakeFactorWord(double offset, double scale) {
  return RoundToBfloat16(offset) << 16 | RoundToBfloat16(scale);
}

void WriteFactors(const RefinementFactors& factors, size_t rotated_dimension,
                  const CodeOutput& output) {
  output.words[rotated_dimension / kBitsPerSignWord * output.stride] =
      factors.sign_factor_word;
  output.refinement.back() = std::bit_cast<uint64_t>(factors);
}

float ComputeRoundingVariance(double step, size_t rotated_dimension) {
  return kRoundingVariance * step * step * rotated_dimension;
}

}  // namespace

void Quantizer::SetCentroid(Metric metric, std::span<const float> centroid,
                            bool is_divided) {
  const size_t rotated_dimension = GetRotatedDimension(centroid.size());
  metric_ = metric;
  is_euclidean_ = metric == Metric::kL2 || is_divided;
  axis_.resize(rotated_dimension);
  residual_.resize(rotated_dimension);
  direction_.resize(rotated_dimension);
  levels_.resize(rotated_dimension);
  outer_magnitude_ =
      kOuterDeviationCount / std::sqrt(static_cast<float>(rotated_dimension));
  centroid_ = centroid;
  reference_projection_ = 0;
  if (metric == Metric::kL2) return;
  reference_projection_ = RunVectorized([&] {
    WidenVector(centroid, axis_);
    const double norm = NormalizeVector(axis_);
    return metric == Metric::kDot ? norm : 1.0;
  });
}

Quantizer::Decomposition Quantizer::DecomposeVector(
    std::span<const float> vector) {
  const std::span<const double> axis = axis_;
  const std::span<double> residual = residual_;
  Decomposition parts;
  RunVectorized([&] {
    if (metric_ == Metric::kL2) {
      SubtractVectors(vector, centroid_, residual);
    } else {
      WidenVector(vector, residual);
      if (metric_ == Metric::kCosine) NormalizeVector(residual);
      if (!is_euclidean_)
        parts.projection = ComputeInnerProduct(residual, axis);
      const double axis_weight = is_euclidean_ ? 1 : parts.projection;
      for (size_t i = 0; i < axis.size(); ++i) {
        residual[i] -= axis_weight * axis[i];
      }
    }
    parts.residual_norm = ComputeDirection(residual, direction_);
  });
  RotateVector(direction_);
  if (is_euclidean_ && metric_ == Metric::kCosine) {
    parts.residual_norm /= std::numbers::sqrt2;
  }
  return parts;
}

void Quantizer::WriteCodeBits(const CodeOutput& output) const {
  for (size_t i = 0; i < direction_.size(); i += kBitsPerSignWord) {
    const CodeBits bits = PackBits(&direction_[i], outer_magnitude_);
    output.words[i / kBitsPerSignWord * output.stride] = bits.signs;
    output.refinement[i / kBitsPerRefinementWord] |=
        uint64_t{bits.extras} << i % kBitsPerRefinementWord;
  }
}

void Quantizer::EncodeRow(std::span<const float> row,
                          const CodeOutput& output) {
  const auto [norm, projection] = DecomposeVector(row);
  WriteCodeBits(output);
  RefinementFactors factors = {std::bit_cast<uint32_t>(kNoBound)};
  if (std::max(norm, std::abs(projection - reference_projection_)) <=
      kMaxMagnitude) {
    const double offset =
        is_euclidean_ ? norm * norm : projection - reference_projection_;
    const CodeProducts products =
        MultiplyByCodes<float>(direction_, direction_, outer_magnitude_);
    factors = {MakeFactorWord(offset, norm > 0 ? norm / products.sign : 0),
               MakeFactorWord(offset, norm > 0 ? norm / products.refined : 0)};
  }
  WriteFactors(factors, direction_.size(), output);
}

double Quantizer::ComputeResidual(std::span<const float> row,
                                  RowResidual& residual) {
  const double norm = DecomposeVector(row).residual_norm;
  if (norm > kMaxMagnitude) return norm;
  RunVectorized([scale = static_cast<float>(norm), input = direction_.data(),
                 output = residual.values] {
    for (size_t i = 0; i < output.size(); ++i) output[i] = input[i] * scale;
  });
  residual.step = norm * RoundToLevels<false>(direction_, outer_magnitude_,
                                              kMaxQueryLevel, residual.levels)
                             .step;
  residual.centroid_query = RoundForCentroids(norm, residual.centroid_levels);
  return norm;
}

// With the query a, the sub-list's centroid m and the row m + e, the distance
// is |a - m|^2 + |e|^2 - 2 <a - m, e>. The code estimates the last product, and
// the offset holds the share of that estimate that is due to m.
float Quantizer::EncodeSubListRow(const RowResidual& row,
                                  std::span<const float> sub_list_centroid,
                                  float squared_distance,
                                  const CodeOutput& output) {
  const size_t dimension = direction_.size();
  const double norm = RunVectorized([&] {
    SubtractVectors(row.values, sub_list_centroid, residual_);
    return ComputeDirection(residual_, direction_);
  });
  WriteCodeBits(output);
  const CodeProducts own =
      MultiplyByCodes<float>(direction_, direction_, outer_magnitude_);
  const CodeProducts centroid =
      MultiplyByCodes(sub_list_centroid, direction_, outer_magnitude_);
  const CodeProducts levels =
      MultiplyByCodes<int8_t>(row.levels, direction_, outer_magnitude_);
  const double spread = std::sqrt(std::max(0.0F, squared_distance) +
                                  ComputeRoundingVariance(row.step, dimension));
  const double error =
      kSelfBoundError *
      (std::abs(row.centroid_query.squared_norm) + norm * norm);
  const auto make_factor_word = [&](const Stage& stage,
                                    float CodeProducts::* product) {
    const Margin margin = ComputeMargin(stage, dimension);
    const double scale =
        GetScaleFactor(RoundToBfloat16(norm > 0 ? norm / own.*product : 0));
    const double weight = 2 * margin.shrinkage * scale;
    // No greater offset keeps the row's bound against itself negative.
    const double max_offset =
        weight * (row.step * levels.*product + margin.band * spread) -
        squared_distance - error;
    return MakeFactorWord(
        std::min(max_offset, norm * norm + weight * centroid.*product), scale);
  };
  WriteFactors({make_factor_word(kSignStage, &CodeProducts::sign),
                make_factor_word(kRefinementStage, &CodeProducts::refined)},
               dimension, output);
  return norm;
}

float Quantizer::ComputeConstant(const Decomposition& query) const {
  const double magnitude = query.residual_norm + std::abs(query.projection);
  if (std::max(magnitude, reference_projection_) > kMaxMagnitude) {
    return kNoBound;
  }
  const double constant = is_euclidean_
                              ? query.residual_norm * query.residual_norm
                              : (metric_ == Metric::kCosine ? 1 : 0) -
                                    query.projection * reference_projection_;
  // A cosine distance has an absolute rounding error.
  const double float64_error =
      kFloat64Error * (is_euclidean_ ? 1 : magnitude) * reference_projection_;
  return constant - kFloat32Error * std::abs(constant) - float64_error -
         kUnderflowError * (1 + magnitude);
}

CentroidQuery Quantizer::RoundForCentroids(double norm,
                                           std::span<int8_t> levels) const {
  const Rounding rounding =
      RoundToLevels<false>(direction_, outer_magnitude_, INT8_MAX, levels);
  return {
      .levels = levels,
      .step = static_cast<float>(std::min(norm, kMaxMagnitude) * rounding.step),
      .level_sum = static_cast<float>(rounding.level_sum),
      .squared_norm = ComputeConstant({norm})};
}

void Quantizer::PrepareQuery(std::span<const float> query,
                             bool needs_centroid_query,
                             PreparedQuery& prepared) {
  const size_t dimension = direction_.size();
  Decomposition parts = DecomposeVector(query);
  const auto [step, level_sum, loss] = RoundToLevels<true>(
      direction_, outer_magnitude_, kMaxQueryLevel, levels_);
  prepared.tables.resize(dimension / kBitsPerSignWord);
  BuildSignWordTables(levels_, prepared.tables);
  if (needs_centroid_query) {
    prepared.centroid_levels.resize(dimension);
    prepared.centroid_query =
        RoundForCentroids(parts.residual_norm, prepared.centroid_levels);
  }
  const float constant = ComputeConstant(parts);
  if (std::isnan(constant)) parts = {};  // The weights could overflow.

  // The distance is `constant` + `offset_weight` * offset - `weight` * scale
  // times the inner product of the row's code and the query's residual. For
  // bits that stand for +-1, that is norm * step * (2 * sum - level_sum).
  const auto [norm, projection] = parts;
  const double offset_weight = is_euclidean_ ? 1 : -projection;
  const double weight = is_euclidean_ ? 2 : 1;
  const double projection_error =
      is_euclidean_ ? 0 : kFloat64Error * (norm + std::abs(projection));
  const Margin first = ComputeMargin(kSignStage, dimension);
  const Margin second = ComputeMargin(kRefinementStage, dimension);
  const double first_weight = weight * first.shrinkage;
  const double second_weight = weight * second.shrinkage;
  prepared.code_query = {
      .tables = prepared.tables,
      .offset_weight = static_cast<float>(offset_weight),
      .offset_magnitude_weight = static_cast<float>(
          -kOffsetError * std::abs(offset_weight) - projection_error),
      .sum_weight = static_cast<float>(-2 * first_weight * norm * step),
  };
  prepared.refinement_query = prepared.code_query;
  prepared.refinement_query.sum_weight = -2 * second_weight * norm * step;
  // The signs have the weight 2 in the 2-bit code.
  prepared.sign_term_weight = 2 * second_weight / first_weight;
  // The signs' term contributes twice the first band, which is taken back.
  const auto compute_band_weights = [&](double first_band, double second_band) {
    return std::array{
        static_cast<float>(-first_weight * first_band),
        static_cast<float>(second_weight * (2 * first_band - second_band))};
  };
  prepared.level_weights = {
      static_cast<float>(first_weight * norm * step * level_sum -
                         projection_error),
      static_cast<float>(second_weight * norm * step * level_sum)};
  prepared.spread_weights = compute_band_weights(first.band, second.band);
  prepared.rounding_variance = ComputeRoundingVariance(norm * step, dimension);
  // Covering the rounding loss of a row with the query's own code guarantees
  // that a stored vector finds itself.
  const std::array band_weights = compute_band_weights(
      norm * (first.band + std::max(0.0F, step * loss.sign)),
      norm * (second.band + std::max(0.0F, step * loss.refined)));
  prepared.undivided_terms = {constant,
                              prepared.level_weights[0] + band_weights[0],
                              prepared.level_weights[1] + band_weights[1],
                              -std::numeric_limits<float>::infinity()};
}

}  // namespace sivf
