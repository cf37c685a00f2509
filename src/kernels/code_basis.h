// The coordinates in which the segments of one routing model are encoded. They
// are part of the segment format, and have equal bits on every instruction set.

#pragma once

#include <array>
#include <cstddef>
#include <memory>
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

// An orthonormal basis of the principal subspace of the centroids, in which all
// components have about equal variance. Thread-safe.
class PrincipalAxes {
 public:
  PrincipalAxes(Metric metric, MatrixView centroids,
                const ResidualCenter& origin, size_t axis_count);

  // Writes one of `components` per axis. `residual` may be padded.
  void ProjectResidual(std::span<const float> residual,
                       float* components) const;

  // Like ProjectResidual for each row, which must be padded to the rotated
  // dimension.
  void ProjectResiduals(MatrixView residuals, float* components) const;

  // Writes the residuals in the subspace that have these `components`, each
  // padded to the rotated dimension.
  void RestoreResiduals(MatrixView components, float* residuals) const;

  // Returns the components of a centroid's residual from the origin.
  std::span<const float> GetCentroidComponents(size_t index) const {
    return MatrixView{centroid_components_, axis_count_}.GetRow(index);
  }

  std::span<const float> GetAxisValues() const { return axes_; }

 private:
  size_t dimension_;
  size_t axis_count_;
  std::vector<float> axes_;  // [axis][padded input component]
  std::vector<float> transposed_axes_;
  std::vector<float> centroid_components_;
};

// Thread-safe.
class CodeBasis {
 public:
  // `centroids` must outlive the basis.
  CodeBasis(Metric metric, MatrixView centroids);

  // Returns the center that all lists share, which is zero under kDot.
  ResidualCenter GetOrigin() const { return {origin_}; }

  // Returns a centroid, scaled to unit length unless the metric is kL2.
  ResidualCenter GetListCenter(size_t index) const;

  // Returns false under kDot, for an invalid `axis_count`, and if there are too
  // few centroids or dimensions for it.
  bool SupportsAxisCount(size_t axis_count) const;

  // Returns null unless SupportsAxisCount. The first call for each `axis_count`
  // computes the axes.
  const PrincipalAxes* GetPrincipalAxes(size_t axis_count) const;

 private:
  struct LazyAxes {
    std::once_flag flag;
    std::unique_ptr<const PrincipalAxes> axes;
  };

  const Metric metric_;
  const MatrixView centroids_;
  const std::vector<float> origin_;
  mutable std::array<LazyAxes, kMaxAxisCount / kNarrowAxisCount> axes_;
};

}  // namespace sivf
