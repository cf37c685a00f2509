// Writes the bit words of kernels/code_scan.h. Sizes are multiples of
// kBitsPerCodeWord, and results have equal bits on every instruction set.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace sivf {

struct CodeOutput {
  uint32_t& GetFactorWord() const { return words[(word_count - 1) * stride]; }

  uint32_t* words = nullptr;  // Word w is at words[w * stride].
  size_t stride = 0;
  size_t word_count = 0;  // Including the factor word.
};

// Quantizes `vector` uniformly, with a step that suits Gaussian components, and
// sets `levels` to those of the code. Returns the bfloat16 scale at which the
// error is orthogonal to `vector`, so that estimates are unbiased (RaBitQ).
float EncodeVector(std::span<const float> vector, const CodeOutput& output,
                   std::span<float> levels);

// Encodes one more bit per component of `vector`, whose 1-bit code has `levels`
// and `scale`. Replaces `levels` by those of the new code, and returns its
// scale. The error of both codes together is again orthogonal to `vector`.
float EncodeSecondBits(std::span<const float> vector, float scale,
                       const CodeOutput& output, std::span<float> levels);

// Returns the root mean square error of EncodeVector for Gaussian components,
// relative to the scale. Requires `bits_per_component` in [1, 2].
float GetCodeError(float bits_per_component);

}  // namespace sivf
