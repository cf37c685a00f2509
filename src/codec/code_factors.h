// The words that hold a code's factors. They are truncated float32 numbers, so
// that neither an outlier overflows nor a tight cluster underflows them.

#pragma once

#include <bit>
#include <cmath>
#include <cstdint>

#include "codec/vector_math.h"

namespace sivf {

// One kind of word has a signed term of a score in its high 20 bits, and a
// length, which has no sign bit, in the low 12.
inline constexpr uint32_t kLengthMask = 0xFFF;
inline constexpr int kLengthShift = 19;

// Returns the bits of the nearest length. Requires `length` >= 0.
inline uint32_t PackLength(float length) {
  const uint32_t half_unit = uint32_t{1} << (kLengthShift - 1);
  return ((std::bit_cast<uint32_t>(length) + half_unit) >> kLengthShift) &
         kLengthMask;
}

inline float RoundLength(float length) {
  return std::bit_cast<float>(PackLength(length) << kLengthShift);
}

// Returns the bits of a term that is lower than `term` by more than the
// rounding error of a float32 sum.
inline uint32_t PackTerm(float term) {
  const auto bits = std::bit_cast<uint32_t>(term - std::abs(term) * 0x1p-20F);
  return (term < 0 ? bits + kLengthMask : bits) & ~kLengthMask;
}

inline float RoundTermDown(float term) {
  return std::bit_cast<float>(PackTerm(term));
}

SIVF_INLINE Float32x16 UnpackTerms(Int32x16 words) {
  return ReinterpretAsFloats(words & static_cast<int32_t>(~kLengthMask));
}

SIVF_INLINE Float32x16 UnpackLengths(Int32x16 words) {
  return ReinterpretAsFloats((words & kLengthMask) << kLengthShift);
}

// The other kind has two bfloat16 scales.
inline constexpr int kScaleBitCount = 16;
inline constexpr uint32_t kHighScaleMask = 0xFFFF0000;

inline float RoundScale(float scale) {
  const uint32_t half_unit = uint32_t{1} << (kScaleBitCount - 1);
  return std::bit_cast<float>((std::bit_cast<uint32_t>(scale) + half_unit) &
                              kHighScaleMask);
}

// Requires results of RoundScale.
inline uint32_t PackScales(float high, float low) {
  return std::bit_cast<uint32_t>(high) |
         std::bit_cast<uint32_t>(low) >> kScaleBitCount;
}

SIVF_INLINE Float32x16 UnpackHighScales(Int32x16 words) {
  return ReinterpretAsFloats(words & static_cast<int32_t>(kHighScaleMask));
}

SIVF_INLINE Float32x16 UnpackLowScales(Int32x16 words) {
  return ReinterpretAsFloats(words << kScaleBitCount);
}

}  // namespace sivf
