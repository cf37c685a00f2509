#include "segment/scan/refiner.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>

#include "kernels/instruction_set.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

constexpr size_t kTileWordCount = 8;
// Rows pass each step in bursts, so that their latencies overlap.
constexpr size_t kBurstBlockCount = 4;
constexpr size_t kBurstRowCount = kBurstBlockCount * kCodeBlockRowCount;
constexpr float kFloat32Error = 0x1p-20F;

using Column = std::array<float, kCodeBlockRowCount>;
using RowAddresses = std::array<const void*, kCodeBlockRowCount>;

// The RefinementTerms of a block of rows.
struct TermColumns {
  Column constants;
  Column offset_weights;
  Column offset_margins;
  Column estimate_variances;
  Column scale_margins;
  Column rounding_margins;
  Column floors;
  Column padding;
};
static_assert(sizeof(RefinementTerms) == kTileWordCount * sizeof(float));

// Writes kTileWordCount words of each row, from `first_word` on, to `output` in
// the layout of a block of codes.
[[gnu::always_inline]] inline void TransposeWords(const RowAddresses& rows,
                                                  size_t first_word,
                                                  void* output) {
  using Words [[gnu::vector_size(32)]] = uint32_t;
  constexpr size_t kHalf = kTileWordCount / 2;
#pragma unroll
  for (size_t first = 0; first < kCodeBlockRowCount; first += kTileWordCount) {
    Words input[kTileWordCount];
    Words pairs[kTileWordCount];
    Words quads[kTileWordCount];
#pragma unroll
    for (size_t i = 0; i < kTileWordCount; ++i) {
      std::memcpy(&input[i],
                  static_cast<const uint32_t*>(rows[first + i]) + first_word,
                  sizeof(Words));
    }
#pragma unroll
    for (size_t i = 0; i < kTileWordCount; i += 2) {
      pairs[i] = __builtin_shufflevector(input[i], input[i + 1], 0, 8, 1, 9, 4,
                                         12, 5, 13);
      pairs[i + 1] = __builtin_shufflevector(input[i], input[i + 1], 2, 10, 3,
                                             11, 6, 14, 7, 15);
    }
#pragma unroll
    for (size_t i = 0; i < kHalf; ++i) {
      const size_t j = i / 2 * 4 + i % 2;
      quads[2 * i] = __builtin_shufflevector(pairs[j], pairs[j + 2], 0, 1, 8, 9,
                                             4, 5, 12, 13);
      quads[2 * i + 1] = __builtin_shufflevector(pairs[j], pairs[j + 2], 2, 3,
                                                 10, 11, 6, 7, 14, 15);
    }
#pragma unroll
    for (size_t i = 0; i < kHalf; ++i) {
      const Words low = __builtin_shufflevector(quads[i], quads[i + kHalf], 0,
                                                1, 2, 3, 8, 9, 10, 11);
      const Words high = __builtin_shufflevector(quads[i], quads[i + kHalf], 4,
                                                 5, 6, 7, 12, 13, 14, 15);
      uint32_t* const words = static_cast<uint32_t*>(output) + first;
      std::memcpy(words + i * kCodeBlockRowCount, &low, sizeof(low));
      std::memcpy(words + (i + kHalf) * kCodeBlockRowCount, &high,
                  sizeof(high));
    }
  }
}

// Computes in float64, where the fourth powers of magnitudes fit.
[[gnu::always_inline]] inline void CombineBounds(
    const TermColumns& terms, const uint32_t* __restrict factor_words,
    const float* __restrict products, float* __restrict estimates,
    float* __restrict bounds) {
#pragma clang loop vectorize(enable) unroll(disable)
  for (size_t i = 0; i < kCodeBlockRowCount; ++i) {
    const float offset = GetOffsetFactor(factor_words[i]);
    const double scale = GetScaleFactor(factor_words[i]);
    const float estimate = (estimates[i] + terms.constants[i]) +
                           (offset * terms.offset_weights[i] + products[i]);
    const double variance = std::abs(estimate) * terms.estimate_variances[i] +
                            terms.scale_margins[i] * terms.scale_margins[i];
    const double rounding_margin = terms.rounding_margins[i];
    const float bound =
        estimate - kFloat32Error * std::abs(estimate) -
        std::abs(offset) * terms.offset_margins[i] -
        static_cast<float>(std::sqrt(scale * scale * variance +
                                     rounding_margin * rounding_margin));
    estimates[i] = estimate;
    bounds[i] =
        bound > std::max(bounds[i], terms.floors[i]) ? bound : bounds[i];
  }
}

// Writes the first block of `rows`, repeating the last row if they are fewer.
[[gnu::always_inline]] inline void GatherBlock(
    std::span<const UnrefinedRow> rows, size_t word_count, uint32_t* words,
    TermColumns& terms) {
  RowAddresses codes;
  RowAddresses row_terms;
#pragma unroll
  for (size_t i = 0; i < kCodeBlockRowCount; ++i) {
    const UnrefinedRow& row = rows[std::min(i, rows.size() - 1)];
    codes[i] = row.words;
    row_terms[i] = row.terms;
  }
  TransposeWords(row_terms, 0, &terms);
  for (size_t word = 0; word < word_count; word += kTileWordCount) {
    TransposeWords(codes, word, words + word * kCodeBlockRowCount);
  }
}

// A prefetch waits for its address translation, so only prefetches that are
// close together in the instruction stream overlap their TLB misses.
void PrefetchCodes(std::span<const UnrefinedRow> rows, size_t word_count) {
  for (const UnrefinedRow& row : rows)
    __builtin_prefetch(row.words + word_count - 1);
  if (word_count == kTileWordCount) return;  // It lies within a cache line.
  for (size_t i = 0; i < word_count; i += CodeLayout::kCacheLineWordCount) {
    for (const UnrefinedRow& row : rows) __builtin_prefetch(row.words + i);
  }
}

}  // namespace

void Refiner::RefineRows(const CodeQuery& query,
                         std::span<const UnrefinedRow> rows,
                         SurvivorColumns columns) {
  const size_t word_count = query.tables.size() + 1;
  const auto get_burst = [rows](size_t first) {
    return rows.subspan(first, std::min(kBurstRowCount, rows.size() - first));
  };
  PrefetchCodes(get_burst(0), word_count);
  for (size_t first = 0; first < rows.size(); first += kBurstRowCount) {
    if (first + kBurstRowCount < rows.size()) {
      PrefetchCodes(get_burst(first + kBurstRowCount), word_count);
    }
    RefineBurst(query, get_burst(first), columns.Skip(first));
  }
}

void Refiner::RefineBurst(const CodeQuery& query,
                          std::span<const UnrefinedRow> rows,
                          SurvivorColumns columns) {
  const size_t word_count = query.tables.size() + 1;
  const size_t block_count = GetCodeBlockCount(rows.size());
  codes_.resize(word_count * kBurstRowCount +
                kTileWordCount * kCodeBlockRowCount);
  // With these, the estimates are the product terms, and every row passes.
  static constexpr BoundTerms kNoTerms;
  std::array<CodeBlock, kBurstBlockCount> blocks;
  alignas(64) std::array<TermColumns, kBurstBlockCount> terms;
  RunVectorized([&, rows, word_count, codes = codes_.data()] {
    for (size_t i = 0; i < block_count; ++i) {
      uint32_t* const words = codes + i * kCodeBlockRowCount * word_count;
      GatherBlock(rows.subspan(i * kCodeBlockRowCount), word_count, words,
                  terms[i]);
      blocks[i] = {.words = words,
                   .terms = &kNoTerms,
                   .row_count = kCodeBlockRowCount,
                   .row_mask = GetFullRowMask(kCodeBlockRowCount)};
    }
  });
  alignas(64) std::array<float, kBurstRowCount> products;
  alignas(64) std::array<float, kBurstRowCount> unused_bounds;
  alignas(64) std::array<uint32_t, kBurstRowCount> unused_indexes;
  ScanCodes(query, std::span(blocks).first(block_count),
            std::numeric_limits<float>::infinity(),
            {unused_bounds.data(), products.data(), unused_indexes.data()});
  RunVectorized([&] {
    for (size_t i = 0; i < block_count; ++i) {
      const size_t first = i * kCodeBlockRowCount;
      CombineBounds(terms[i],
                    blocks[i].words + (word_count - 1) * kCodeBlockRowCount,
                    &products[first], columns.estimates + first,
                    columns.lower_bounds + first);
    }
  });
}

}  // namespace sivf
