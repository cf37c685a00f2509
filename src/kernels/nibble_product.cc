#include "kernels/nibble_product.h"

#include <immintrin.h>

#include <algorithm>
#include <cstring>

#include "kernels/code_scan.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// The kernels take this many words at a time. Their products fit in int16_t:
// 4 words * 4 nibbles * 15 * 128 = 30,720.
constexpr size_t kGroupWordCount = 4;

constexpr size_t GetNibbleShift(size_t component) {
  return component % 4 * 8 + component % kNibblesPerWord / 4 * 4;
}

int32_t LoadFourLevels(const int8_t* levels) {
  int32_t word = 0;
  std::memcpy(&word, levels, sizeof(word));
  return word;
}

void MultiplyBlockScalar(const uint32_t* words, size_t row_count,
                         std::span<const int8_t> levels, int32_t* products) {
  for (size_t row = 0; row < row_count; ++row) {
    int32_t sum = 0;
    for (size_t i = 0; i < levels.size(); ++i) {
      const uint32_t word = words[i / kNibblesPerWord * row_count + row];
      sum += static_cast<int>(word >> GetNibbleShift(i) & 15) * levels[i];
    }
    products[row] = sum;
  }
}

SIVF_TARGET_AVX2 void MultiplyBlockAvx2(const uint32_t* words, size_t row_count,
                                        std::span<const int8_t> levels,
                                        int32_t* products) {
  const __m256i mask = _mm256_set1_epi8(15);
  __m256i sums[2] = {};
  for (const int8_t* level = levels.data();
       level < levels.data() + levels.size();) {
    __m256i pair_sums[2] = {};
#pragma unroll
    for (size_t i = 0; i < kGroupWordCount;
         ++i, words += row_count, level += kNibblesPerWord) {
      const __m256i low = _mm256_set1_epi32(LoadFourLevels(level));
      const __m256i high = _mm256_set1_epi32(LoadFourLevels(level + 4));
#pragma unroll
      for (size_t half = 0; half < 2; ++half) {
        const __m256i nibbles =
            _mm256_loadu_si256(reinterpret_cast<const __m256i*>(words) + half);
        pair_sums[half] = _mm256_add_epi16(
            pair_sums[half],
            _mm256_add_epi16(_mm256_maddubs_epi16(nibbles & mask, low),
                             _mm256_maddubs_epi16(
                                 _mm256_srli_epi32(nibbles, 4) & mask, high)));
      }
    }
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      sums[half] = _mm256_add_epi32(
          sums[half], _mm256_madd_epi16(pair_sums[half], _mm256_set1_epi16(1)));
    }
  }
  std::memcpy(products, sums, sizeof(sums));
}

// High nibbles stay in place, so their products are 16 times too large.
SIVF_TARGET_AVX512 void MultiplyBlockAvx512(const uint32_t* words,
                                            size_t row_count,
                                            std::span<const int8_t> levels,
                                            int32_t* products) {
  const __m512i mask = _mm512_set1_epi8(15);
  __m512i low_sums[kGroupWordCount] = {};
  __m512i high_sums[kGroupWordCount] = {};
  for (const int8_t* level = levels.data();
       level < levels.data() + levels.size();) {
#pragma unroll
    for (size_t i = 0; i < kGroupWordCount;
         ++i, words += row_count, level += kNibblesPerWord) {
      const __m512i nibbles = _mm512_loadu_si512(words);
      low_sums[i] =
          _mm512_dpbusd_epi32(low_sums[i], nibbles & mask,
                              _mm512_set1_epi32(LoadFourLevels(level)));
      high_sums[i] =
          _mm512_dpbusd_epi32(high_sums[i], nibbles & ~mask,
                              _mm512_set1_epi32(LoadFourLevels(level + 4)));
    }
  }
#pragma unroll
  for (size_t i = 1; i < kGroupWordCount; ++i) {
    low_sums[0] = _mm512_add_epi32(low_sums[0], low_sums[i]);
    high_sums[0] = _mm512_add_epi32(high_sums[0], high_sums[i]);
  }
  _mm512_storeu_si512(
      products,
      _mm512_add_epi32(low_sums[0], _mm512_srai_epi32(high_sums[0], 4)));
}

}  // namespace

void PackNibbleRow(std::span<const uint8_t> nibbles, size_t row,
                   size_t row_count, uint32_t* words) {
  const size_t word_count = nibbles.size() / kNibblesPerWord;
  const size_t lane = row % kCodeBlockRowCount;
  const size_t stride = std::min(kCodeBlockRowCount, row_count - (row - lane));
  words += (row - lane) * word_count + lane;
  for (size_t word = 0; word < word_count; ++word) {
    uint32_t halves[2];
    std::memcpy(halves, &nibbles[word * kNibblesPerWord], sizeof(halves));
    words[word * stride] = halves[0] | halves[1] << 4;
  }
}

void MultiplyNibbleRows(const uint32_t* words, size_t row_count,
                        std::span<const int8_t> levels, int32_t* products) {
  const InstructionSet set = GetInstructionSet();
  const auto multiply_block =
      set == InstructionSet::kAvx512 ? MultiplyBlockAvx512
      : set == InstructionSet::kAvx2 ? MultiplyBlockAvx2
                                     : MultiplyBlockScalar;
  const size_t word_count = levels.size() / kNibblesPerWord;
  for (size_t row = 0; row < row_count; row += kCodeBlockRowCount) {
    multiply_block(words + row * word_count,
                   std::min(kCodeBlockRowCount, row_count - row), levels,
                   products + row);
  }
}

}  // namespace sivf
