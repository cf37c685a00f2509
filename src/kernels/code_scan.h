// Scans bit codes for rows whose lower bound does not exceed a threshold.
//
// A code consists of bit words and one factor word, each of 32 bits. In a space
// of n dimensions, bit i belongs to component i % n and stands for +-1 / 2^p,
// where p = i / n is its plane. A component's level is the sum of its bits.
//
// Codes are stored in blocks of at most kCodeBlockRowCount rows. A block of r
// rows holds word w of row i at index w * r + i, so it needs no padding.

#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

namespace sivf {

inline constexpr size_t kCodeBlockRowCount = 16;
inline constexpr size_t kBitsPerCodeWord = 32;

constexpr size_t GetCodeBlockCount(size_t row_count) {
  return (row_count + kCodeBlockRowCount - 1) / kCodeBlockRowCount;
}

// Returns the index of the factor word of code `index`, among the words of
// `code_count` codes in consecutive blocks, with `word_count` words each.
constexpr size_t GetFactorWordIndex(size_t word_count, size_t code_count,
                                    size_t index) {
  const size_t first = index - index % kCodeBlockRowCount;
  const size_t stride = std::min(kCodeBlockRowCount, code_count - first);
  return first * word_count + (word_count - 1) * stride + (index - first);
}

// A factor word holds two bfloat16 numbers.
inline float GetOffsetFactor(uint32_t factor_word) {
  return std::bit_cast<float>(factor_word & 0xffff0000U);
}
inline float GetScaleFactor(uint32_t factor_word) {
  return std::bit_cast<float>(factor_word << 16);
}
inline uint32_t MakeFactorWord(float offset, float scale) {
  const auto round = [](float value) {
    return (std::bit_cast<uint32_t>(value) + 0x8000) >> 16;
  };
  return round(offset) << 16 | round(scale);
}

// The products of a query with each value of each nibble of a bit word, in
// whole steps, plus a bias that makes them unsigned.
struct alignas(64) CodeWordTable {
  uint8_t products[2][4][16];  // [Low or high nibble][byte][nibble value].
};

// Fills `tables`, one per bit word, from the finite `query`, whose size is a
// multiple of kBitsPerCodeWord. Returns the step, which is at least 1e-18.
float BuildCodeTables(std::span<const float> query,
                      std::span<CodeWordTable> tables);

// With `product` the sum of the table entries of its nibbles, a row has the
//   estimate = constant + offset * offset_weight
//              + scale * product * product_weight
// and the
//   bound = min(estimate * gain, estimate * far_gain + far_offset)
//           - |offset| * offset_margin
//           - scale * (scale_margin + scale * squared_scale_margin).
// A bound that is NaN, or at most `floor` or `min_bound`, becomes `min_bound`.
// Both have equal bits on every instruction set, unless they are NaN.
struct CodeQuery {
  std::span<const CodeWordTable> tables;
  float product_weight = 0;
};

struct BoundTerms {
  float offset_weight = 0;
  float gain = 0;
  float offset_margin = 0;
  float scale_margin = 0;
  float squared_scale_margin = 0;
  float floor = 0;
  float far_gain = 0;
  float far_offset = std::numeric_limits<float>::infinity();
};

struct CodeBlock {
  // kCodeBlockRowCount words past the end of the block must be readable.
  const uint32_t* words;
  const BoundTerms* terms;
  float constant;
  float min_bound;
  uint32_t first_index;  // Row i has the index `first_index` + i.
  uint16_t row_count;
  uint16_t row_mask;  // Only these rows can pass.
};

// Returns the mask of all rows of a block.
constexpr uint16_t GetFullRowMask(size_t row_count) {
  return (1U << row_count) - 1;
}

struct SurvivorColumns {
  SurvivorColumns Skip(size_t count) const {
    return {lower_bounds + count, estimates + count, indexes + count};
  }

  float* lower_bounds;
  float* estimates;
  uint32_t* indexes;
};

// Writes the rows whose bound is at most `threshold` in order, and returns
// their number. `output` needs capacity for kCodeBlockRowCount rows per block.
size_t ScanCodes(const CodeQuery& query, std::span<const CodeBlock> blocks,
                 float threshold, SurvivorColumns output);

}  // namespace sivf
