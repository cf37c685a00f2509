#include "kernels/projection.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>

#include "kernels/instruction_set.h"
#include "kernels/screen_codes.h"

namespace sivf {
namespace {

// These two determine how much variance the basis captures.
constexpr size_t kSampleRowsPerComponent = 16;
constexpr int kPowerIterations = 3;

// No float32 sum overflows in the projection of a shorter residual.
constexpr double kMaxResidualNorm = 0x1p50;
// Twice the float32 unit roundoff.
constexpr double kRoundoff = 0x1p-23;
// Covers all float64 rounding, including that of the canonical distance.
constexpr double kRelativeMargin = 0x1p-20;
// Covers normalization and the rounding of the canonical cosine distance.
constexpr double kCosineMargin = 0x1p-19;
// Covers float32 underflow.
constexpr double kUnderflowMargin = 0x1p-100;

// Gram-Schmidt. A row that depends on the previous ones becomes zero.
void OrthonormalizeRows(std::span<float> values, size_t dimension) {
  // Below this share of its norm, the rest of a row is mostly rounding error.
  constexpr double kMinIndependentShare = 1e-4;
  for (size_t offset = 0; offset < values.size(); offset += dimension) {
    const std::span<float> row = values.subspan(offset, dimension);
    const double initial_norm = ComputeNorm(row);
    for (size_t previous = 0; previous < offset; previous += dimension) {
      const std::span<const float> axis = values.subspan(previous, dimension);
      const auto product = static_cast<float>(ComputeProduct(row, axis));
      for (size_t i = 0; i < dimension; ++i) row[i] -= product * axis[i];
    }
    const double norm = ComputeNorm(row);
    const bool is_independent = norm > kMinIndependentShare * initial_norm;
    for (float& value : row) {
      value = is_independent ? static_cast<float>(value / norm) : 0;
    }
  }
}

// Applies Gershgorin's theorem to the products of the rows.
double BoundSpectralNorm(MatrixView matrix) {
  double max_sum = 1;
  for (size_t i = 0; i < matrix.GetRowCount(); ++i) {
    double sum = 0;
    for (size_t j = 0; j < matrix.GetRowCount(); ++j) {
      sum += std::abs(ComputeProduct(matrix.GetRow(i), matrix.GetRow(j)));
    }
    max_sum = std::max(max_sum, sum);
  }
  return std::sqrt(max_sum) * (1 + kRelativeMargin);
}

// Writes kColumnCount columns of the products of `matrix` and the kVectorCount
// consecutive `vectors`, which share its loads.
template <size_t kVectorCount, size_t kColumnCount = kProjectionDimensionStep>
[[gnu::always_inline]] inline void MultiplyColumns(const float* vectors,
                                                   size_t size,
                                                   MatrixView matrix,
                                                   size_t column,
                                                   float* output) {
  using Lanes = float __attribute__((ext_vector_type(kColumnCount)));
  using Sums = Lanes[kVectorCount];
  const auto add_row = [&](size_t row, Sums& sums) {
    Lanes values;
    std::memcpy(&values, &matrix.values[row * matrix.dimension + column],
                sizeof(values));
#pragma unroll
    for (size_t i = 0; i < kVectorCount; ++i) {
      sums[i] += vectors[i * size + row] * values;
    }
  };
  // Two sums hide the latency of addition.
  Sums even_sums = {};
  Sums odd_sums = {};
  for (size_t row = 1; row < size; row += 2) {
    add_row(row - 1, even_sums);
    add_row(row, odd_sums);
  }
  if (size % 2 != 0) add_row(size - 1, even_sums);
#pragma unroll
  for (size_t i = 0; i < kVectorCount; ++i) {
    const Lanes sum = even_sums[i] + odd_sums[i];
    std::memcpy(output + i * matrix.dimension + column, &sum, sizeof(sum));
  }
}

// Multiplies the complete tiles of kRowCount rows, and returns their rows.
template <size_t kRowCount, size_t kColumnCount>
size_t MultiplyTiles(MatrixView left, MatrixView right, float* output) {
  const size_t tiled_count = left.GetRowCount() / kRowCount * kRowCount;
  RunVectorized([=] {
    for (size_t i = 0; i < tiled_count; i += kRowCount) {
      for (size_t column = 0; column < right.dimension;
           column += kColumnCount) {
        MultiplyColumns<kRowCount, kColumnCount>(left.GetRow(i).data(),
                                                 left.dimension, right, column,
                                                 output + i * right.dimension);
      }
    }
  });
  return tiled_count;
}

}  // namespace

void MultiplyVector(std::span<const float> vector, MatrixView matrix,
                    float* output) {
  RunVectorized([=] {
    for (size_t column = 0; column < matrix.dimension;
         column += kProjectionDimensionStep) {
      MultiplyColumns<1>(vector.data(), vector.size(), matrix, column, output);
    }
  });
}

void MultiplyMatrices(MatrixView left, MatrixView right, float* output) {
  // The sums of a tile must fit in the registers.
  const size_t tiled_count =
      GetInstructionSet() == InstructionSet::kAvx512
          ? MultiplyTiles<4, kProjectionDimensionStep>(left, right, output)
          : MultiplyTiles<3, kProjectionDimensionStep / 2>(left, right, output);
  for (size_t i = tiled_count; i < left.GetRowCount(); ++i) {
    MultiplyVector(left.GetRow(i), right, output + i * right.dimension);
  }
}

std::vector<float> MultiplyMatrices(MatrixView left, MatrixView right) {
  std::vector<float> product(left.GetRowCount() * right.dimension);
  MultiplyMatrices(left, right, product.data());
  return product;
}

std::vector<float> TransposeMatrix(MatrixView matrix) {
  const size_t row_count = matrix.GetRowCount();
  std::vector<float> transposed(matrix.values.size());
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t i = 0; i < matrix.dimension; ++i) {
      transposed[i * row_count + row] = matrix.GetRow(row)[i];
    }
  }
  return transposed;
}

Projection::Projection(Metric metric, MatrixView rows, size_t output_dimension)
    : metric_(metric), output_dimension_(output_dimension) {
  const std::vector<float> values = SampleResiduals(rows);
  const MatrixView sample = {values, rows.dimension};
  const std::vector<float> columns = TransposeMatrix(sample);
  // Subspace iteration, starting from evenly spaced rows of the sample.
  std::vector<float> axes;
  for (size_t i = 0; i < output_dimension; ++i) {
    const auto row = sample.GetRow(i * sample.GetRowCount() / output_dimension);
    axes.insert(axes.end(), row.begin(), row.end());
  }
  for (int iteration = 0;; ++iteration) {
    OrthonormalizeRows(axes, rows.dimension);
    basis_ = TransposeMatrix({axes, rows.dimension});
    if (iteration == kPowerIterations) break;
    const std::vector<float> weights =
        MultiplyMatrices(sample, {basis_, output_dimension});
    if (const double total = ComputeProduct(values, values); total > 0) {
      variance_share_ = ComputeProduct(weights, weights) / total;
    }
    const std::vector<float> product = MultiplyMatrices(
        {columns, sample.GetRowCount()}, {weights, output_dimension});
    axes = TransposeMatrix({product, output_dimension});
  }
  stretch_ = BoundSpectralNorm({axes, rows.dimension});
}

// Chooses the center and returns unit residuals, so that no product overflows
// and no outlier dominates the basis.
std::vector<float> Projection::SampleResiduals(MatrixView rows) {
  center_ = ChooseCenter(metric_, rows);
  const size_t sample_count =
      std::min(rows.GetRowCount(), kSampleRowsPerComponent * output_dimension_);
  std::vector<float> values(sample_count * rows.dimension);
  for (size_t i = 0; i < sample_count; ++i) {
    const std::span residual(&values[i * rows.dimension], rows.dimension);
    ComputeResidual(metric_, rows.GetRow(i * rows.GetRowCount() / sample_count),
                    center_, residual.data());
    const double norm = ComputeNorm(residual);
    for (float& value : residual) {
      value = std::isnormal(norm) ? static_cast<float>(value / norm) : 0;
    }
  }
  return values;
}

double Projection::ProjectVector(std::span<const float> vector,
                                 std::span<float> residual,
                                 std::span<float> output) const {
  const double error = PrepareResidual(vector, residual);
  MultiplyVector(residual, GetBasis(), output.data());
  return error;
}

std::vector<double> Projection::ProjectVectors(MatrixView vectors,
                                               std::span<float> outputs) const {
  // The residuals of this many vectors stay in the cache.
  constexpr size_t kBatchSize = 48;
  const size_t dimension = vectors.dimension;
  std::vector<double> errors(vectors.GetRowCount());
  std::vector<float> residuals;
  for (size_t first = 0; first < errors.size(); first += kBatchSize) {
    const size_t count = std::min(kBatchSize, errors.size() - first);
    residuals.resize(count * dimension);
    for (size_t i = 0; i < count; ++i) {
      errors[first + i] = PrepareResidual(
          vectors.GetRow(first + i), {&residuals[i * dimension], dimension});
    }
    MultiplyMatrices({residuals, dimension}, GetBasis(),
                     &outputs[first * output_dimension_]);
  }
  return errors;
}

double Projection::PrepareResidual(std::span<const float> vector,
                                   std::span<float> residual) const {
  ComputeResidual(metric_, vector, center_, residual.data());
  const double norm = ComputeNorm(residual);
  if (norm > kMaxResidualNorm) {
    std::ranges::fill(residual, 0);
    return std::numeric_limits<double>::infinity();
  }
  return stretch_ * norm * kRoundoff * static_cast<double>(vector.size() + 2) *
             std::sqrt(static_cast<double>(output_dimension_)) +
         kUnderflowMargin;
}

double Projection::BoundDistance(double separation) const {
  return stretch_ * (separation * (1 + kRelativeMargin) +
                     (metric_ == Metric::kCosine ? kCosineMargin : 0));
}

}  // namespace sivf
