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

PrincipalAxes::PrincipalAxes(Metric metric, MatrixView centroids,
                             const ResidualCenter& origin)
    : dimension_(centroids.dimension),
      transposed_axes_(MultiplyMatrices(
          Projection(metric, centroids, kPrincipalDimension).GetBasis(),
          {MakeHadamardMatrix(kPrincipalDimension), kPrincipalDimension})),
      centroid_components_(centroids.GetRowCount() * kPrincipalDimension) {
  transposed_axes_.resize(GetRotatedDimension(dimension_) *
                          kPrincipalDimension);
  axes_ = TransposeMatrix({transposed_axes_, kPrincipalDimension});
  std::vector<float> residual(dimension_);
  for (size_t i = 0; i < centroids.GetRowCount(); ++i) {
    SubtractCenter(metric, centroids.GetRow(i), origin, residual);
    ProjectResidual(residual, &centroid_components_[i * kPrincipalDimension]);
  }
}

void PrincipalAxes::ProjectResidual(std::span<const float> residual,
                                    float* components) const {
  MultiplyVector(residual.first(dimension_),
                 {transposed_axes_, kPrincipalDimension}, components);
}

void PrincipalAxes::RestoreResidual(std::span<const float> components,
                                    float* residual) const {
  MultiplyVector(components, {axes_, GetRotatedDimension(dimension_)},
                 residual);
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

const PrincipalAxes* CodeBasis::GetPrincipalAxes() const {
  std::call_once(axes_flag_, [this] {
    if (metric_ != Metric::kDot &&
        std::min(centroids_.GetRowCount(), centroids_.dimension) >=
            kMinSizePerAxis * kPrincipalDimension) {
      axes_ = std::make_unique<PrincipalAxes>(metric_, centroids_, GetOrigin());
    }
  });
  return axes_.get();
}

}  // namespace sivf
