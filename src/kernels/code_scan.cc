#include "kernels/code_scan.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <utility>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr int kNibblesPerSignWord = 8;

// Returns what a row's sum must start from to cancel the tables' bias.
int GetInitialSum(size_t word_count) {
  return -kTableBias * kNibblesPerSignWord * static_cast<int>(word_count);
}

// The words of a block's first row are at most a cache line apart. A short
// block repeats lines, which keeps the loop's branch predictable.
[[gnu::always_inline]] inline void PrefetchBlock(const CodeBlock& block,
                                                 size_t word_count) {
  const size_t stride = block.row_count;
#pragma unroll 5
  for (size_t word = 0; word < word_count; ++word) {
    __builtin_prefetch(block.words + word * stride);
  }
  __builtin_prefetch(block.words + word_count * stride - 1);
}

float ComputeLowerBound(const CodeQuery& query, const RunTerms& terms, int sum,
                        uint32_t factor_word) {
  const float offset = GetOffsetFactor(factor_word);
  float bound = std::fma(offset, query.offset_weight, terms.constant);
  bound = std::fma(std::abs(offset), query.offset_magnitude_weight, bound);
  const float weight =
      std::fma(static_cast<float>(sum), query.sum_weight, terms.scale_weight);
  return std::fma(GetScaleFactor(factor_word), weight, bound);
}

size_t ScanCodesScalar(std::span<const CodeBlock> blocks,
                       const CodeScan& scan) {
  const CodeQuery& query = *scan.query;
  size_t count = 0;
  for (size_t i = 0; i < blocks.size(); ++i) {
    for (size_t row = 0; row < blocks[i].row_count; ++row) {
      const uint32_t* word = blocks[i].words + row;
      int sum = GetInitialSum(query.tables.size());
      for (const SignWordTable& table : query.tables) {
        for (size_t nibble = 0; nibble < kNibblesPerSignWord; ++nibble) {
          sum +=
              table.sums[nibble % 2][nibble / 2][(*word >> (4 * nibble)) & 15];
        }
        word += blocks[i].row_count;
      }
      const float bound = ComputeLowerBound(query, blocks[i].terms, sum, *word);
      if (bound > scan.threshold) continue;
      scan.lower_bounds[count] = bound;
      scan.slots[count++] = scan.first_slot + i * kCodeBlockRowCount + row;
    }
  }
  return count;
}

// The bounds of all slots, and the masks of each block's passing rows. Filling
// it takes no branch or store address that depends on a bound, so the blocks
// overlap in the pipeline.
struct alignas(64) BlockBounds {
  BlockBounds() { std::ranges::fill(masks, 0); }

  float bounds[kMaxScanBlockCount * kCodeBlockRowCount];
  uint16_t masks[kMaxScanBlockCount];
};

SIVF_TARGET_AVX2 inline __m256i LoadAvx2(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

// 16-bit sums of byte pairs, modulo 2^16, and of the odd bytes alone. A byte's
// sum grows by at most 480 per sign word, so 128 words do not overflow.
struct ByteSumsAvx2 {
  __m256i pairs;
  __m256i odd;
};

// Adds the table entries for bytes `byte` and `byte` + 1 of 16 sign words. The
// 64-bit elements of `bytes` alternate between the two.
SIVF_TARGET_AVX2 inline void AddBytePairAvx2(__m256i bytes,
                                             const SignWordTable& table,
                                             size_t byte, ByteSumsAvx2& sums) {
  const __m256i mask = _mm256_set1_epi8(15);
  const __m256i planes =
      _mm256_permute4x64_epi64(bytes, _MM_SHUFFLE(3, 1, 2, 0));
  const __m256i entries = _mm256_add_epi8(
      _mm256_shuffle_epi8(LoadAvx2(table.sums[0][byte]), planes & mask),
      _mm256_shuffle_epi8(LoadAvx2(table.sums[1][byte]),
                          _mm256_srli_epi16(planes, 4) & mask));
  sums.pairs = _mm256_add_epi16(sums.pairs, entries);
  sums.odd = _mm256_add_epi16(sums.odd, _mm256_srli_epi16(entries, 8));
}

// Writes the bounds of 8 rows and returns the mask of those that pass.
SIVF_TARGET_AVX2 inline uint32_t ComputeBoundsAvx2(
    const CodeQuery& query, const RunTerms& terms, __m256i sums,
    __m256i factors, float threshold, float* bounds) {
  __m256 bound = _mm256_fmadd_ps(
      _mm256_castsi256_ps(factors & _mm256_set1_epi32(~0xffff)),
      _mm256_set1_ps(query.offset_weight), _mm256_set1_ps(terms.constant));
  bound = _mm256_fmadd_ps(
      _mm256_castsi256_ps(factors & _mm256_set1_epi32(0x7fff0000)),
      _mm256_set1_ps(query.offset_magnitude_weight), bound);
  bound = _mm256_fmadd_ps(_mm256_castsi256_ps(_mm256_slli_epi32(factors, 16)),
                          _mm256_fmadd_ps(_mm256_cvtepi32_ps(sums),
                                          _mm256_set1_ps(query.sum_weight),
                                          _mm256_set1_ps(terms.scale_weight)),
                          bound);
  _mm256_store_ps(bounds, bound);
  return _mm256_movemask_ps(
      _mm256_cmp_ps(bound, _mm256_set1_ps(threshold), _CMP_NGT_UQ));
}

// A byte shuffle has one table per 128-bit half, so the words of a block are
// transposed until each half holds one byte position of all 16 rows.
// `kWordCount` is the number of sign words, or 0 for any.
template <size_t kWordCount>
SIVF_TARGET_AVX2 void BoundBlocksAvx2(std::span<const CodeBlock> blocks,
                                      std::span<const CodeBlock> upcoming,
                                      const CodeScan& scan,
                                      BlockBounds& output) {
  const CodeQuery query = *scan.query;  // Stores cannot alias the copy.
  const float threshold = scan.threshold;
  const size_t word_count = kWordCount != 0 ? kWordCount : query.tables.size();
  const __m256i transposition = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15));
  const __m256i initial_sum = _mm256_set1_epi16(GetInitialSum(word_count) / 2);
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (i < upcoming.size()) PrefetchBlock(upcoming[i], word_count + 1);
    const uint32_t* words = blocks[i].words;
    const size_t stride = blocks[i].row_count;
    ByteSumsAvx2 sums = {};
#pragma unroll 4
    for (size_t word = 0; word < word_count; ++word, words += stride) {
      const SignWordTable& table = query.tables[word];
      const __m256i first = _mm256_shuffle_epi8(LoadAvx2(words), transposition);
      const __m256i second =
          _mm256_shuffle_epi8(LoadAvx2(words + 8), transposition);
      AddBytePairAvx2(_mm256_unpacklo_epi32(first, second), table, 0, sums);
      AddBytePairAvx2(_mm256_unpackhi_epi32(first, second), table, 2, sums);
    }
    const __m256i even =
        _mm256_sub_epi16(sums.pairs, _mm256_slli_epi16(sums.odd, 8));
    // Rows 0-3 and 8-11, and rows 4-7 and 12-15.
    const __m256i low = _mm256_unpacklo_epi16(even, sums.odd);
    const __m256i high = _mm256_unpackhi_epi16(even, sums.odd);
    // Both hold rows 0-3, 8-11, 4-7 and 12-15, for other byte positions.
    const __m256i left =
        _mm256_add_epi16(_mm256_blend_epi32(low, high, 0xf0), initial_sum);
    const __m256i right = _mm256_add_epi16(
        _mm256_permute2x128_si256(low, high, 0x21), initial_sum);
    const __m256i ones = _mm256_set1_epi16(1);
    float* const bounds = output.bounds + i * kCodeBlockRowCount;
    const uint32_t first_mask = ComputeBoundsAvx2(
        query, blocks[i].terms,
        _mm256_madd_epi16(_mm256_unpacklo_epi16(left, right), ones),
        LoadAvx2(words), threshold, bounds);
    const uint32_t second_mask = ComputeBoundsAvx2(
        query, blocks[i].terms,
        _mm256_madd_epi16(_mm256_unpackhi_epi16(left, right), ones),
        LoadAvx2(words + 8), threshold, bounds + 8);
    output.masks[i] = _bzhi_u32(first_mask | second_mask << 8, stride);
  }
}

SIVF_TARGET_AVX2 size_t ExtractRowsAvx2(size_t block_count,
                                        const BlockBounds& input,
                                        CodeScan scan) {
  size_t count = 0;
  for (size_t first = 0; first < block_count * kCodeBlockRowCount;
       first += 64) {
    uint64_t mask = 0;
    std::memcpy(&mask, &input.masks[first / kCodeBlockRowCount], sizeof(mask));
    for (; mask != 0; mask &= mask - 1) {
      const size_t slot = first + std::countr_zero(mask);
      scan.lower_bounds[count] = input.bounds[slot];
      scan.slots[count++] = scan.first_slot + slot;
    }
  }
  return count;
}

// Returns the table entries for a sign word of 16 rows. A byte permutation has
// 64 entries: the nibble and its byte position form the index.
SIVF_TARGET_AVX512 inline __m512i LookUpWordsAvx512(
    __m512i words, const SignWordTable& table) {
  const __m512i mask = _mm512_set1_epi8(15);
  const __m512i positions = _mm512_set1_epi32(0x30201000);
  return _mm512_add_epi8(
      _mm512_permutexvar_epi8((words & mask) | positions,
                              _mm512_load_si512(table.sums[0])),
      _mm512_permutexvar_epi8((_mm512_srli_epi32(words, 4) & mask) | positions,
                              _mm512_load_si512(table.sums[1])));
}

template <size_t kWordCount>
SIVF_TARGET_AVX512 void BoundBlocksAvx512(std::span<const CodeBlock> blocks,
                                          std::span<const CodeBlock> upcoming,
                                          const CodeScan& scan,
                                          BlockBounds& __restrict output) {
  const CodeQuery query = *scan.query;
  const __m512 threshold = _mm512_set1_ps(scan.threshold);
  const size_t word_count = kWordCount != 0 ? kWordCount : query.tables.size();
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (i < upcoming.size()) PrefetchBlock(upcoming[i], word_count + 1);
    const uint32_t* words = blocks[i].words;
    const uint32_t stride = blocks[i].row_count;
    // Alternating between two sums hides the latency of adding to one.
    __m512i sums = _mm512_set1_epi32(GetInitialSum(word_count));
    __m512i other_sums = {};
#pragma unroll 4
    for (size_t word = 0; word < word_count; ++word, words += stride) {
      sums = _mm512_dpbusd_epi32(
          sums,
          LookUpWordsAvx512(_mm512_loadu_si512(words), query.tables[word]),
          _mm512_set1_epi8(1));
      if constexpr (kWordCount == 0) std::swap(sums, other_sums);
    }
    sums = _mm512_add_epi32(sums, other_sums);
    const __m512i factors = _mm512_loadu_si512(words);
    __m512 bounds = _mm512_fmadd_ps(
        _mm512_castsi512_ps(factors & _mm512_set1_epi32(~0xffff)),
        _mm512_set1_ps(query.offset_weight),
        _mm512_set1_ps(blocks[i].terms.constant));
    bounds = _mm512_fmadd_ps(
        _mm512_castsi512_ps(factors & _mm512_set1_epi32(0x7fff0000)),
        _mm512_set1_ps(query.offset_magnitude_weight), bounds);
    bounds = _mm512_fmadd_ps(
        _mm512_castsi512_ps(_mm512_slli_epi32(factors, 16)),
        _mm512_fmadd_ps(_mm512_cvtepi32_ps(sums),
                        _mm512_set1_ps(query.sum_weight),
                        _mm512_set1_ps(blocks[i].terms.scale_weight)),
        bounds);
    _mm512_store_ps(output.bounds + i * kCodeBlockRowCount, bounds);
    output.masks[i] = _mm512_mask_cmp_ps_mask(_bzhi_u32(0xffff, stride), bounds,
                                              threshold, _CMP_NGT_UQ);
  }
}

// Visits only the few blocks that have a passing row.
SIVF_TARGET_AVX512 size_t ExtractRowsAvx512(const BlockBounds& input,
                                            CodeScan scan) {
  const __m512i first = _mm512_load_si512(input.masks);
  const __m512i last = _mm512_load_si512(input.masks + kMaxScanBlockCount / 2);
  uint64_t passing_blocks = _mm512_kunpackd(
      _mm512_test_epi16_mask(last, last), _mm512_test_epi16_mask(first, first));
  size_t count = 0;
  for (; passing_blocks != 0; passing_blocks &= passing_blocks - 1) {
    const size_t block = std::countr_zero(passing_blocks);
    const __mmask16 mask = input.masks[block];
    const __m512 bounds =
        _mm512_load_ps(input.bounds + block * kCodeBlockRowCount);
    const __m512i slots = _mm512_add_epi32(
        _mm512_set1_epi32(scan.first_slot + block * kCodeBlockRowCount),
        _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14,
                          15));
    _mm512_storeu_ps(scan.lower_bounds + count,
                     _mm512_mask_compress_ps(bounds, mask, bounds));
    _mm512_storeu_si512(scan.slots + count,
                        _mm512_mask_compress_epi32(slots, mask, slots));
    count += std::popcount(uint32_t{mask});
  }
  return count;
}

// Element [half][bit] selects, from the 16 levels of two bytes, what `bit` of
// their low or high nibbles adds to each table entry. -1 selects zero.
constexpr auto kLevelSelectors = [] {
  std::array<std::array<std::array<int8_t, 32>, 4>, 2> selectors = {};
  for (int half = 0; half < 2; ++half) {
    for (int bit = 0; bit < 4; ++bit) {
      for (int i = 0; i < 32; ++i) {
        selectors[half][bit][i] =
            (i >> bit & 1) != 0 ? i / 16 * 8 + half * 4 + bit : -1;
      }
    }
  }
  return selectors;
}();

SIVF_TARGET_AVX2 void BuildTablesAvx2(const int8_t* levels,
                                      std::span<SignWordTable> tables) {
  for (size_t pair = 0; pair < 2 * tables.size(); ++pair) {
    const __m256i pair_levels = _mm256_broadcastsi128_si256(
        _mm_loadu_si128(reinterpret_cast<const __m128i*>(levels) + pair));
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      __m256i sums = _mm256_set1_epi8(kTableBias);
#pragma unroll
      for (const auto& selector : kLevelSelectors[half]) {
        sums = _mm256_add_epi8(
            sums, _mm256_shuffle_epi8(pair_levels, LoadAvx2(selector.data())));
      }
      std::memcpy(tables[pair / 2].sums[half] + pair % 2 * 2, &sums,
                  sizeof(sums));
    }
  }
}

}  // namespace

void BuildSignWordTables(std::span<const int8_t> levels,
                         std::span<SignWordTable> tables) {
  if (GetInstructionSet() != InstructionSet::kScalar) {
    BuildTablesAvx2(levels.data(), tables);
    return;
  }
  // Byte i of element b is 1 iff bit b of i is set.
  static constexpr uint64_t kSubsets[] = {
      0x0100010001000100, 0x0101000001010000, 0x0101010100000000};
  static constexpr uint64_t kEachByte = 0x0101010101010101;
  for (size_t nibble = 0; nibble < levels.size() / 4; ++nibble) {
    const int8_t* level = &levels[4 * nibble];
    // No byte of a result is negative, so no borrow crosses bytes.
    const uint64_t low = kTableBias * kEachByte + level[0] * kSubsets[0] +
                         level[1] * kSubsets[1] + level[2] * kSubsets[2];
    const uint64_t sums[] = {low, low + level[3] * kEachByte};
    std::memcpy(
        tables[nibble / kNibblesPerSignWord].sums[nibble % 2][nibble / 2 % 4],
        sums, sizeof(sums));
  }
}

void PrefetchBlocks(std::span<const CodeBlock> blocks, size_t word_count) {
  for (const CodeBlock& block : blocks) PrefetchBlock(block, word_count);
}

size_t ScanCodes(std::span<const CodeBlock> blocks,
                 std::span<const CodeBlock> upcoming_blocks,
                 const CodeScan& scan) {
  const InstructionSet instruction_set = GetInstructionSet();
  if (instruction_set == InstructionSet::kScalar) {
    return ScanCodesScalar(blocks, scan);
  }
  constexpr size_t kCommonWordCount = 128 / kBitsPerSignWord;
  const size_t word_count = scan.query->tables.size();
  const bool is_common = word_count == kCommonWordCount;
  BlockBounds bounds;
  size_t count = 0;
  if (instruction_set == InstructionSet::kAvx512) {
    (is_common ? BoundBlocksAvx512<kCommonWordCount>
               : BoundBlocksAvx512<0>)(blocks, upcoming_blocks, scan, bounds);
    count = ExtractRowsAvx512(bounds, scan);
  } else {
    (is_common ? BoundBlocksAvx2<kCommonWordCount>
               : BoundBlocksAvx2<0>)(blocks, upcoming_blocks, scan, bounds);
    count = ExtractRowsAvx2(blocks.size(), bounds, scan);
  }
  if (upcoming_blocks.size() > blocks.size()) {
    PrefetchBlocks(upcoming_blocks.subspan(blocks.size()), word_count + 1);
  }
  return count;
}

}  // namespace sivf
