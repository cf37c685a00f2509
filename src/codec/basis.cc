#include "codec/basis.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <random>
#include <utility>

#include "codec/code_kernels.h"
#include "codec/parallel.h"
#include "codec/point_space.h"
#include "kernels/projection.h"

namespace sivf {
namespace {

constexpr size_t kMaxTrainedAxisCount = 1536;
constexpr float kKeptVarianceShare = 0.998F;
// A smaller sample understates the variance of the trailing axes.
constexpr size_t kTruncationRowsPerAxis = 8;
// Times the mean variance. Keeps the axes of zero variance independent.
constexpr float kRidgeShare = 0.02F;
// The codes need only approximately decorrelated axes in descending order.
constexpr int kIterationCount = 6;
constexpr size_t kTilePointCount = 4;
constexpr size_t kTaskRowCount = 64;

size_t GetWeightIndex(size_t axis, size_t component, size_t padded_dimension) {
  return axis / kFloatLaneCount * kFloatLaneCount * padded_dimension +
         component / 2 * 2 * kFloatLaneCount + axis % kFloatLaneCount * 2 +
         component % 2;
}

// Splits the inner dimension and the columns into tiles that fit the cache.
std::vector<float> MultiplyInTiles(MatrixView left, MatrixView right,
                                   Executor* executor) {
  constexpr size_t kTileSize = 128;
  const size_t row_count = left.GetRowCount();
  std::vector<float> product(row_count * right.dimension);
  VisitRanges(
      executor, right.dimension, kTaskRowCount, [&](size_t begin, size_t end) {
        const size_t width = end - begin;
        std::vector<float> left_tile;
        std::vector<float> right_tile;
        std::vector<float> sums(row_count * width);
        for (size_t first = 0; first < left.dimension; first += kTileSize) {
          const size_t depth = std::min(kTileSize, left.dimension - first);
          left_tile.clear();
          right_tile.clear();
          for (size_t i = 0; i < row_count; ++i) {
            const auto part = left.GetRow(i).subspan(first, depth);
            left_tile.insert(left_tile.end(), part.begin(), part.end());
          }
          for (size_t i = first; i < first + depth; ++i) {
            const auto part = right.GetRow(i).subspan(begin, width);
            right_tile.insert(right_tile.end(), part.begin(), part.end());
          }
          MultiplyMatrices({left_tile, depth}, {right_tile, width},
                           sums.data());
          for (size_t i = 0; i < row_count; ++i) {
            AddScaled(1, &sums[i * width], width,
                      &product[i * right.dimension + begin]);
          }
        }
      });
  return product;
}

// Modified Gram-Schmidt. A tile of rows shares the loads of the earlier ones.
void OrthonormalizeRows(std::vector<float>& values, size_t dimension) {
  constexpr size_t kTileRowCount = 8;
  const size_t row_count = values.size() / dimension;
  RunVectorized([&] {
    for (size_t first = 0; first < row_count; first += kTileRowCount) {
      const size_t end = std::min(row_count, first + kTileRowCount);
      for (size_t i = 0; i < end; ++i) {
        float* const axis = &values[i * dimension];
        if (i >= first) NormalizeValues(dimension, axis);
        for (size_t j = std::max(first, i + 1); j < end; ++j) {
          float* const row = &values[j * dimension];
          AddScaled(-ComputeDot(row, axis, dimension), axis, dimension, row);
        }
      }
    }
  });
}

// Writes the coordinates on the 16 axes of `weights` and `axis_scales`. Those
// of consecutive points are `axis_count` apart.
template <size_t kPointCount, typename Kernels>
SIVF_INLINE void ProjectTile(const Basis::RoundedPoint* points,
                             const int8_t* weights, size_t padded_dimension,
                             const float* axis_scales, size_t axis_count,
                             float* coordinates) {
  // Independent sums hide the latency of the accumulation.
  constexpr size_t kChainCount = kTilePointCount / kPointCount;
  constexpr size_t kPrefetchDistance = 2048;
  Int32x16 sums[kPointCount][kChainCount] = {};
  for (size_t j = 0; j < padded_dimension; j += 2 * kTilePointCount) {
#pragma unroll
    for (size_t pair = 0; pair < kTilePointCount; ++pair) {
      if (pair % 2 == 0) __builtin_prefetch(weights + kPrefetchDistance);
      const auto pairs = __builtin_convertvector(
          LoadLanes<Lanes<int8_t, 32>>(weights), Lanes<int16_t, 32>);
      weights += 2 * kFloatLaneCount;
#pragma unroll
      for (size_t i = 0; i < kPointCount; ++i) {
        Kernels::MultiplyAddPairs(pairs, points[i].values + j + 2 * pair,
                                  sums[i][pair % kChainCount]);
      }
    }
  }
#pragma unroll
  for (size_t i = 0; i < kPointCount; ++i) {
#pragma unroll
    for (size_t chain = 1; chain < kChainCount; ++chain) {
      sums[i][0] += sums[i][chain];
    }
    GetLanes(coordinates + i * axis_count) =
        ConvertToFloats(sums[i][0]) * GetLanes(axis_scales) * points[i].step;
  }
}

}  // namespace

Basis Basis::Train(MatrixView directions, size_t dimension,
                   Executor* executor) {
  const size_t size = directions.dimension;
  std::vector<float> covariance =
      MultiplyInTiles({TransposeMatrix(directions), directions.GetRowCount()},
                      directions, executor);
  float trace = 0;
  for (size_t i = 0; i < dimension; ++i) trace += covariance[i * size + i];
  if (trace < 1) return Basis(size);
  const float ridge = kRidgeShare * trace / dimension;
  for (size_t i = 0; i < dimension; ++i) covariance[i * size + i] += ridge;

  // Orthogonal iteration, from random axes.
  const size_t axis_count = std::min(dimension, kMaxTrainedAxisCount);
  std::vector<float> axes(axis_count * size);
  std::minstd_rand random;
  for (size_t i = 0; i < axes.size(); ++i) {
    if (i % size < dimension) axes[i] = random() * 0x1p-30F - 1;
  }
  OrthonormalizeRows(axes, size);
  std::vector<std::pair<float, size_t>> variances(axis_count);
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    std::vector<float> products =
        MultiplyInTiles({axes, size}, {covariance, size}, executor);
    for (size_t a = 0; a < axis_count; ++a) {
      variances[a] = {
          ComputeDot(&axes[a * size], &products[a * size], size) - ridge, a};
    }
    if (iteration + 1 < kIterationCount) axes = std::move(products);
    OrthonormalizeRows(axes, size);
  }
  std::ranges::sort(variances, std::greater());

  const bool may_truncate =
      directions.GetRowCount() >= kTruncationRowsPerAxis * axis_count;
  size_t kept_count = 0;
  for (float kept_variance = 0;
       kept_count < axis_count &&
       (!may_truncate || kept_count % kPointPadding != 0 ||
        kept_variance < kKeptVarianceShare * trace);) {
    kept_variance += variances[kept_count++].first;
  }
  std::vector<int8_t> weights(RoundUpToMultiple(kept_count, kPointPadding) *
                              size);
  std::vector<int8_t> rounded(size);
  for (size_t a = 0; a < kept_count; ++a) {
    RoundToInt8(&axes[variances[a].second * size], size, rounded.data());
    for (size_t j = 0; j < size; ++j) {
      weights[GetWeightIndex(a, j, size)] = rounded[j];
    }
  }
  return Basis(size, weights);
}

Basis::Basis(size_t padded_dimension, std::span<const int8_t> weights)
    : padded_dimension_(padded_dimension),
      axis_count_(weights.empty() ? padded_dimension
                                  : weights.size() / padded_dimension),
      weights_(weights.begin(), weights.end()) {
  if (IsIdentity()) return;
  // 3.5 standard deviations, for weights whose largest is 3.3 of theirs.
  constexpr float kProductErrorFactor = 0.037F;
  product_error_ =
      kProductErrorFactor / std::sqrt(static_cast<float>(padded_dimension));
  for (size_t axis = 0; axis < axis_count_; ++axis) {
    int32_t squared_norm = 0;
    for (size_t j = 0; j < padded_dimension; ++j) {
      const int8_t weight = weights[GetWeightIndex(axis, j, padded_dimension)];
      squared_norm += weight * weight;
    }
    axis_scales_.push_back(
        1 / std::sqrt(static_cast<float>(std::max(squared_norm, 1))));
  }
}

void Basis::ProjectPoints(const float* points, size_t count,
                          float* coordinates) const {
  if (IsIdentity()) {
    std::copy_n(points, count * padded_dimension_, coordinates);
    return;
  }
  std::vector<int16_t> rounded(kTilePointCount * padded_dimension_);
  std::array<RoundedPoint, kTilePointCount> tile;
  for (size_t first = 0; first < count; first += kTilePointCount) {
    const size_t size = std::min(kTilePointCount, count - first);
    RunVectorized([&] {
      for (size_t i = 0; i < size; ++i) {
        int16_t* const values = &rounded[i * padded_dimension_];
        tile[i] = {values,
                   RoundToInt16(points + (first + i) * padded_dimension_,
                                padded_dimension_, values)};
      }
    });
    ProjectPoints(std::span(tile).first(size),
                  coordinates + first * axis_count_);
  }
}

void Basis::ProjectPoints(std::span<const RoundedPoint> points,
                          float* coordinates) const {
  RunKernel([&]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    for (size_t axis = 0; axis < axis_count_; axis += kFloatLaneCount) {
      for (size_t i = 0; i < points.size();) {
        float* const output = coordinates + i * axis_count_ + axis;
        if (IsIdentity()) {
          GetLanes(output) = ConvertToFloats(LoadLanes<Lanes<int16_t>>(
                                 points[i].values + axis)) *
                             points[i].step;
          ++i;
          continue;
        }
        const int8_t* const weights = &weights_[axis * padded_dimension_];
        if (i + kTilePointCount <= points.size()) {
          ProjectTile<kTilePointCount, Kernels>(
              &points[i], weights, padded_dimension_, &axis_scales_[axis],
              axis_count_, output);
          i += kTilePointCount;
        } else {
          ProjectTile<1, Kernels>(&points[i], weights, padded_dimension_,
                                  &axis_scales_[axis], axis_count_, output);
          ++i;
        }
      }
    }
  });
}

}  // namespace sivf
