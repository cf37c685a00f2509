// Conversions between float32 values and IEEE 754 binary16 bytes, which need no
// alignment.

#pragma once

#include <cstddef>
#include <span>

namespace sivf {

inline constexpr size_t kFloat16ByteCount = 2;

// Returns whether float16 represents each of the finite `values` exactly.
bool AreExactInFloat16(std::span<const float> values);

// Writes `values`, rounded to float16.
void NarrowToFloat16(std::span<const float> values, char* output);

// Fills `values` from as many float16 values.
void WidenFloat16(const char* input, std::span<float> values);

}  // namespace sivf
