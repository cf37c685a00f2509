// Portable vector code for the bodies of RunVectorized and RunKernel. Sums have
// one order, so results have equal bits on every instruction set. Internal to
// this module. Every `count` is a multiple of kFloatLaneCount.

#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>

#include "kernels/lanes.h"

#define SIVF_INLINE [[gnu::always_inline]] inline
#define SIVF_INLINE_LAMBDA __attribute__((always_inline))

namespace sivf {

template <typename Element, size_t kCount = kFloatLaneCount>
using Lanes [[gnu::vector_size(sizeof(Element) * kCount)]] = Element;

template <typename Vector>
SIVF_INLINE Vector LoadLanes(const void* source) {
  Vector vector;
  std::memcpy(&vector, source, sizeof(vector));
  return vector;
}

template <typename Vector>
SIVF_INLINE void StoreLanes(void* target, Vector vector) {
  std::memcpy(target, &vector, sizeof(vector));
}

SIVF_INLINE Float32x16 BroadcastFloat(float value) {
  return value - Float32x16{};
}

template <typename Vector>
SIVF_INLINE Float32x16 ConvertToFloats(Vector vector) {
  return __builtin_convertvector(vector, Float32x16);
}

SIVF_INLINE Float32x16 ReinterpretAsFloats(Int32x16 bits) {
  return __builtin_bit_cast(Float32x16, bits);
}

SIVF_INLINE Int32x16 ReinterpretAsIntegers(Float32x16 values) {
  return __builtin_bit_cast(Int32x16, values);
}

// These return `right` in a lane in which either is NaN.
SIVF_INLINE Float32x16 SelectMinima(Float32x16 left, Float32x16 right) {
  return left < right ? left : right;
}

SIVF_INLINE Float32x16 SelectMaxima(Float32x16 left, Float32x16 right) {
  return left > right ? left : right;
}

// Rounds to the nearest integer, with ties to even. Requires magnitudes below
// 2^22.
SIVF_INLINE Int32x16 RoundToIntegers(Float32x16 values) {
  constexpr float kShift = 0x1.8p23F;
  return ReinterpretAsIntegers(values + kShift) -
         std::bit_cast<int32_t>(kShift);
}

// Writes `values` times `scale`, rounded.
template <typename Integer>
SIVF_INLINE void RoundValues(const float* values, size_t count, float scale,
                             Integer* rounded) {
  for (size_t i = 0; i < count; i += kFloatLaneCount) {
    StoreLanes(rounded + i, __builtin_convertvector(
                                RoundToIntegers(GetLanes(values + i) * scale),
                                Lanes<Integer>));
  }
}

SIVF_INLINE float ComputeDot(const float* left, const float* right,
                             size_t count) {
  // Two sums hide the latency of addition.
  Float32x16 even_sums = {};
  Float32x16 odd_sums = {};
  size_t i = 0;
  for (; i + kFloatLaneCount < count; i += 2 * kFloatLaneCount) {
    even_sums += GetLanes(left + i) * GetLanes(right + i);
    odd_sums += GetLanes(left + i + kFloatLaneCount) *
                GetLanes(right + i + kFloatLaneCount);
  }
  if (i < count) even_sums += GetLanes(left + i) * GetLanes(right + i);
  return AddLanes(Float32x16{even_sums + odd_sums});
}

SIVF_INLINE float ComputeMaxMagnitude(const float* values, size_t count) {
  Int32x16 maxima = {};
  for (size_t i = 0; i < count; i += kFloatLaneCount) {
    maxima = __builtin_elementwise_max(
        maxima,
        LoadLanes<Int32x16>(values + i) & std::numeric_limits<int32_t>::max());
  }
  return std::bit_cast<float>(__builtin_reduce_max(maxima));
}

SIVF_INLINE void AddScaled(float scale, const float* addend, size_t count,
                           float* sum) {
  for (size_t i = 0; i < count; i += kFloatLaneCount) {
    GetLanes(sum + i) += scale * GetLanes(addend + i);
  }
}

SIVF_INLINE void ScaleValues(float scale, size_t count, float* values) {
  for (size_t i = 0; i < count; i += kFloatLaneCount) {
    GetLanes(values + i) *= scale;
  }
}

// Added to a squared length in a divisor. Shorter lengths carry no information.
inline constexpr float kMinSquaredLength = 1e-30F;

// Returns the scale of `decoded` that best approximates `residual`, or 0 if
// that is negative. `decoded` approximates a direction.
SIVF_INLINE float FitScale(const float* residual, const float* decoded,
                           size_t count) {
  constexpr float kMinSquaredNorm = 1e-4F;
  return std::max(0.0F, ComputeDot(residual, decoded, count)) /
         std::max(ComputeDot(decoded, decoded, count), kMinSquaredNorm);
}

// Scales `values` to length 1, unless they are zero.
SIVF_INLINE void NormalizeValues(size_t count, float* values) {
  ScaleValues(
      1 / std::sqrt(ComputeDot(values, values, count) + kMinSquaredLength),
      count, values);
}

// Rounds `values` to integers whose norm is about 32,000, so that their product
// with an int8 vector fits int32. Returns the value of the integer 1.
SIVF_INLINE float RoundToInt16(const float* values, size_t count,
                               int16_t* rounded) {
  constexpr float kNorm = 32000;
  const float step =
      std::sqrt(ComputeDot(values, values, count) + kMinSquaredLength) / kNorm;
  RoundValues(values, count, 1 / step, rounded);
  return step;
}

// Rounds `values` to integers up to 127. Returns the value of the integer 1.
SIVF_INLINE float RoundToInt8(const float* values, size_t count,
                              int8_t* rounded) {
  const float step =
      std::max(ComputeMaxMagnitude(values, count), kMinSquaredLength) /
      std::numeric_limits<int8_t>::max();
  RoundValues(values, count, 1 / step, rounded);
  return step;
}

}  // namespace sivf
