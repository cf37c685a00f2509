#include "kernels/code_scan.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

float ComputeLowerBound(const CodeQuery& query, int sum, uint32_t factor_word) {
  const float offset = GetOffsetFactor(factor_word);
  float bound = std::fma(offset, query.offset_weight, query.constant);
  bound = std::fma(std::abs(offset), query.offset_magnitude_weight, bound);
  const float weight =
      std::fma(static_cast<float>(sum), query.sum_weight, query.scale_weight);
  return std::fma(GetScaleFactor(factor_word), weight, bound);
}

// A full block has one cache line per word, and overlaps one more. A short
// block repeats its last line, which keeps the loop's branch predictable.
[[gnu::always_inline]] inline void PrefetchBlock(const CodeBlock& block,
                                                 size_t word_count) {
  const size_t last_index = block.row_count * word_count - 1;
#pragma unroll 5
  for (size_t line = 0; line < word_count; ++line) {
    __builtin_prefetch(block.words +
                       std::min(line * kCodeBlockRowCount, last_index));
  }
  __builtin_prefetch(block.words + last_index);
}

void ScanCodesScalar(std::span<const CodeBlock> blocks, CodeScan& scan) {
  const CodeQuery& query = *scan.query;
  for (const CodeBlock& block : blocks) {
    for (size_t row = 0; row < block.row_count; ++row) {
      const uint32_t* word = block.words + row;
      int sum = 0;
      for (const SignWordTable& table : query.tables) {
        for (size_t nibble = 0; nibble < 8; ++nibble) {
          sum +=
              table.sums[nibble % 2][nibble / 2][(*word >> (4 * nibble)) & 15];
        }
        word += block.row_count;
      }
      const float bound = ComputeLowerBound(query, sum, *word);
      if (bound > scan.threshold) continue;
      scan.lower_bounds[scan.row_count] = bound;
      scan.row_indexes[scan.row_count++] = block.first_row_index + row;
    }
  }
}

SIVF_TARGET_AVX2 inline __m256i LoadAvx2(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

// 16-bit sums of the even and odd bytes. Each grows by at most 240 per sign
// word, so 128 words do not overflow.
struct ByteSumsAvx2 {
  __m256i even;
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
  sums.even = _mm256_add_epi16(
      sums.even, _mm256_maddubs_epi16(_mm256_set1_epi16(1), entries));
  sums.odd = _mm256_add_epi16(sums.odd, _mm256_srai_epi16(entries, 8));
}

// Writes the bounds of 8 rows and returns the mask of those that pass. The two
// halves of `partial_sums` are added.
SIVF_TARGET_AVX2 inline uint32_t ComputeBoundsAvx2(const CodeQuery& query,
                                                   __m256i partial_sums,
                                                   const uint32_t* factor_words,
                                                   float threshold,
                                                   float* bounds) {
  const __m256i sums = _mm256_add_epi32(
      _mm256_cvtepi16_epi32(_mm256_castsi256_si128(partial_sums)),
      _mm256_cvtepi16_epi32(_mm256_extracti128_si256(partial_sums, 1)));
  const __m256i factors = LoadAvx2(factor_words);
  __m256 bound = _mm256_fmadd_ps(
      _mm256_castsi256_ps(factors & _mm256_set1_epi32(~0xffff)),
      _mm256_set1_ps(query.offset_weight), _mm256_set1_ps(query.constant));
  bound = _mm256_fmadd_ps(
      _mm256_castsi256_ps(factors & _mm256_set1_epi32(0x7fff0000)),
      _mm256_set1_ps(query.offset_magnitude_weight), bound);
  bound = _mm256_fmadd_ps(_mm256_castsi256_ps(_mm256_slli_epi32(factors, 16)),
                          _mm256_fmadd_ps(_mm256_cvtepi32_ps(sums),
                                          _mm256_set1_ps(query.sum_weight),
                                          _mm256_set1_ps(query.scale_weight)),
                          bound);
  _mm256_storeu_ps(bounds, bound);
  return _mm256_movemask_ps(
      _mm256_cmp_ps(bound, _mm256_set1_ps(threshold), _CMP_NGT_UQ));
}

// A byte shuffle has one table per 128-bit half, so the words of a block are
// transposed until each half holds one byte position of all 16 rows.
SIVF_TARGET_AVX2 void ScanCodesAvx2(std::span<const CodeBlock> blocks,
                                    std::span<const CodeBlock> upcoming_blocks,
                                    CodeScan& scan) {
  const CodeQuery query = *scan.query;  // Stores cannot alias the copy.
  const float threshold = scan.threshold;
  const __m256i transposition = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15));
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (i < upcoming_blocks.size()) {
      PrefetchBlock(upcoming_blocks[i], query.tables.size() + 1);
    }
    const uint32_t* words = blocks[i].words;
    const size_t stride = blocks[i].row_count;
    ByteSumsAvx2 sums = {};
    for (const SignWordTable& table : query.tables) {
      const __m256i first = _mm256_shuffle_epi8(LoadAvx2(words), transposition);
      const __m256i second =
          _mm256_shuffle_epi8(LoadAvx2(words + 8), transposition);
      AddBytePairAvx2(_mm256_unpacklo_epi32(first, second), table, 0, sums);
      AddBytePairAvx2(_mm256_unpackhi_epi32(first, second), table, 2, sums);
      words += stride;
    }
    // Rows 0-3 and 8-11, and rows 4-7 and 12-15.
    const __m256i low = _mm256_unpacklo_epi16(sums.even, sums.odd);
    const __m256i high = _mm256_unpackhi_epi16(sums.even, sums.odd);
    float bounds[kCodeBlockRowCount];
    uint32_t mask = ComputeBoundsAvx2(query, _mm256_unpacklo_epi64(low, high),
                                      words, threshold, bounds) |
                    ComputeBoundsAvx2(query, _mm256_unpackhi_epi64(low, high),
                                      words + 8, threshold, bounds + 8)
                        << 8;
    for (mask = _bzhi_u32(mask, stride); mask != 0; mask &= mask - 1) {
      const int lane = std::countr_zero(mask);
      scan.lower_bounds[scan.row_count] = bounds[lane];
      scan.row_indexes[scan.row_count++] = blocks[i].first_row_index + lane;
    }
  }
}

// Adds the table entries for sign word `word` of 16 rows to each query's sums.
// A byte permutation has 64 entries: the nibble and its byte position form the
// index, which the queries share.
template <size_t kQueryCount>
SIVF_TARGET_AVX512 [[gnu::always_inline]] inline void AddSignWordAvx512(
    __m512i words, size_t word, const CodeQuery (&queries)[kQueryCount],
    __m512i (&sums)[kQueryCount]) {
  const __m512i mask = _mm512_set1_epi8(15);
  const __m512i positions = _mm512_set1_epi32(0x30201000);
  const __m512i low = (words & mask) | positions;
  const __m512i high = (_mm512_srli_epi32(words, 4) & mask) | positions;
#pragma unroll
  for (size_t i = 0; i < kQueryCount; ++i) {
    const SignWordTable& table = queries[i].tables[word];
    const __m512i entries = _mm512_add_epi8(
        _mm512_permutexvar_epi8(low, _mm512_load_si512(table.sums[0])),
        _mm512_permutexvar_epi8(high, _mm512_load_si512(table.sums[1])));
    sums[i] = _mm512_dpbusd_epi32(sums[i], _mm512_set1_epi8(1), entries);
  }
}

SIVF_TARGET_AVX512 [[gnu::always_inline]] inline __m512 ComputeBoundsAvx512(
    const CodeQuery& query, __m512i sums, __m512i factors) {
  __m512 bounds = _mm512_fmadd_ps(
      _mm512_castsi512_ps(factors & _mm512_set1_epi32(~0xffff)),
      _mm512_set1_ps(query.offset_weight), _mm512_set1_ps(query.constant));
  bounds = _mm512_fmadd_ps(
      _mm512_castsi512_ps(factors & _mm512_set1_epi32(0x7fff0000)),
      _mm512_set1_ps(query.offset_magnitude_weight), bounds);
  return _mm512_fmadd_ps(_mm512_castsi512_ps(_mm512_slli_epi32(factors, 16)),
                         _mm512_fmadd_ps(_mm512_cvtepi32_ps(sums),
                                         _mm512_set1_ps(query.sum_weight),
                                         _mm512_set1_ps(query.scale_weight)),
                         bounds);
}

// One query's bounds for every block, and the masks of the passing rows.
struct BlockBoundsAvx512 {
  __m512 bounds[kMaxScanBlockCount];
  __mmask16 masks[kMaxScanBlockCount];
};

// Visits only the few blocks that have a passing row.
SIVF_TARGET_AVX512 void ExtractRowsAvx512(std::span<const CodeBlock> blocks,
                                          const BlockBoundsAvx512& input,
                                          CodeScan& scan) {
  const __m512i first = _mm512_load_si512(input.masks);
  const __m512i last = _mm512_load_si512(input.masks + kMaxScanBlockCount / 2);
  uint64_t passing_blocks = _mm512_kunpackd(
      _mm512_test_epi16_mask(last, last), _mm512_test_epi16_mask(first, first));
  float* const lower_bounds = scan.lower_bounds;
  uint32_t* const row_indexes = scan.row_indexes;
  size_t count = scan.row_count;
  for (; passing_blocks != 0; passing_blocks &= passing_blocks - 1) {
    const size_t block = std::countr_zero(passing_blocks);
    const __mmask16 mask = input.masks[block];
    const __m512 bounds = input.bounds[block];
    const __m512i indexes =
        _mm512_add_epi32(_mm512_set1_epi32(blocks[block].first_row_index),
                         _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11,
                                           12, 13, 14, 15));
    _mm512_storeu_ps(lower_bounds + count,
                     _mm512_mask_compress_ps(bounds, mask, bounds));
    _mm512_storeu_si512(row_indexes + count,
                        _mm512_mask_compress_epi32(indexes, mask, indexes));
    count += std::popcount(uint32_t{mask});
  }
  scan.row_count = count;
}

// The loop has no branch or store address that depends on a bound, so its
// iterations overlap. `kWordCount` is the number of sign words, or 0 for any.
template <size_t kQueryCount, size_t kWordCount>
SIVF_TARGET_AVX512 void ScanCodesAvx512(
    std::span<const CodeBlock> blocks,
    std::span<const CodeBlock> upcoming_blocks, CodeScan* scans) {
  CodeQuery queries[kQueryCount];  // Stores cannot alias the copies.
  float thresholds[kQueryCount];
  BlockBoundsAvx512 outputs[kQueryCount];
#pragma unroll
  for (size_t i = 0; i < kQueryCount; ++i) {
    queries[i] = *scans[i].query;
    thresholds[i] = scans[i].threshold;
    std::ranges::fill(outputs[i].masks, 0);
  }
  const size_t word_count =
      kWordCount != 0 ? kWordCount : queries[0].tables.size();
  for (size_t block = 0; block < blocks.size(); ++block) {
    if (block < upcoming_blocks.size()) {
      PrefetchBlock(upcoming_blocks[block], word_count + 1);
    }
    const uint32_t* words = blocks[block].words;
    const uint32_t stride = blocks[block].row_count;
    __m512i sums[kQueryCount] = {};
#pragma unroll 4
    for (size_t word = 0; word < word_count; ++word, words += stride) {
      AddSignWordAvx512(_mm512_loadu_si512(words), word, queries, sums);
    }
    const __m512i factors = _mm512_loadu_si512(words);
#pragma unroll
    for (size_t i = 0; i < kQueryCount; ++i) {
      const __m512 bounds = ComputeBoundsAvx512(queries[i], sums[i], factors);
      outputs[i].bounds[block] = bounds;
      outputs[i].masks[block] =
          _mm512_mask_cmp_ps_mask(_bzhi_u32(0xffff, stride), bounds,
                                  _mm512_set1_ps(thresholds[i]), _CMP_NGT_UQ);
    }
  }
  for (size_t i = 0; i < kQueryCount; ++i) {
    ExtractRowsAvx512(blocks, outputs[i], scans[i]);
  }
}

// Indexed by the number of queries, minus 1.
template <size_t kWordCount>
constexpr std::array kAvx512Kernels = {
    ScanCodesAvx512<1, kWordCount>, ScanCodesAvx512<2, kWordCount>,
    ScanCodesAvx512<3, kWordCount>, ScanCodesAvx512<4, kWordCount>};

}  // namespace

void BuildSignWordTables(std::span<const int8_t> levels,
                         std::span<SignWordTable> tables) {
  // Byte i of element b is 1 iff bit b of i is set.
  static constexpr uint64_t kSubsets[] = {
      0x0100010001000100, 0x0101000001010000, 0x0101010100000000};
  static constexpr uint64_t kEachByte = 0x0101010101010101;
  // Adding 128 to each byte keeps it positive, so no borrow crosses bytes.
  static constexpr uint64_t kBias = 128 * kEachByte;
  for (size_t nibble = 0; nibble < levels.size() / 4; ++nibble) {
    const int8_t* level = &levels[4 * nibble];
    const uint64_t low = kBias + level[0] * kSubsets[0] +
                         level[1] * kSubsets[1] + level[2] * kSubsets[2];
    const uint64_t sums[] = {low ^ kBias, (low + level[3] * kEachByte) ^ kBias};
    std::memcpy(tables[nibble / 8].sums[nibble % 2][nibble / 2 % 4], sums,
                sizeof(sums));
  }
}

void ScanCodes(std::span<const CodeBlock> blocks,
               std::span<const CodeBlock> upcoming_blocks,
               std::span<CodeScan> scans) {
  const InstructionSet instruction_set = GetInstructionSet();
  const auto& avx512_kernels = scans.front().query->tables.size() == 4
                                   ? kAvx512Kernels<4>
                                   : kAvx512Kernels<0>;
  const size_t group_size =
      instruction_set == InstructionSet::kAvx512 ? avx512_kernels.size() : 1;
  while (!scans.empty()) {
    const size_t count = std::min(group_size, scans.size());
    // Dividing the prefetches among the queries overlaps them with work.
    const std::span<const CodeBlock> share =
        upcoming_blocks.first(upcoming_blocks.size() * count / scans.size());
    if (instruction_set == InstructionSet::kAvx512) {
      avx512_kernels[count - 1](blocks, share, scans.data());
    } else if (instruction_set == InstructionSet::kAvx2) {
      ScanCodesAvx2(blocks, share, scans.front());
    } else {
      ScanCodesScalar(blocks, scans.front());
    }
    upcoming_blocks = upcoming_blocks.subspan(share.size());
    scans = scans.subspan(count);
  }
}

}  // namespace sivf
