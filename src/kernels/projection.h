#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "kernels/distance.h"
#include "kernels/matrix.h"

namespace sivf {

// The output dimension is a multiple of the step. A ProjectionFilter has at
// most the maximum.
inline constexpr size_t kProjectionDimensionStep = 32;
inline constexpr size_t kMaxProjectionDimension = 128;

// Writes the product of the row `vector` and `matrix` to `output`, with equal
// bits on every instruction set. Requires that the dimension of `matrix` is a
// multiple of kProjectionDimensionStep.
void MultiplyVector(std::span<const float> vector, MatrixView matrix,
                    float* output);

// Writes or returns the results of MultiplyVector for the rows of `left`.
void MultiplyMatrices(MatrixView left, MatrixView right, float* output);
std::vector<float> MultiplyMatrices(MatrixView left, MatrixView right);

std::vector<float> TransposeMatrix(MatrixView matrix);

// Maps vectors to the principal components of a set of rows. The distance of
// two outputs bounds the separation of their inputs from below, whatever the
// rows are. Thread-safe.
class Projection {
 public:
  // Requires kL2 or kCosine, and at least `output_dimension` valid `rows`.
  Projection(Metric metric, MatrixView rows, size_t output_dimension);

  size_t GetOutputDimension() const { return output_dimension_; }

  // Returns one row per input component. CodeBasis makes its bits part of the
  // segment format.
  MatrixView GetBasis() const { return {basis_, output_dimension_}; }

  // Returns the share of a typical residual's squared norm that is kept.
  double GetVarianceShare() const { return variance_share_; }

  // Writes the projection of a valid `vector` to `output` and returns a bound
  // of its rounding error. If that is infinite, `output` is zero. `residual` is
  // scratch memory of the size of `vector`.
  double ProjectVector(std::span<const float> vector, std::span<float> residual,
                       std::span<float> output) const;

  // The same for each of `vectors`, in less time. Returns the errors.
  std::vector<double> ProjectVectors(MatrixView vectors,
                                     std::span<float> outputs) const;

  // Returns the largest distance that the unrounded projections of two vectors
  // with at most this `separation` can have.
  double BoundDistance(double separation) const;

 private:
  std::vector<float> SampleResiduals(MatrixView rows);
  // Writes the residual of `vector`, or zeros if the error that this returns is
  // infinite.
  double PrepareResidual(std::span<const float> vector,
                         std::span<float> residual) const;

  const Metric metric_;
  const size_t output_dimension_;
  std::vector<float> center_;
  std::vector<float> basis_;  // [input component][output component]
  double variance_share_ = 1;
  double stretch_ = 0;  // At least the spectral norm of `basis_`.
};

}  // namespace sivf
