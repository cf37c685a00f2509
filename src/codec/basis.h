#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "codec/aligned_vector.h"
#include "kernels/matrix.h"

namespace sivf {

// Maps points to their coordinates on principal axes, which are int8 vectors
// scaled to length 1, or else to themselves. Results have equal bits on every
// instruction set. Thread-safe.
class Basis {
 public:
  // Keeps the leading axes of the covariance of `directions`, which have length
  // 1 or 0 and a padded dimension. `executor` may be null.
  static Basis Train(MatrixView directions, size_t dimension,
                     Executor* executor);

  // `weights` come from GetWeights. Without any, the basis is the identity.
  explicit Basis(size_t padded_dimension, std::span<const int8_t> weights = {});

  bool IsIdentity() const { return weights_.empty(); }
  // Returns a multiple of kPointPadding.
  size_t GetAxisCount() const { return axis_count_; }
  // The rounded axes are not exactly orthogonal. Returns by how much that may
  // change the inner product of two directions.
  float GetProductError() const { return product_error_; }
  std::span<const int8_t> GetWeights() const { return weights_; }

  // Writes the coordinates of `count` consecutive points.
  void ProjectPoints(const float* points, size_t count,
                     float* coordinates) const;

  // A point as the result of RoundToInt16.
  struct RoundedPoint {
    const int16_t* values;
    float step;
  };

  // The same for rounded points. It reads the axes from memory once.
  void ProjectPoints(std::span<const RoundedPoint> points,
                     float* coordinates) const;

 private:
  size_t padded_dimension_;
  size_t axis_count_;
  float product_error_ = 0;
  // By group of 16 axes, pair of components, axis and component.
  AlignedVector<int8_t> weights_;
  std::vector<float> axis_scales_;
};

}  // namespace sivf
