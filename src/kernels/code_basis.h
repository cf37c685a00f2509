// The coordinates in which the segments of one routing model are encoded. They
// are part of the segment format, and have equal bits on every instruction set.

#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

inline constexpr size_t kPrincipalDimension = 32;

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
                const ResidualCenter& origin);

  // Writes kPrincipalDimension `components`. `residual` may be padded.
  void ProjectResidual(std::span<const float> residual,
                       float* components) const;

  // Writes the residual in the subspace that has these `components`, padded to
  // the rotated dimension.
  void RestoreResidual(std::span<const float> components,
                       float* residual) const;

  // Returns the components of a centroid's residual from the origin.
  std::span<const float> GetCentroidComponents(size_t index) const {
    return MatrixView{centroid_components_, kPrincipalDimension}.GetRow(index);
  }

  std::span<const float> GetAxisValues() const { return axes_; }

 private:
  size_t dimension_;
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

  // Returns null under kDot, and for few centroids or dimensions. The first
  // call computes the axes.
  const PrincipalAxes* GetPrincipalAxes() const;

 private:
  const Metric metric_;
  const MatrixView centroids_;
  const std::vector<float> origin_;
  mutable std::once_flag axes_flag_;
  mutable std::unique_ptr<const PrincipalAxes> axes_;
};

}  // namespace sivf
