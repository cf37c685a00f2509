// Scans 1-bit codes for rows whose lower bound does not exceed a threshold.
//
// A row consists of `sign_word_count` sign words and one factor word, each of
// 32 bits. A run of rows is stored in blocks of kCodeBlockRowCount rows, of
// which the last may be shorter. A block of n rows holds word w of row i at
// index w * n + i, so a run needs no padding.

#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace sivf {

inline constexpr size_t kCodeBlockRowCount = 16;
inline constexpr size_t kMaxScanBlockCount = 64;  // Per call of ScanCodes.
inline constexpr size_t kBitsPerSignWord = 32;

inline constexpr int kMaxQueryLevel = 15;
// Makes a table entry unsigned. Two entries sum within uint8_t.
inline constexpr int kTableBias = 4 * kMaxQueryLevel;

// The sums of a query's levels over all subsets of each nibble of a sign word,
// plus kTableBias.
struct alignas(64) SignWordTable {
  uint8_t sums[2][4][16];  // [Low or high nibble][byte][nibble value].
};

// A factor word holds two bfloat16 numbers.
inline float GetOffsetFactor(uint32_t factor_word) {
  return std::bit_cast<float>(factor_word & 0xffff0000U);
}
inline float GetScaleFactor(uint32_t factor_word) {
  return std::bit_cast<float>(factor_word << 16);
}

// A query prepared for one list. With `sum` the total of the query's levels at
// the set bits of a row, and the RunTerms of its block, the row's lower bound
// is
//   constant + offset * offset_weight + |offset| * offset_magnitude_weight
//            + scale * (scale_weight + sum * sum_weight),
// with equal bits on every instruction set.
struct CodeQuery {
  std::span<const SignWordTable> tables;  // One per sign word, at most 128.
  float offset_weight = 0;
  float offset_magnitude_weight = 0;
  float sum_weight = 0;
};

// The terms of a query's bounds that differ between the runs of a list.
struct RunTerms {
  float constant;
  float scale_weight;
  // ScanCodes ignores these two, which serve the later stages of a scan.
  float refined_scale_weight;
  float run_bound;  // A lower bound for every row of the run, or NaN.
};

struct CodeBlock {
  // kCodeBlockRowCount words past the end of the block must be readable.
  const uint32_t* words;
  uint32_t row_count;
  // ScanCodes ignores these two, which serve the later stages of a scan.
  uint32_t first_row_index;
  const uint64_t* refinements;
  RunTerms terms;
};

constexpr size_t GetCodeBlockCount(size_t row_count) {
  return (row_count + kCodeBlockRowCount - 1) / kCodeBlockRowCount;
}

// SplitIntoBlocks writes this many blocks at a time, so that a short run causes
// no mispredicted branch.
inline constexpr size_t kSplitBlockCount = 4;

// Divides `run`, whose rows have `word_count` words and `refinement_word_count`
// words of refinement, into blocks at `output`. Returns their end, past which
// it overwrites up to kSplitBlockCount blocks.
inline CodeBlock* SplitIntoBlocks(CodeBlock run, size_t word_count,
                                  size_t refinement_word_count,
                                  CodeBlock* output) {
  CodeBlock* const end = output + GetCodeBlockCount(run.row_count);
  do {
#pragma unroll
    for (size_t i = 0; i < kSplitBlockCount; ++i) {
      *output++ = {run.words,
                   std::min<uint32_t>(run.row_count, kCodeBlockRowCount),
                   run.first_row_index, run.refinements, run.terms};
      run.words += kCodeBlockRowCount * word_count;
      run.refinements += kCodeBlockRowCount * refinement_word_count;
      run.row_count -= kCodeBlockRowCount;
      run.first_row_index += kCodeBlockRowCount;
    }
  } while (output < end);
  return end;
}

struct CodeScan {
  const CodeQuery* query = nullptr;
  float threshold = 0;
  // Row i of block b has the slot `first_slot` + b * kCodeBlockRowCount + i.
  uint32_t first_slot = 0;
  // These receive the rows whose bound is NaN or at most `threshold`, in row
  // order. Each needs capacity for kCodeBlockRowCount elements per block.
  float* lower_bounds = nullptr;
  uint32_t* slots = nullptr;
};

// Fills `tables` from kBitsPerSignWord `levels` each. Level 32 * w + b belongs
// to bit b of sign word w, and lies in [-kMaxQueryLevel, kMaxQueryLevel].
void BuildSignWordTables(std::span<const int8_t> levels,
                         std::span<SignWordTable> tables);

// Starts loading `blocks`, whose rows have `word_count` words.
void PrefetchBlocks(std::span<const CodeBlock> blocks, size_t word_count);

// Scans at most kMaxScanBlockCount `blocks`, and returns the number of passing
// rows. Meanwhile prefetches `upcoming_blocks`.
size_t ScanCodes(std::span<const CodeBlock> blocks,
                 std::span<const CodeBlock> upcoming_blocks,
                 const CodeScan& scan);

}  // namespace sivf
