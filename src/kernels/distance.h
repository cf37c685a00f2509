// The canonical distance, from which every returned distance is computed.

#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/status.h"
#include "kernels/matrix.h"

namespace sivf {

// The numeric values appear in files and messages.
enum class Metric : uint8_t {
  kL2 = 0,      // Squared Euclidean distance.
  kCosine = 1,  // 1 - cosine similarity.
  kDot = 2,     // Negated inner product.
};

// Returns "l2", "cosine" or "dot".
std::string_view GetMetricName(Metric metric);

// The inverse of GetMetricName. Returns InvalidArgument for another name.
absl::StatusOr<Metric> ParseMetric(std::string_view name);

// Returns InvalidArgument if a component is not finite, or if the vector is
// zero under kCosine. The message continues a sentence whose subject is the
// vector, as in "has the non-finite component nan at index 3".
absl::Status ValidateVector(Metric metric, std::span<const float> vector);

// Returns the distance, computed in float64 in one fixed summation order, so
// its bits are equal on every instruction set. The result is finite and never
// -0.0. Requires valid vectors of equal size.
double ComputeDistance(Metric metric, std::span<const float> query,
                       std::span<const float> row);

// Also starts loading row.size_bytes() bytes from `upcoming`, a cache line at a
// time. Unlike a burst of prefetches, that overlaps with the arithmetic.
double ComputeDistanceAndPrefetch(Metric metric, std::span<const float> query,
                                  std::span<const float> row,
                                  const void* upcoming);

// Returns the kL2 distance in float32 arithmetic, which may overflow to
// infinity. Its bits are equal on every instruction set. Prefetches as above.
float EstimateSquaredL2(std::span<const float> query,
                        std::span<const float> row, const float* upcoming);

// Bounds the relative error of EstimateSquaredL2, apart from underflow. A term
// passes through one rounding per 32 components, and at most 40 others.
constexpr double GetSquaredL2Error(size_t dimension) {
  return (static_cast<double>(dimension) / 32 + 40) * 0x1p-24;
}

// Returns the negated kDot distance.
double ComputeProduct(std::span<const float> left,
                      std::span<const float> right);

// Returns the Euclidean norm, with the guarantees of ComputeDistance.
double ComputeNorm(std::span<const float> vector);

}  // namespace sivf
