// Approximations whose bits, unlike those of <cmath>, are equal on every
// machine.

#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace sivf {

// Returns about 2^`exponent`. The exponent is clamped to [-100, 100].
inline float ComputePowerOfTwo(float exponent) {
  const float biased = std::clamp(exponent, -100.0F, 100.0F) + 127;
  const auto whole = static_cast<int32_t>(biased);
  const float fraction = biased - static_cast<float>(whole);
  return std::bit_cast<float>(whole << 23) *
         (1 + (fraction * (0.6565F + (0.3435F * fraction))));
}

// Returns about log2(`value`): the bits of a float are nearly linear in its
// logarithm.
inline float ComputeBinaryLogarithm(float value) {
  return static_cast<float>(std::bit_cast<int32_t>(value) -
                            std::bit_cast<int32_t>(1.0F)) *
         0x1p-23F;
}

}  // namespace sivf
