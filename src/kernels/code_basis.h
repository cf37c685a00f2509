// The centers from which the radii of lists are measured, and the basis that
// the centroid checksum of a segment of version 1 or 2 covers. Both have equal
// bits on every instruction set.

#pragma once

#include <array>
#include <cstddef>
#include <mutex>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

// A basis has a multiple of this many principal axes, up to the maximum.
inline constexpr size_t kNarrowAxisCount = 32;
inline constexpr size_t kMaxAxisCount = 512;

// A point from which residuals are measured: `vector` times `scale`.
struct ResidualCenter {
  std::span<const float> vector;
  double scale = 1;
};

// Writes the residual of a valid `vector`, padded with zeros. Under kL2 and
// kCosine, the distance of two vectors is the squared distance of their
// residuals, and the result is 0. Under kDot the residual is the component
// orthogonal to the unit or zero `center`, and the result the length along it.
double SubtractCenter(Metric metric, std::span<const float> vector,
                      const ResidualCenter& center, std::span<float> residual);

// Thread-safe.
class CodeBasis {
 public:
  // `centroids` must outlive the basis.
  CodeBasis(Metric metric, MatrixView centroids);

  // Returns the center that all lists share, which is zero under kDot.
  ResidualCenter GetOrigin() const { return {origin_}; }

  // Returns a centroid, scaled to unit length unless the metric is kL2.
  ResidualCenter GetListCenter(size_t index) const;

  // Returns an orthonormal basis of the principal subspace of the centroids, as
  // [axis][padded component]. The first call for each `axis_count` computes it.
  // It is empty under kDot, for an invalid `axis_count`, and if there are too
  // few centroids or dimensions for it.
  std::span<const float> GetPrincipalAxes(size_t axis_count) const;

 private:
  struct LazyAxes {
    std::once_flag flag;
    std::vector<float> values;
  };

  bool SupportsAxisCount(size_t axis_count) const;

  const Metric metric_;
  const MatrixView centroids_;
  const std::vector<float> origin_;
  mutable std::array<LazyAxes, kMaxAxisCount / kNarrowAxisCount> axes_;
};

}  // namespace sivf
