#include "codec/point_space.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "codec/vector_math.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr size_t kMaxFitRowCount = 255;
// Squares of longer points could overflow in a score.
constexpr float kMaxComponent = 0x1p36F;
constexpr double kMaxNormBonus = 0x1p90;
// Covers the rounding of the canonical distance, relative to its terms.
constexpr double kDistanceRoundoff = 0x1p-38;

template <typename Value>
Value FindMedian(std::vector<Value>& values) {
  const auto middle = values.begin() + values.size() / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// Returns the median of the positive `lengths`, or `fallback` without any.
double FindTypicalLength(std::vector<double> lengths, double fallback) {
  std::erase(lengths, 0);
  return lengths.empty() ? fallback : FindMedian(lengths);
}

}  // namespace

float ScoreScale::ToScore(double distance) const {
  constexpr float kMaxScore = std::numeric_limits<float>::max();
  if (slope == 0) return kMaxScore;
  const double score =
      (distance - intercept + std::abs(intercept) * 0x1p-50) / slope;
  if (!(score < kMaxScore)) return kMaxScore;
  return std::nextafter(static_cast<float>(std::max<double>(score, kMinScore)),
                        kMaxScore);
}

PointSpace PointSpace::Fit(Metric metric, MatrixView rows) {
  const size_t count = std::min(rows.GetRowCount(), kMaxFitRowCount);
  const size_t dimension = rows.dimension;
  std::vector<float> sample;
  std::vector<double> norms;
  for (size_t i = 0; i < count; ++i) {
    const auto row = rows.GetRow(i * rows.GetRowCount() / count);
    norms.push_back(ComputeNorm(row));
    const double scale = metric == Metric::kCosine ? 1 / norms.back() : 1;
    for (const float value : row) sample.push_back(value * scale);
  }
  Parameters parameters;
  std::vector<float> column(count);
  for (size_t j = 0; j < dimension; ++j) {
    for (size_t i = 0; i < count; ++i) column[i] = sample[i * dimension + j];
    parameters.origin.push_back(FindMedian(column) + 0.0F);
  }
  std::vector<double> radii;
  for (size_t i = 0; i < count; ++i) {
    radii.push_back(std::sqrt(ComputeDistance(
        Metric::kL2, parameters.origin, {&sample[i * dimension], dimension})));
  }
  parameters.query_norm =
      metric == Metric::kCosine ? 1 : FindTypicalLength(std::move(norms), 1);
  parameters.unit = FindTypicalLength(std::move(radii), parameters.query_norm);
  return {metric, std::move(parameters)};
}

bool PointSpace::MapVector(std::span<const float> vector, double scale,
                           float* point) const {
  const size_t padded_dimension = GetPaddedDimension();
  const float* const origin = parameters_.origin.data();
  const double inverse_unit = 1 / parameters_.unit;
  std::fill(point + vector.size(), point + padded_dimension, 0);
  const float max_magnitude = RunVectorized([=] {
    for (size_t i = 0; i < vector.size(); ++i) {
      point[i] =
          static_cast<float>((vector[i] * scale - origin[i]) * inverse_unit);
    }
    return ComputeMaxMagnitude(point, padded_dimension);
  });
  if (max_magnitude <= kMaxComponent) return true;
  std::fill_n(point, padded_dimension, 0);
  return false;
}

float PointSpace::MapRow(std::span<const float> row, float* point) const {
  const double norm = metric_ == Metric::kL2 ? 1 : ComputeNorm(row);
  if (!MapVector(row, metric_ == Metric::kCosine ? 1 / norm : 1, point)) {
    return kUnboundedBonus;
  }
  if (metric_ != Metric::kDot) return 0;
  const double bonus = (norm - parameters_.query_norm) / parameters_.unit *
                       ((norm + parameters_.query_norm) / parameters_.unit);
  if (std::abs(bonus) <= kMaxNormBonus) return static_cast<float>(bonus);
  std::fill_n(point, GetPaddedDimension(), 0);
  return kUnboundedBonus;
}

double PointSpace::ComputeVectorLength(const float* point) const {
  double sum = 0;
  for (size_t i = 0; i < GetDimension(); ++i) {
    const double component =
        parameters_.origin[i] + point[i] * parameters_.unit;
    sum += component * component;
  }
  return std::sqrt(sum);
}

ScoreScale PointSpace::MapQuery(std::span<const float> query,
                                float* point) const {
  const double squared_unit = parameters_.unit * parameters_.unit;
  ScoreScale score_scale = {.slope = squared_unit};
  double scale = 1;
  if (metric_ != Metric::kL2) {
    // With q scaled to the length n: -2 q.x = |q - x|^2 - (|x|^2 - n^2) - 2
    // n^2.
    const double norm = ComputeNorm(query);
    scale = norm > 0 ? parameters_.query_norm / norm : 0;
    score_scale =
        metric_ == Metric::kCosine
            ? ScoreScale{squared_unit / 2, -kDistanceRoundoff}
            : ScoreScale{
                  squared_unit / 2 * (norm / parameters_.query_norm),
                  -norm * parameters_.query_norm * (1 + kDistanceRoundoff)};
  }
  if (MapVector(query, scale, point)) return score_scale;
  return {.slope = 0, .intercept = -std::numeric_limits<double>::infinity()};
}

}  // namespace sivf
