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

struct CodeRun {
  // kCodeBlockRowCount words past the end of the run must be readable.
  const uint32_t* words = nullptr;
  uint32_t row_count = 0;
  uint32_t first_row_index = 0;  // Reported for the first row.
};

// Fills `tables` from kBitsPerSignWord `levels` each. Level 32 * w + b belongs
// to bit b of sign word w, and lies in [-kMaxQueryLevel, kMaxQueryLevel].
void BuildSignWordTables(std::span<const int8_t> levels,
                         std::span<SignWordTable> tables);

// Writes the lower bound and index of each row whose bound is NaN or at most
// `threshold`, in row order, and returns their number. Each output must have
// capacity for run.row_count + kCodeBlockRowCount elements.
size_t ScanCodes(const CodeRun& run, const CodeQuery& query, float threshold,
                 float* lower_bounds, uint32_t* row_indexes);

}  // namespace sivf
