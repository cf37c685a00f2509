#include "kernels/projection_filter.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// journal/projection-filter.md has the measurements behind these constants.
constexpr size_t kMinRowCount = 2048;
constexpr size_t kMinDimension = 2 * kProjectionDimensionStep;
constexpr size_t kDimensionsPerCode = 4;
constexpr double kMinVarianceShare = 0.8;

// The scale covers this many rows; the components of others are clamped.
constexpr size_t kScaleSampleRows = 256;
// Keeps the inverse of the scale a finite float32 number.
constexpr float kMinMagnitude = 0x1p-60F;
// In code units: covers the float32 rounding of scaling and of the error.
constexpr double kQuantizationMargin = 0x1p-8;

ScreenTile GetAllBlocks(const ScreenRowCodes& codes, MatrixView rows) {
  ScreenTile blocks = codes.GetTile(0, 1);
  blocks.block_count = rows.GetRowCount() / kScreenBlockRows;
  return blocks;
}

// Memory for the projection of one vector at a time.
struct ProjectionBuffers {
  ProjectionBuffers(const Projection& projection, size_t dimension)
      : projection(projection),
        residual(dimension),
        output(projection.GetOutputDimension()) {}

  double ProjectVector(std::span<const float> vector) {
    return projection.ProjectVector(vector, residual, output);
  }

  const Projection& projection;
  std::vector<float> residual;
  std::vector<float> output;
};

}  // namespace

std::unique_ptr<const ProjectionFilter> ProjectionFilter::Create(
    Metric metric, MatrixView rows, const ScreenRowCodes& codes) {
  if (metric == Metric::kDot || rows.GetRowCount() < kMinRowCount ||
      rows.dimension < kMinDimension) {
    return nullptr;
  }
  const size_t code_count =
      std::clamp(rows.dimension / kDimensionsPerCode /
                     kProjectionDimensionStep * kProjectionDimensionStep,
                 kProjectionDimensionStep, kMaxProjectionDimension);
  Projection projection(metric, rows, code_count);
  if (projection.GetVarianceShare() < kMinVarianceShare) return nullptr;
  return std::unique_ptr<const ProjectionFilter>(
      new ProjectionFilter(std::move(projection), rows, codes));
}

ProjectionFilter::ProjectionFilter(Projection projection, MatrixView rows,
                                   const ScreenRowCodes& screen_codes)
    : projection_(std::move(projection)),
      row_screen_(GetAllBlocks(screen_codes, rows)) {
  ProjectionBuffers buffers(projection_, rows.dimension);
  float magnitude = kMinMagnitude;
  for (size_t i = 0; i < kScaleSampleRows; ++i) {
    buffers.ProjectVector(
        rows.GetRow(i * rows.GetRowCount() / kScaleSampleRows));
    for (const float value : buffers.output) {
      magnitude = std::max(magnitude, std::abs(value));
    }
  }
  inverse_scale_ = INT8_MAX / magnitude;

  const size_t block_count = rows.GetRowCount() / kScreenBlockRows;
  const size_t group_count =
      projection_.GetOutputDimension() / kScreenGroupComponents;
  half_norms_.resize((block_count + kScreenTileBlocks - 1) / kScreenTileBlocks *
                     kScreenTileBlocks);
  group_buffer_.emplace(half_norms_.size() * group_count *
                        sizeof(ScreenCodeGroup));
  groups_ = {
      reinterpret_cast<ScreenCodeGroup*>(group_buffer_->GetBytes().data()),
      half_norms_.size() * group_count};
  std::array<int8_t, kMaxProjectionDimension> codes{};
  for (size_t row = 0; row < block_count * kScreenBlockRows; ++row) {
    const double rounding_error = buffers.ProjectVector(rows.GetRow(row));
    const auto [error, squared_norm] =
        QuantizeProjection(buffers.output, /*step=*/1, codes.data());
    row_error_ = std::max(row_error_, error + rounding_error * inverse_scale_);
    const size_t block = row / kScreenBlockRows;
    const size_t lane = row % kScreenBlockRows;
    half_norms_[block].values[lane] = squared_norm / 2;
    StoreRowCodes(codes.data(), lane,
                  {&groups_[block * group_count], group_count});
  }
}

ProjectionFilter::QuantizedProjection ProjectionFilter::QuantizeProjection(
    std::span<const float> values, int step, int8_t* codes) const {
  constexpr size_t kLaneCount = kProjectionDimensionStep;
  using FloatLanes = float __attribute__((ext_vector_type(kLaneCount)));
  using IntLanes = int32_t __attribute__((ext_vector_type(kLaneCount)));
  using CodeLanes = int8_t __attribute__((ext_vector_type(kLaneCount)));
  // Squared errors are summed as integers of this unit, rounded up.
  constexpr float kErrorUnits = 0x1p16F;
  return RunVectorized([=, inverse_scale = inverse_scale_] {
    const auto step_size = static_cast<float>(step);
    IntLanes squares = 0;
    IntLanes error_squares = 0;
    for (size_t i = 0; i < values.size(); i += kLaneCount) {
      FloatLanes scaled;
      std::memcpy(&scaled, &values[i], sizeof(scaled));
      // Clamping to a box brings no two points farther apart.
      scaled = __builtin_elementwise_min(
          __builtin_elementwise_max(scaled * inverse_scale,
                                    FloatLanes(-INT8_MAX)),
          FloatLanes(INT8_MAX));
      const FloatLanes rounded =
          __builtin_elementwise_roundeven(scaled * (1 / step_size));
      const FloatLanes errors = scaled - rounded * step_size;
      const auto integers = __builtin_convertvector(rounded, IntLanes);
      const auto bytes = __builtin_convertvector(integers, CodeLanes);
      std::memcpy(codes + i, &bytes, sizeof(bytes));
      squares += integers * integers;
      error_squares +=
          __builtin_convertvector(errors * errors * kErrorUnits, IntLanes) + 1;
    }
    return QuantizedProjection{
        .error = std::sqrt(__builtin_reduce_add(error_squares) /
                           double{kErrorUnits}) +
                 kQuantizationMargin,
        .squared_norm = __builtin_reduce_add(squares) * step * step};
  });
}

void ProjectionFilter::ComputeLevels(const ScreenKernel& kernel,
                                     MatrixView queries, uint8_t* levels,
                                     double* errors) const {
  const size_t code_count = projection_.GetOutputDimension();
  const int step = GetFilterQueryStep(kernel.max_query_code);
  ProjectionBuffers buffers(projection_, queries.dimension);
  std::vector<int8_t> codes(queries.GetRowCount() * code_count);
  std::vector<ScreenQuery> encoded_queries(queries.GetRowCount());
  for (size_t i = 0; i < encoded_queries.size(); ++i) {
    const std::span query_codes(&codes[i * code_count], code_count);
    const double rounding_error = buffers.ProjectVector(queries.GetRow(i));
    const auto [error, squared_norm] =
        QuantizeProjection(buffers.output, step, query_codes.data());
    errors[i] = error + rounding_error * inverse_scale_ + row_error_;
    encoded_queries[i] = {
        .codes = query_codes.data(),
        .initial_sum =
            -squared_norm / (2 * step) -
            kScreenRowCodeOffset *
                std::accumulate(query_codes.begin(), query_codes.end(), 0)};
  }
  kernel.compute_levels({groups_, half_norms_}, encoded_queries, levels);
  for (size_t i = 0; i < encoded_queries.size();
       ++i, levels += GetLevelCount()) {
    std::fill(levels + row_screen_.GetRowCount(), levels + GetLevelCount(),
              kMaxFilterLevel);
  }
}

uint8_t ProjectionFilter::GetLevelLimit(double error, double threshold) const {
  const double reach =
      projection_.BoundDistance(threshold) * inverse_scale_ + error;
  return static_cast<uint8_t>(std::min<double>(
      reach * reach / (2 * kFilterLevelWidth), kMaxFilterLevel));
}

}  // namespace sivf
