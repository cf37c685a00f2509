// The fixed pseudorandom rotation that precedes quantization. It is part of the
// segment format: a change requires a new format version.

#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace sivf {

inline constexpr size_t kMaxRotatedDimension = 4096;

// Returns the size to which a vector is padded with zeros before rotation: a
// multiple of 32, and at least 64 so that the result is close to Gaussian.
constexpr size_t GetRotatedDimension(size_t dimension) {
  return std::max<size_t>(64, (dimension + 31) / 32 * 32);
}

// Applies an orthogonal transform in O(n log n) operations, with equal bits on
// every instruction set. Requires a size that GetRotatedDimension returned, at
// most kMaxRotatedDimension.
void RotateVector(std::span<float> vector);

}  // namespace sivf
