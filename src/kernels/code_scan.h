// Scans 1-bit codes for rows whose lower bound does not exceed a threshold.
//
// A row consists of `sign_word_count` sign words and one factor word, each of
// 32 bits. A run of rows is stored in blocks of kCodeBlockRowCount rows, of
// which the last may be shorter. A block of n rows holds word w of row i at
// index w * n + i, so a run needs no padding.

#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace sivf {

inline constexpr size_t kCodeBlockRowCount = 16;
inline constexpr size_t kMaxScanBlockCount = 64;  // Per call of ScanCodes.
inline constexpr size_t kBitsPerSignWord = 32;

// Two table entries must sum within int8_t: 2 * 4 * 15 = 120.
inline constexpr int kMaxQueryLevel = 15;

// The sums of a query's levels over all subsets of each nibble of a sign word.
struct alignas(64) SignWordTable {
  int8_t sums[2][4][16];  // [Low or high nibble][byte][nibble value].
};

// A factor word holds two bfloat16 numbers.
inline float GetOffsetFactor(uint32_t factor_word) {
  return std::bit_cast<float>(factor_word & 0xffff0000U);
}
inline float GetScaleFactor(uint32_t factor_word) {
  return std::bit_cast<float>(factor_word << 16);
}

// A query prepared for one list. With `sum` the total of the query's levels at
// the set bits of a row, the row's lower bound is
//   constant + offset * offset_weight + |offset| * offset_magnitude_weight
//            + scale * (scale_weight + sum * sum_weight),
// with equal bits on every instruction set.
struct CodeQuery {
  std::span<const SignWordTable> tables;  // One per sign word, at most 128.
  float constant = 0;
  float offset_weight = 0;
  float offset_magnitude_weight = 0;
  float scale_weight = 0;
  float sum_weight = 0;
};

struct CodeBlock {
  // kCodeBlockRowCount words past the end of the block must be readable.
  const uint32_t* words;
  uint32_t row_count;
  uint32_t first_row_index;  // Reported for the first row.
};

constexpr size_t GetCodeBlockCount(size_t row_count) {
  return (row_count + kCodeBlockRowCount - 1) / kCodeBlockRowCount;
}

// Writes the blocks of the run at `words`, whose rows have `word_count` words,
// to `output`. Returns their end.
inline CodeBlock* SplitIntoBlocks(const uint32_t* words, size_t word_count,
                                  uint32_t row_count, uint32_t first_row_index,
                                  CodeBlock* output) {
  for (; row_count >= kCodeBlockRowCount; row_count -= kCodeBlockRowCount) {
    *output++ = {words, kCodeBlockRowCount, first_row_index};
    words += kCodeBlockRowCount * word_count;
    first_row_index += kCodeBlockRowCount;
  }
  if (row_count > 0) *output++ = {words, row_count, first_row_index};
  return output;
}

// One query's part in a call of ScanCodes.
struct CodeScan {
  const CodeQuery* query = nullptr;
  float threshold = 0;
  // These receive the rows whose bound is NaN or at most `threshold`, in row
  // order. Each needs capacity for kCodeBlockRowCount elements per block.
  float* lower_bounds = nullptr;
  uint32_t* row_indexes = nullptr;
  size_t row_count = 0;  // Incremented for each row received.
};

// Fills `tables` from kBitsPerSignWord `levels` each. Level 32 * w + b belongs
// to bit b of sign word w, and lies in [-kMaxQueryLevel, kMaxQueryLevel].
void BuildSignWordTables(std::span<const int8_t> levels,
                         std::span<SignWordTable> tables);

// Scans at most kMaxScanBlockCount `blocks` for one or more queries. Meanwhile
// prefetches `upcoming_blocks`, which are no more than `blocks`.
void ScanCodes(std::span<const CodeBlock> blocks,
               std::span<const CodeBlock> upcoming_blocks,
               std::span<CodeScan> scans);

}  // namespace sivf
