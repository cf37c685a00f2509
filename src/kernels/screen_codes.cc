#include "kernels/screen_codes.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

namespace sivf {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// A residual is quantized only if its largest component is in this range, so
// no float32 operation of the screen overflows or underflows.
constexpr float kMinMagnitude = 0x1p-50F;
constexpr float kMaxMagnitude = 0x1p50F;
// Exceeds the norm of a residual below kMinMagnitude.
constexpr double kMinRadius = 0x1p-42;
// Covers the rounding of normalization and of the canonical cosine distance.
constexpr double kMinCosineRadius = 0x1p-20;
// The share of a vector's norm in its radius, for all float32 rounding.
constexpr double kRoundingMargin = 0x1p-10;
// Under kDot: the typical ratio of a query's radius to its norm. It affects
// only how tight the bound is.
constexpr double kTypicalRelativeRadius = 0x1p-7;
// Under kDot: covers the float64 rounding of products with the center.
constexpr double kCenterMargin = 0x1p-39;
// Exceeds the rounding in ScreenQuery::Discards and of its operands.
constexpr double kLimitMargin = 0x1p-20;
// Keeps a limit from rounding to -infinity.
constexpr double kMinLimit = -0x1p126;

// The median of 16 rows adds about 5% to the norm of a typical residual, and
// that of 64 rows 1%. Only a large set of rows repays the larger sample.
constexpr size_t kMaxCenterSampleRows = 64;
constexpr size_t kRowsPerCenterSample = 32;

constexpr size_t kLaneCount = 16;
using FloatLanes = float __attribute__((ext_vector_type(kLaneCount)));
using IntLanes = int32_t __attribute__((ext_vector_type(kLaneCount)));
using CodeLanes = int8_t __attribute__((ext_vector_type(kLaneCount)));

// Describes the approximation scale * codes of a residual.
struct Quantization {
  float scale = 0;
  int32_t code_sum = 0;
  double norm = 0;   // Of the approximation.
  double error = 0;  // The norm of the difference; infinite if out of range.
};

[[gnu::always_inline]] inline Quantization QuantizeInLanes(
    std::span<const float> residual, int max_code, int8_t* codes) {
  FloatLanes values;
  FloatLanes magnitudes = 0;
  for (size_t i = 0; i < residual.size(); i += kLaneCount) {
    std::memcpy(&values, &residual[i], sizeof(values));
    magnitudes = __builtin_elementwise_max(magnitudes,
                                           __builtin_elementwise_abs(values));
  }
  const float magnitude = __builtin_reduce_max(magnitudes);
  if (magnitude < kMinMagnitude || magnitude > kMaxMagnitude) {
    std::memset(codes, 0, residual.size());
    return {.error = magnitude < kMinMagnitude ? 0 : kInfinity};
  }

  // Adding and subtracting this constant rounds to an integer.
  constexpr float kRoundingShift = 0x1.8p23F;
  const float scale = magnitude / static_cast<float>(max_code);
  const float inverse_scale = static_cast<float>(max_code) / magnitude;
  IntLanes code_sums = 0;
  IntLanes code_squares = 0;
  FloatLanes error_squares = 0;
  for (size_t i = 0; i < residual.size(); i += kLaneCount) {
    std::memcpy(&values, &residual[i], sizeof(values));
    const FloatLanes rounded =
        (values * inverse_scale + kRoundingShift) - kRoundingShift;
    const FloatLanes errors = values - rounded * scale;
    const auto integers = __builtin_convertvector(rounded, IntLanes);
    const auto bytes = __builtin_convertvector(integers, CodeLanes);
    std::memcpy(codes + i, &bytes, sizeof(bytes));
    code_sums += integers;
    code_squares += integers * integers;
    error_squares += errors * errors;
  }
  const auto eight = error_squares.lo + error_squares.hi;
  const auto four = eight.lo + eight.hi;
  const auto two = four.lo + four.hi;
  return {.scale = scale,
          .code_sum = __builtin_reduce_add(code_sums),
          .norm = scale * std::sqrt(__builtin_reduce_add(code_squares)),
          .error = std::sqrt(two.lo + two.hi)};
}

Quantization Quantize(std::span<const float> residual, int max_code,
                      int8_t* codes) {
  return RunVectorized(
      [=] { return QuantizeInLanes(residual, max_code, codes); });
}

double ComputeRadius(Metric metric, const Quantization& quantization) {
  return quantization.error +
         kRoundingMargin * (quantization.norm + quantization.error) +
         (metric == Metric::kCosine ? kMinCosineRadius : kMinRadius);
}

}  // namespace

std::vector<float> ChooseCenter(Metric metric, MatrixView rows) {
  const size_t sample_count =
      std::clamp(rows.GetRowCount() / kRowsPerCenterSample, kScreenBlockRows,
                 kMaxCenterSampleRows);
  std::vector<float> columns(rows.dimension * sample_count);
  for (size_t sample = 0; sample < sample_count; ++sample) {
    const auto row = rows.GetRow(sample * rows.GetRowCount() / sample_count);
    const double factor = metric == Metric::kCosine ? 1 / ComputeNorm(row) : 1;
    for (size_t i = 0; i < row.size(); ++i) {
      columns[i * sample_count + sample] = static_cast<float>(row[i] * factor);
    }
  }
  std::vector<float> center(rows.dimension);
  for (size_t i = 0; i < center.size(); ++i) {
    float* const column = &columns[i * sample_count];
    std::nth_element(column, column + sample_count / 2, column + sample_count);
    center[i] = column[sample_count / 2];
  }
  return center;
}

void ComputeResidual(Metric metric, std::span<const float> vector,
                     std::span<const float> center, float* residual) {
  if (metric != Metric::kCosine) {
    RunVectorized([=] {
      for (size_t i = 0; i < vector.size(); ++i) {
        residual[i] = vector[i] - center[i];
      }
    });
    return;
  }
  const double factor = 1 / ComputeNorm(vector);
  RunVectorized([=] {
    for (size_t i = 0; i < vector.size(); ++i) {
      residual[i] = static_cast<float>(vector[i] * factor - center[i]);
    }
  });
}

ScreenRowCodes::ScreenRowCodes(Metric metric, size_t dimension,
                               size_t row_capacity,
                               std::span<const float> center)
    : metric_(metric),
      group_count_((dimension + kScreenGroupComponents - 1) /
                   kScreenGroupComponents),
      has_center_(!center.empty()),
      center_(dimension),
      groups_(
          new ScreenCodeGroup[row_capacity / kScreenBlockRows * group_count_]),
      factors_(new ScreenBlockFactors[row_capacity / kScreenBlockRows]) {
  SIVF_CHECK(dimension >= 1 && dimension <= kMaxScreenDimension);
  std::ranges::copy(center, center_.begin());
}

void ScreenRowCodes::EncodeNewBlocks(MatrixView rows) {
  const size_t end = rows.GetRowCount() / kScreenBlockRows * kScreenBlockRows;
  if (end == encoded_row_count_) return;
  if (!std::exchange(has_center_, true)) center_ = ChooseCenter(metric_, rows);
  ScreenEncoder encoder(metric_, rows.dimension);
  for (; encoded_row_count_ < end; encoded_row_count_ += kScreenBlockRows) {
    const size_t block = encoded_row_count_ / kScreenBlockRows;
    encoder.EncodeBlock(rows.GetRows(encoded_row_count_, kScreenBlockRows),
                        center_, {&groups_[block * group_count_], group_count_},
                        factors_[block]);
  }
}

double ConvertToSeparation(Metric metric, double distance) {
  if (metric == Metric::kDot) return distance;
  return std::sqrt(metric == Metric::kCosine ? 2 * distance : distance);
}

void ScreenQueryBounds::ApplyThreshold(double threshold,
                                       ScreenQuery& query) const {
  // Solves BoundSeparation(score, row_radius).lower > threshold for the score.
  const double reach = threshold + radius_;
  const double slope = is_dot_ ? radius_ : 2 * reach;
  const double limit =
      std::max((is_dot_ ? threshold : reach * reach) - offset_, kMinLimit);
  query.slope = static_cast<float>(slope + kLimitMargin * slope);
  query.limit = static_cast<float>(limit + kLimitMargin * std::abs(limit));
}

ScreenEncoder::ScreenEncoder(Metric metric, size_t dimension)
    : metric_(metric),
      residual_((dimension + kLaneCount - 1) / kLaneCount * kLaneCount) {}

ScreenQueryBounds ScreenEncoder::EncodeQuery(std::span<const float> vector,
                                             std::span<const float> center,
                                             int max_code, int8_t* codes,
                                             ScreenQuery& query) {
  ScreenQueryBounds bounds;
  bounds.is_dot_ = metric_ == Metric::kDot;
  if (bounds.is_dot_) {
    std::ranges::copy(vector, residual_.begin());
  } else {
    ComputeResidual(metric_, vector, center, residual_.data());
  }
  const Quantization quantization = Quantize(residual_, max_code, codes);
  const double radius = ComputeRadius(metric_, quantization);
  query.codes = codes;
  query.initial_sum = -kScreenRowCodeOffset * quantization.code_sum;
  if (bounds.is_dot_) {
    query.multiplier = -quantization.scale;
    bounds.offset_ = ComputeDistance(Metric::kDot, vector, center);
    bounds.radius_ =
        std::max(quantization.norm + radius, radius / kTypicalRelativeRadius);
  } else {
    query.multiplier = -2 * quantization.scale;
    bounds.offset_ = quantization.norm * quantization.norm;
    bounds.radius_ = radius;
  }
  return bounds;
}

void ScreenEncoder::EncodeBlock(MatrixView rows, std::span<const float> center,
                                std::span<ScreenCodeGroup> groups,
                                ScreenBlockFactors& factors) {
  const bool is_dot = metric_ == Metric::kDot;
  const double center_margin = is_dot ? kCenterMargin * ComputeNorm(center) : 0;
  std::vector<int8_t> codes(GetCodeCount());
  for (size_t row = 0; row < kScreenBlockRows; ++row) {
    ComputeResidual(metric_, rows.GetRow(row), center, residual_.data());
    const Quantization quantization =
        Quantize(residual_, INT8_MAX, codes.data());
    StoreRowCodes(codes.data(), row, groups);
    const double norm = quantization.norm;
    double radius = ComputeRadius(metric_, quantization);
    if (is_dot) {
      radius += kTypicalRelativeRadius * (norm + radius) + center_margin;
    }
    factors.scales[row] = quantization.scale;
    factors.radii[row] = static_cast<float>(radius);
    radius = factors.radii[row];
    factors.biases[row] =
        is_dot ? 0 : static_cast<float>(norm * norm - radius * radius);
  }
}

}  // namespace sivf
