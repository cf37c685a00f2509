#include "segment/quantizer.h"

#include <xmmintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// For unit residuals with inner product u, the inner product of the query and
// the row's signs is u * (the row's L1 norm) plus an error, whose standard
// deviation is kErrorDeviation * sqrt(1 - u^2).
constexpr double kErrorDeviation = 0.6028;  // sqrt(1 - 2 / pi)
constexpr double kMeanMagnitude = 0.7979;   // sqrt(2 / pi)
// The width of the bound in standard deviations. See journal/codec.md.
constexpr double kDeviationCount = 2.2;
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
using Doubles [[gnu::vector_size(128), gnu::aligned(8), gnu::may_alias]] =
    double;
using Floats [[gnu::vector_size(64), gnu::aligned(4), gnu::may_alias]] = float;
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
    sums += *reinterpret_cast<const Doubles*>(&left[i]) *
            *reinterpret_cast<const Doubles*>(&right[i]);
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

struct Magnitudes {
  float sum = 0;
  float max = 0;
};

Magnitudes MeasureMagnitudes(std::span<const float> vector) {
  return RunVectorized([vector] {
    Floats sums = {};
    Floats maxima = {};
    for (size_t i = 0; i < vector.size(); i += kLaneCount) {
      const Floats magnitudes = __builtin_elementwise_abs(
          *reinterpret_cast<const Floats*>(&vector[i]));
      sums += magnitudes;
      maxima = magnitudes > maxima ? magnitudes : maxima;
    }
    return Magnitudes{SumLanes(sums), __builtin_reduce_max(maxima)};
  });
}

struct LevelSums {
  int sum = 0;
  int magnitude_sum = 0;
};

// Rounds `vector` times `scale` to the nearest integers.
LevelSums RoundToLevels(std::span<const float> vector, float scale,
                        std::span<int8_t> levels) {
  return RunVectorized([=] {
    Integers sums = {};
    Integers magnitude_sums = {};
    for (size_t i = 0; i < vector.size(); i += kLaneCount) {
      const Floats scaled =
          *reinterpret_cast<const Floats*>(&vector[i]) * scale;
      const Integers rounded = __builtin_convertvector(
          __builtin_elementwise_roundeven(scaled), Integers);
      *reinterpret_cast<Levels*>(&levels[i]) =
          __builtin_convertvector(rounded, Levels);
      sums += rounded;
      magnitude_sums += __builtin_elementwise_abs(rounded);
    }
    return LevelSums{SumLanes(sums), SumLanes(magnitude_sums)};
  });
}

// Sets bit i iff components[i] has no sign bit.
uint32_t PackSigns(const float* components) {
  uint32_t negative_bits = 0;
  for (size_t i = 0; i < kBitsPerSignWord; i += 4) {
    const uint32_t bits = _mm_movemask_ps(_mm_loadu_ps(components + i));
    negative_bits |= bits << i;
  }
  return ~negative_bits;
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
  levels_.resize(rotated_dimension);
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
                          size_t stride) {
  const auto [norm, projection] = DecomposeVector(row);
  for (size_t i = 0; i < direction_.size(); i += kBitsPerSignWord) {
    *words = PackSigns(&direction_[i]);
    words += stride;
  }
  if (std::max(norm, std::abs(projection - reference_projection_)) >
      kMaxMagnitude) {
    *words = std::bit_cast<uint32_t>(kNoBound);
    return;
  }
  const double offset =
      metric_ == Metric::kL2 ? norm * norm : projection - reference_projection_;
  const double scale = norm > 0 ? norm / MeasureMagnitudes(direction_).sum : 0;
  *words = RoundToBfloat16(offset) << 16 | RoundToBfloat16(scale);
}

CodeQuery Quantizer::PrepareQuery(std::span<const float> query,
                                  std::span<SignWordTable> tables) {
  const auto [norm, projection] = DecomposeVector(query);
  const Magnitudes magnitudes = MeasureMagnitudes(direction_);
  const float step = norm > 0 ? magnitudes.max / kMaxQueryLevel : 1;
  const LevelSums levels = RoundToLevels(direction_, 1 / step, levels_);
  BuildSignWordTables(levels_, tables);

  const double magnitude = norm + std::abs(projection);
  if (std::max(magnitude, reference_projection_) > kMaxMagnitude) {
    return {.tables = tables, .constant = kNoBound};
  }
  // The distance is `constant` + `offset_weight` * offset - `weight` * scale
  // times the inner product of the row's signs and `direction_`.
  const bool is_l2 = metric_ == Metric::kL2;
  const double constant = is_l2 ? norm * norm
                                : (metric_ == Metric::kCosine ? 1 : 0) -
                                      projection * reference_projection_;
  const double offset_weight = is_l2 ? 1 : -projection;
  const double width = kDeviationCount * kErrorDeviation;
  const double mean_l1_norm = kMeanMagnitude * std::sqrt(direction_.size());
  const double weight =
      (is_l2 ? 2 * norm : norm) / (1 + width * kTangentSlope / mean_l1_norm);

  // Covering the rounding loss of a row with the query's own signs guarantees
  // that a stored vector finds itself.
  const double band =
      width * kTangentIntercept +
      std::max(0.0F, magnitudes.sum - step * levels.magnitude_sum);
  const double projection_error = is_l2 ? 0 : kFloat64Error * magnitude;
  return {
      .tables = tables,
      .constant =
          static_cast<float>(constant - kFloat32Error * std::abs(constant) -
                             projection_error * reference_projection_ -
                             kUnderflowError * (1 + magnitude)),
      .offset_weight = static_cast<float>(offset_weight),
      .offset_magnitude_weight = static_cast<float>(
          -kOffsetError * std::abs(offset_weight) - projection_error),
      // The signs are +-1, so the inner product is step * (2 * sum - all).
      .scale_weight = static_cast<float>(weight * (step * levels.sum - band) -
                                         projection_error),
      .sum_weight = static_cast<float>(-2 * weight * step),
  };
}

}  // namespace sivf
