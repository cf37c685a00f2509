// Stores the 32-bit lanes that a mask selects contiguously. A whole register is
// written at `output`.

#pragma once

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstdint>

#include "kernels/instruction_set.h"

namespace sivf {

inline constexpr size_t kAvx2WordCount = 8;

// Byte i of element m is the index of the i-th set bit of m.
inline constexpr auto kSetBitIndexes = [] {
  std::array<uint64_t, 1 << kAvx2WordCount> table = {};
  for (size_t mask = 1; mask < table.size(); ++mask) {
    table[mask] = table[mask & (mask - 1)] << 8 | std::countr_zero(mask);
  }
  return table;
}();

// Returns the `lanes` argument of StoreSelectedAvx2.
SIVF_TARGET_AVX2 inline __m256i SelectLanesAvx2(uint8_t mask) {
  return _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(kSetBitIndexes[mask]));
}

SIVF_TARGET_AVX2 inline void StoreSelectedAvx2(__m256i lanes, const void* input,
                                               void* output) {
  _mm256_storeu_si256(
      static_cast<__m256i*>(output),
      _mm256_permutevar8x32_epi32(
          _mm256_loadu_si256(static_cast<const __m256i*>(input)), lanes));
}

SIVF_TARGET_AVX512 inline void StoreSelectedAvx512(__mmask16 mask,
                                                   const void* input,
                                                   void* output) {
  const __m512i words = _mm512_loadu_si512(input);
  _mm512_storeu_si512(output, _mm512_mask_compress_epi32(words, mask, words));
}

}  // namespace sivf
