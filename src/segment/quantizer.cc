#include "segment/quantizer.h"

#include <emmintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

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

// Products of two magnitudes below this limit are far from float32 overflow.
constexpr double kMaxMagnitude = 1e16;
// Each bound is lowered to cover rounding: of the offset to bfloat16, of sums
// in float32 and in float64, and of values that underflow.
constexpr double kOffsetError = 0x1.02p-8;
constexpr double kFloat32Error = 0x1p-20;
constexpr double kFloat64Error = 1e-11;
constexpr double kUnderflowError = 1e-36;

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

CodeProducts MultiplyByOwnCodes(std::span<const float> direction,
                                float outer_magnitude) {
  return RunVectorized([=] {
    CodeProductLanes products;
    for (size_t i = 0; i < direction.size(); i += kLaneCount) {
      const Floats magnitudes =
          __builtin_elementwise_abs(GetLanes(direction, i));
      products.Add(magnitudes, magnitudes, outer_magnitude);
    }
    return products.Sum();
  });
}

struct Rounding {
  float step = 0;
  int level_sum = 0;
  CodeProducts loss;  // Of the rounding error, in steps.
};

// Rounds `direction` to multiples of a step, at most kMaxQueryLevel of them.
Rounding RoundToLevels(std::span<const float> direction, float outer_magnitude,
                       std::span<int8_t> levels) {
  return RunVectorized([=] {
    Floats maxima = {};
    for (size_t i = 0; i < direction.size(); i += kLaneCount) {
      const Floats magnitudes =
          __builtin_elementwise_abs(GetLanes(direction, i));
      maxima = magnitudes > maxima ? magnitudes : maxima;
    }
    const float max = __builtin_reduce_max(maxima);
    const float scale = max > 0 ? kMaxQueryLevel / max : 1;
    Integers sums = {};
    CodeProductLanes loss;
    for (size_t i = 0; i < direction.size(); i += kLaneCount) {
      const Floats values = GetLanes(direction, i);
      const Floats rounded = __builtin_elementwise_roundeven(values * scale);
      const Integers integers = __builtin_convertvector(rounded, Integers);
      *reinterpret_cast<Levels*>(&levels[i]) =
          __builtin_convertvector(integers, Levels);
      sums += integers;
      const Floats magnitudes = __builtin_elementwise_abs(values);
      loss.Add(magnitudes * scale - __builtin_elementwise_abs(rounded),
               magnitudes, outer_magnitude);
    }
    return Rounding{1 / scale, SumLanes(sums), loss.Sum()};
  });
}

void BuildLevelPlanes(std::span<const int8_t> levels,
                      std::span<LevelPlanes> planes) {
  for (size_t word = 0; word < planes.size(); ++word) {
    LevelPlanes bits = {};
#pragma unroll
    for (size_t i = 0; i < kBitsPerRefinementWord; i += sizeof(__m128i)) {
      const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(
          &levels[word * kBitsPerRefinementWord + i]));
#pragma unroll
      for (size_t bit = 0; bit < bits.size(); ++bit) {
        const uint64_t mask = _mm_movemask_epi8(_mm_slli_epi16(bytes, 7 - bit));
        bits[bit] |= mask << i;
      }
    }
    planes[word] = bits;
  }
}

// A code's estimate of an inner product, plus `band`, times `shrinkage`, bounds
// the true inner product from above.
struct Margin {
  double band = 0;
  double shrinkage = 0;
};

// Covering `loss`, the rounding loss of a row with the query's own code,
// guarantees that a stored vector finds itself.
Margin ComputeMargin(const Stage& stage, size_t dimension, double loss) {
  const double width = stage.deviation_count * stage.error_deviation;
  const double product = stage.mean_product * std::sqrt(dimension);
  return {width * kTangentIntercept + std::max(0.0, loss),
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

}  // namespace

void Quantizer::SetCentroid(Metric metric, std::span<const float> centroid) {
  const size_t rotated_dimension = GetRotatedDimension(centroid.size());
  metric_ = metric;
  axis_.resize(rotated_dimension);
  residual_.resize(rotated_dimension);
  direction_.resize(rotated_dimension);
  levels_.assign(
      (GetRefinementWordCount(centroid.size()) - 1) * kBitsPerRefinementWord,
      0);
  outer_magnitude_ =
      kOuterDeviationCount / std::sqrt(static_cast<float>(rotated_dimension));
  reference_projection_ = RunVectorized([&] {
    WidenVector(centroid, axis_);
    if (metric == Metric::kL2) return 0.0;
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
    WidenVector(vector, residual);
    if (metric_ == Metric::kCosine) NormalizeVector(residual);
    double axis_weight = 1;
    if (metric_ != Metric::kL2) {
      axis_weight = parts.projection = ComputeInnerProduct(residual, axis);
    }
    for (size_t i = 0; i < axis.size(); ++i) {
      residual[i] -= axis_weight * axis[i];
    }
    parts.residual_norm = NormalizeVector(residual);
    std::ranges::copy(residual, direction_.begin());
  });
  RotateVector(direction_);
  return parts;
}

void Quantizer::EncodeRow(std::span<const float> row, uint32_t* words,
                          size_t stride, std::span<uint64_t> refinement) {
  const auto [norm, projection] = DecomposeVector(row);
  for (size_t i = 0; i < direction_.size(); i += kBitsPerSignWord) {
    const CodeBits bits = PackBits(&direction_[i], outer_magnitude_);
    refinement[i / kBitsPerRefinementWord] |= uint64_t{bits.extras}
                                              << i % kBitsPerRefinementWord;
    *words = bits.signs;
    words += stride;
  }
  if (std::max(norm, std::abs(projection - reference_projection_)) >
      kMaxMagnitude) {
    *words = std::bit_cast<uint32_t>(kNoBound);
    return;
  }
  const double offset =
      metric_ == Metric::kL2 ? norm * norm : projection - reference_projection_;
  const auto make_factor_word = [&](float product) {
    return RoundToBfloat16(offset) << 16 |
           RoundToBfloat16(norm > 0 ? norm / product : 0);
  };
  const CodeProducts products =
      MultiplyByOwnCodes(direction_, outer_magnitude_);
  *words = make_factor_word(products.sign);
  RefinementFactors factors = {make_factor_word(products.refined)};
  if (const float sign_scale = GetScaleFactor(*words); sign_scale > 0) {
    factors.scale_ratio = 2 * GetScaleFactor(factors.factor_word) / sign_scale;
  }
  refinement.back() = std::bit_cast<uint64_t>(factors);
}

void Quantizer::PrepareQuery(std::span<const float> query,
                             PreparedQuery& prepared) {
  const auto [norm, projection] = DecomposeVector(query);
  const auto [step, level_sum, loss] =
      RoundToLevels(direction_, outer_magnitude_, levels_);
  prepared.tables.resize(direction_.size() / kBitsPerSignWord);
  prepared.planes.resize(levels_.size() / kBitsPerRefinementWord);
  BuildSignWordTables(std::span(levels_).first(direction_.size()),
                      prepared.tables);
  BuildLevelPlanes(levels_, prepared.planes);

  const double magnitude = norm + std::abs(projection);
  if (std::max(magnitude, reference_projection_) > kMaxMagnitude) {
    prepared.code_query = {.tables = prepared.tables, .constant = kNoBound};
    prepared.refinement_query = {.planes = prepared.planes};
    return;
  }
  // The distance is `constant` + `offset_weight` * offset - `weight` * scale
  // times the inner product of the row's code and `direction_`. For bits that
  // stand for +-1, that product is step * (2 * sum - level_sum).
  const bool is_l2 = metric_ == Metric::kL2;
  const double constant = is_l2 ? norm * norm
                                : (metric_ == Metric::kCosine ? 1 : 0) -
                                      projection * reference_projection_;
  const double offset_weight = is_l2 ? 1 : -projection;
  const double weight = is_l2 ? 2 * norm : norm;
  const double projection_error = is_l2 ? 0 : kFloat64Error * magnitude;

  const Margin first =
      ComputeMargin(kSignStage, direction_.size(), step * loss.sign);
  prepared.code_query = {
      .tables = prepared.tables,
      .constant =
          static_cast<float>(constant - kFloat32Error * std::abs(constant) -
                             projection_error * reference_projection_ -
                             kUnderflowError * (1 + magnitude)),
      .offset_weight = static_cast<float>(offset_weight),
      .offset_magnitude_weight = static_cast<float>(
          -kOffsetError * std::abs(offset_weight) - projection_error),
      .scale_weight = static_cast<float>(weight * first.shrinkage *
                                             (step * level_sum - first.band) -
                                         projection_error),
      .sum_weight = static_cast<float>(-2 * weight * first.shrinkage * step),
  };
  // The signs' term contributes twice the first band, which is taken back.
  const Margin second =
      ComputeMargin(kRefinementStage, direction_.size(), step * loss.refined);
  prepared.refinement_query = {
      .planes = prepared.planes,
      .sign_term_weight =
          static_cast<float>(second.shrinkage / first.shrinkage),
      .scale_weight =
          static_cast<float>(weight * second.shrinkage *
                             (step * level_sum + 2 * first.band - second.band)),
      .sum_weight = static_cast<float>(-2 * weight * second.shrinkage * step),
  };
}

}  // namespace sivf
