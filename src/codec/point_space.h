#pragma once

#include <cstddef>
#include <limits>
#include <span>
#include <vector>

#include "codec/aligned_vector.h"
#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

// Points and their coordinates are padded with zeros to a multiple of this.
inline constexpr size_t kPointPadding = 32;

// The norm bonus of a row without a point. Its scores map to minus infinity.
inline constexpr float kUnboundedBonus = 0x1p100F;

// Maps a query's scores to distances under the metric.
struct ScoreScale {
  static constexpr float kMinScore = -kUnboundedBonus / 2;

  // Both functions are monotonic. If ToDistance(score) <= distance, then
  // score <= ToScore(distance).
  double ToDistance(float score) const {
    return score <= kMinScore ? -std::numeric_limits<double>::infinity()
                              : slope * score + intercept;
  }
  float ToScore(double distance) const;

  double slope = 0;
  double intercept = 0;
};

// Maps vectors to points: centered, and scaled to a typical length of 1. Under
// every metric, a query's distance from a row is a linear function of
//   score = squared distance of their points - the row's norm bonus.
// The bonus is 0, except under kDot. Thread-safe.
class PointSpace {
 public:
  struct Parameters {
    std::vector<float> origin;
    double unit = 1;
    double query_norm = 1;  // Under kDot, queries are scaled to it.
  };

  // Uses medians, which outliers do not move. Requires a valid row.
  static PointSpace Fit(Metric metric, MatrixView rows);

  PointSpace(Metric metric, Parameters parameters)
      : metric_(metric), parameters_(std::move(parameters)) {}

  // Writes the point of a valid `row` and returns its norm bonus. If a score
  // could overflow, writes zeros and returns kUnboundedBonus.
  float MapRow(std::span<const float> row, float* point) const;

  // Writes the point of a valid `query`. If a score could overflow, writes
  // zeros and returns a scale that maps every score to minus infinity.
  ScoreScale MapQuery(std::span<const float> query, float* point) const;

  // Returns the length of the vector whose point is `point`.
  double ComputeVectorLength(const float* point) const;

  Metric GetMetric() const { return metric_; }
  const Parameters& GetParameters() const { return parameters_; }
  size_t GetDimension() const { return parameters_.origin.size(); }
  size_t GetPaddedDimension() const {
    return RoundUpToMultiple(GetDimension(), kPointPadding);
  }

 private:
  bool MapVector(std::span<const float> vector, double scale,
                 float* point) const;

  Metric metric_;
  Parameters parameters_;
};

}  // namespace sivf
