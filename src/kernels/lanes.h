// Portable vectors of 16 lanes, for the bodies of RunVectorized.

#pragma once

#include <cstddef>
#include <cstdint>

namespace sivf {

inline constexpr size_t kFloatLaneCount = 16;
using Float32x16 [[gnu::vector_size(64)]] = float;
using Int32x16 [[gnu::vector_size(64)]] = int32_t;
using UnalignedFloat32x16 [[gnu::aligned(4), gnu::may_alias]] = Float32x16;

inline constexpr Int32x16 kLaneIndexes = {0, 1, 2,  3,  4,  5,  6,  7,
                                          8, 9, 10, 11, 12, 13, 14, 15};

[[gnu::always_inline]] inline const UnalignedFloat32x16& GetLanes(
    const float* values) {
  return *reinterpret_cast<const UnalignedFloat32x16*>(values);
}

[[gnu::always_inline]] inline UnalignedFloat32x16& GetLanes(float* values) {
  return *reinterpret_cast<UnalignedFloat32x16*>(values);
}

// Returns the sum of the lanes, in one order on every instruction set.
[[gnu::always_inline]] inline float AddLanes(const Float32x16& lanes) {
  const auto eight =
      __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3, 4, 5, 6, 7) +
      __builtin_shufflevector(lanes, lanes, 8, 9, 10, 11, 12, 13, 14, 15);
  const auto four = __builtin_shufflevector(eight, eight, 0, 1, 2, 3) +
                    __builtin_shufflevector(eight, eight, 4, 5, 6, 7);
  return (four[0] + four[2]) + (four[1] + four[3]);
}

}  // namespace sivf
