#include "kernels/code_basis.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "kernels/instruction_set.h"
#include "kernels/projection.h"
#include "kernels/rotation.h"
#include "kernels/screen_codes.h"

namespace sivf {
namespace {

// With fewer centroids or dimensions per axis, a projection gains nothing.
constexpr size_t kMinSizePerAxis = 2;

// Returns the orthonormal Hadamard matrix, which gives uncorrelated components
// equal variance.
std::vector<float> MakeHadamardMatrix(size_t size) {
  std::vector<float> values(size * size,
                            1 / std::sqrt(static_cast<float>(size)));
  for (size_t i = 0; i < values.size(); ++i) {
    if (std::popcount(i / size & i % size) % 2 != 0) values[i] = -values[i];
  }
  return values;
}

// Returns one row per input component, mixed so that all axes have about equal
// variance.
std::vector<float> ComputeTransposedAxes(Metric metric, MatrixView centroids,
                                         size_t axis_count) {
  const Projection projection(metric, centroids, axis_count);
  const MatrixView basis = projection.GetBasis();
  // RotateVector requires more components.
  if (axis_count == kNarrowAxisCount) {
    return MultiplyMatrices(basis,
                            {MakeHadamardMatrix(axis_count), axis_count});
  }
  std::vector<float> values(basis.values.begin(), basis.values.end());
  for (size_t offset = 0; offset < values.size(); offset += axis_count) {
    RotateVector({&values[offset], axis_count});
  }
  return values;
}

}  // namespace

double SubtractCenter(Metric metric, std::span<const float> vector,
                      const ResidualCenter& center, std::span<float> residual) {
  double length = 0;
  double vector_weight = 1;
  double center_weight = center.scale;
  if (metric == Metric::kCosine) {
    vector_weight = 1 / ComputeNorm(vector) / std::numbers::sqrt2;
    center_weight /= std::numbers::sqrt2;
  } else if (metric == Metric::kDot) {
    length = -ComputeDistance(metric, vector, center.vector) * center.scale;
    center_weight *= length;
  }
  RunVectorized([=, subtrahend = center.vector.data()] {
    for (size_t i = 0; i < vector.size(); ++i) {
      residual[i] = static_cast<float>(vector[i] * vector_weight -
                                       subtrahend[i] * center_weight);
    }
  });
  std::ranges::fill(residual.subspan(vector.size()), 0);
  return length;
}

CodeBasis::CodeBasis(Metric metric, MatrixView centroids)
    : metric_(metric),
      centroids_(centroids),
      origin_(metric == Metric::kDot ? std::vector<float>(centroids.dimension)
                                     : ChooseCenter(metric, centroids)) {}

ResidualCenter CodeBasis::GetListCenter(size_t index) const {
  const std::span<const float> centroid = centroids_.GetRow(index);
  const double norm = metric_ == Metric::kL2 ? 1 : ComputeNorm(centroid);
  return {centroid, norm > 0 ? 1 / norm : 0};
}

bool CodeBasis::SupportsAxisCount(size_t axis_count) const {
  return metric_ != Metric::kDot && axis_count > 0 &&
         axis_count <= kMaxAxisCount && axis_count % kNarrowAxisCount == 0 &&
         std::min(centroids_.GetRowCount(), centroids_.dimension) >=
             kMinSizePerAxis * axis_count;
}

std::span<const float> CodeBasis::GetPrincipalAxes(size_t axis_count) const {
  if (!SupportsAxisCount(axis_count)) return {};
  LazyAxes& lazy = axes_[axis_count / kNarrowAxisCount - 1];
  std::call_once(lazy.flag, [&] {
    std::vector<float> transposed =
        ComputeTransposedAxes(metric_, centroids_, axis_count);
    transposed.resize(GetRotatedDimension(centroids_.dimension) * axis_count);
    lazy.values = TransposeMatrix({transposed, axis_count});
  });
  return lazy.values;
}

}  // namespace sivf
