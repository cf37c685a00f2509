#include "kernels/code_scan.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <utility>

#include "kernels/compress.h"
#include "kernels/instruction_set.h"
#include "kernels/lanes.h"

namespace sivf {
namespace {

constexpr size_t kBitsPerNibble = 4;
constexpr int kNibblesPerCodeWord = 8;
// The greatest magnitude of a table entry. Two entries sum within uint8_t.
constexpr int kTableBias = 63;
// Of the first plane's entries. With the other planes and with rounding, the
// product of a row then fits in int16_t, as the AVX2 kernel requires.
constexpr float kMaxPlaneProduct = 18000;
constexpr float kMinStep = 1e-18F;

constexpr size_t kTileBlockCount = 64;
// Enough outstanding cache lines to cover the memory latency.
constexpr size_t kPrefetchLineCount = 64;

// Returns what a row's product must start from to cancel the tables' bias.
int GetInitialProduct(size_t word_count) {
  return -kTableBias * kNibblesPerCodeWord * static_cast<int>(word_count);
}

// The words of a block's first row are at most a cache line apart. A short
// block repeats lines, which keeps the loop's branch predictable.
[[gnu::always_inline]] inline void PrefetchBlock(const CodeBlock& block,
                                                 size_t bit_word_count) {
  const size_t stride = block.row_count;
#pragma unroll 5
  for (size_t word = 0; word <= bit_word_count; ++word) {
    __builtin_prefetch(block.words + word * stride);
  }
  __builtin_prefetch(block.words + (bit_word_count + 1) * stride - 1);
}

size_t ScanCodesScalar(const CodeQuery& query,
                       std::span<const CodeBlock> blocks, float threshold,
                       SurvivorColumns output) {
  size_t count = 0;
  for (const CodeBlock& block : blocks) {
    const BoundTerms& terms = *block.terms;
    for (size_t row = 0; row < block.row_count; ++row) {
      const uint32_t* word = block.words + row;
      int product = GetInitialProduct(query.tables.size());
      for (const CodeWordTable& table : query.tables) {
        for (size_t i = 0; i < kNibblesPerCodeWord; ++i) {
          product +=
              table.products[i % 2][i / 2][*word >> (kBitsPerNibble * i) & 15];
        }
        word += block.row_count;
      }
      const float offset = GetOffsetFactor(*word);
      const float scale = GetScaleFactor(*word);
      const float estimate =
          std::fma(scale, static_cast<float>(product) * query.product_weight,
                   std::fma(offset, terms.offset_weight, block.constant));
      float bound = std::fma(
          -scale,
          std::fma(scale, terms.squared_scale_margin, terms.scale_margin),
          std::fma(
              -std::abs(offset), terms.offset_margin,
              std::min(estimate * terms.gain,
                       std::fma(estimate, terms.far_gain, terms.far_offset))));
      const bool is_usable = bound > terms.floor && bound > block.min_bound;
      if (!is_usable) bound = block.min_bound;
      if (bound > threshold || (block.row_mask >> row & 1) == 0) continue;
      output.lower_bounds[count] = bound;
      output.estimates[count] = estimate;
      output.indexes[count++] = block.first_index + row;
    }
  }
  return count;
}

// The values of all rows of some blocks. Filling it takes no branch or store
// address that depends on a bound, so the blocks overlap in the pipeline even
// if the processor does not let loads bypass stores of unknown address.
struct alignas(64) Tile {
  float bounds[kTileBlockCount][kCodeBlockRowCount];
  float estimates[kTileBlockCount][kCodeBlockRowCount];
  uint16_t masks[kTileBlockCount];  // Of the passing rows.
};

// The blocks of a tile, and as many of the later ones to prefetch, or fewer.
struct TileInput {
  std::span<const CodeBlock> blocks;
  std::span<const CodeBlock> upcoming_blocks;
  float threshold = 0;
};

SIVF_TARGET_AVX2 inline __m256i LoadAvx2(const void* address) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(address));
}

// 16-bit sums of byte pairs and of the odd bytes alone, modulo 2^16.
struct ByteSumsAvx2 {
  __m256i pairs;
  __m256i odd;
};

// Adds the table entries for bytes `byte` and `byte` + 1 of 16 bit words. The
// 64-bit elements of `bytes` alternate between the two.
SIVF_TARGET_AVX2 inline void AddBytePairAvx2(__m256i bytes,
                                             const CodeWordTable& table,
                                             size_t byte, ByteSumsAvx2& sums) {
  const __m256i mask = _mm256_set1_epi8(15);
  const __m256i halves =
      _mm256_permute4x64_epi64(bytes, _MM_SHUFFLE(3, 1, 2, 0));
  const __m256i entries = _mm256_add_epi8(
      _mm256_shuffle_epi8(LoadAvx2(table.products[0][byte]), halves & mask),
      _mm256_shuffle_epi8(LoadAvx2(table.products[1][byte]),
                          _mm256_srli_epi16(halves, 4) & mask));
  sums.pairs = _mm256_add_epi16(sums.pairs, entries);
  sums.odd = _mm256_add_epi16(sums.odd, _mm256_srli_epi16(entries, 8));
}

// A byte shuffle has one table per 128-bit half, so the words of a block are
// transposed until each half holds one byte position of all 16 rows.
SIVF_TARGET_AVX2 [[gnu::always_inline]] inline void MultiplyBlockAvx2(
    const CodeBlock& block, std::span<const CodeWordTable> tables,
    __m256i (&products)[2]) {
  const __m256i transposition = _mm256_broadcastsi128_si256(
      _mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15));
  ByteSumsAvx2 sums = {};
#pragma unroll 4
  for (size_t word = 0; word < tables.size(); ++word) {
    const uint32_t* const words = block.words + word * block.row_count;
    const CodeWordTable& table = tables[word];
    const __m256i first = _mm256_shuffle_epi8(LoadAvx2(words), transposition);
    const __m256i second =
        _mm256_shuffle_epi8(LoadAvx2(words + kAvx2WordCount), transposition);
    AddBytePairAvx2(_mm256_unpacklo_epi32(first, second), table, 0, sums);
    AddBytePairAvx2(_mm256_unpackhi_epi32(first, second), table, 2, sums);
  }
  const __m256i even =
      _mm256_sub_epi16(sums.pairs, _mm256_slli_epi16(sums.odd, 8));
  // Rows 0-3 and 8-11, and rows 4-7 and 12-15.
  const __m256i low = _mm256_unpacklo_epi16(even, sums.odd);
  const __m256i high = _mm256_unpackhi_epi16(even, sums.odd);
  // Rows 0-3, 8-11, 4-7 and 12-15, of all byte positions.
  const __m256i totals = _mm256_add_epi16(
      _mm256_add_epi16(_mm256_blend_epi32(low, high, 0xf0),
                       _mm256_set1_epi16(GetInitialProduct(tables.size()))),
      _mm256_permute2x128_si256(low, high, 0x21));
  const __m256i signs = _mm256_srai_epi16(totals, 15);
  products[0] = _mm256_unpacklo_epi16(totals, signs);
  products[1] = _mm256_unpackhi_epi16(totals, signs);
}

// Returns the mask of the blocks with a passing row. `kWordCount` is the number
// of bit words, or 0 for any.
template <size_t kWordCount>
SIVF_TARGET_AVX2 uint64_t FillTileAvx2(CodeQuery query, TileInput input,
                                       Tile& __restrict tile) {
  if constexpr (kWordCount != 0) query.tables = query.tables.first(kWordCount);
  const size_t word_count = query.tables.size();
  const auto [blocks, upcoming_blocks, threshold] = input;
  uint64_t passing_blocks = 0;
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (i < upcoming_blocks.size())
      PrefetchBlock(upcoming_blocks[i], word_count);
    const CodeBlock& block = blocks[i];
    const BoundTerms& terms = *block.terms;
    uint32_t mask = 0;
    __m256i products[2];
    MultiplyBlockAvx2(block, query.tables, products);
#pragma unroll
    for (size_t row = 0; row < kCodeBlockRowCount; row += kAvx2WordCount) {
      const __m256i factors =
          LoadAvx2(block.words + word_count * block.row_count + row);
      const __m256 scales = _mm256_castsi256_ps(_mm256_slli_epi32(factors, 16));
      const __m256 estimates = _mm256_fmadd_ps(
          scales,
          _mm256_cvtepi32_ps(products[row / kAvx2WordCount]) *
              query.product_weight,
          _mm256_fmadd_ps(
              _mm256_castsi256_ps(factors & _mm256_set1_epi32(~0xffff)),
              _mm256_set1_ps(terms.offset_weight),
              _mm256_set1_ps(block.constant)));
      __m256 bounds = _mm256_fnmadd_ps(
          scales,
          _mm256_fmadd_ps(scales, _mm256_set1_ps(terms.squared_scale_margin),
                          _mm256_set1_ps(terms.scale_margin)),
          _mm256_fnmadd_ps(
              _mm256_castsi256_ps(factors & _mm256_set1_epi32(0x7fff0000)),
              _mm256_set1_ps(terms.offset_margin),
              _mm256_min_ps(
                  _mm256_fmadd_ps(estimates, _mm256_set1_ps(terms.far_gain),
                                  _mm256_set1_ps(terms.far_offset)),
                  estimates * terms.gain)));
      const __m256 min_bound = _mm256_set1_ps(block.min_bound);
      bounds = _mm256_blendv_ps(
          min_bound, bounds,
          _mm256_cmp_ps(bounds,
                        _mm256_max_ps(min_bound, _mm256_set1_ps(terms.floor)),
                        _CMP_GT_OQ));
      mask |= _mm256_movemask_ps(
                  _mm256_cmp_ps(bounds, _mm256_set1_ps(threshold), _CMP_NGT_UQ))
              << row;
      _mm256_store_ps(tile.bounds[i] + row, bounds);
      _mm256_store_ps(tile.estimates[i] + row, estimates);
    }
    tile.masks[i] = mask & block.row_mask;
    passing_blocks |= uint64_t{tile.masks[i] != 0} << i;
  }
  return passing_blocks;
}

// Writes the passing rows of a tile, and returns their number.
SIVF_TARGET_AVX2 size_t ExtractRowsAvx2(const Tile& tile,
                                        const CodeBlock* blocks,
                                        uint64_t passing_blocks,
                                        SurvivorColumns output) {
  size_t count = 0;
  for (; passing_blocks != 0; passing_blocks &= passing_blocks - 1) {
    const size_t i = std::countr_zero(passing_blocks);
    const uint32_t masks = tile.masks[i];
    const __m256i first_index = _mm256_set1_epi32(blocks[i].first_index);
#pragma unroll
    for (size_t row = 0; row < kCodeBlockRowCount; row += kAvx2WordCount) {
      const uint8_t mask = masks >> row;
      const __m256i lanes = SelectLanesAvx2(mask);
      StoreSelectedAvx2(lanes, tile.bounds[i] + row,
                        output.lower_bounds + count);
      StoreSelectedAvx2(lanes, tile.estimates[i] + row,
                        output.estimates + count);
      _mm256_storeu_si256(
          reinterpret_cast<__m256i*>(output.indexes + count),
          _mm256_add_epi32(lanes | _mm256_set1_epi32(row), first_index));
      count += std::popcount(mask);
    }
  }
  return count;
}

// A byte permutation has 64 entries: a nibble and its byte position form the
// index.
SIVF_TARGET_AVX512 [[gnu::always_inline]] inline __m512i MultiplyBlockAvx512(
    const CodeBlock& block, std::span<const CodeWordTable> tables) {
  const __m512i mask = _mm512_set1_epi8(15);
  const __m512i positions = _mm512_set1_epi32(0x30201000);
  // Alternating between two sums hides the latency of adding to one.
  __m512i sums = _mm512_set1_epi32(GetInitialProduct(tables.size()));
  __m512i other_sums = {};
#pragma unroll 4
  for (size_t word = 0; word < tables.size(); ++word) {
    const __m512i words =
        _mm512_loadu_si512(block.words + word * block.row_count);
    const __m512i low =
        _mm512_permutexvar_epi8((words & mask) | positions,
                                _mm512_load_si512(tables[word].products[0]));
    const __m512i high = _mm512_permutexvar_epi8(
        (_mm512_srli_epi32(words, 4) & mask) | positions,
        _mm512_load_si512(tables[word].products[1]));
    sums = _mm512_dpbusd_epi32(sums, _mm512_add_epi8(low, high),
                               _mm512_set1_epi8(1));
    std::swap(sums, other_sums);
  }
  return _mm512_add_epi32(sums, other_sums);
}

template <size_t kWordCount>
SIVF_TARGET_AVX512 uint64_t FillTileAvx512(CodeQuery query, TileInput input,
                                           Tile& __restrict tile) {
  if constexpr (kWordCount != 0) query.tables = query.tables.first(kWordCount);
  const size_t word_count = query.tables.size();
  const auto [blocks, upcoming_blocks, threshold] = input;
  uint64_t passing_blocks = 0;
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (i < upcoming_blocks.size())
      PrefetchBlock(upcoming_blocks[i], word_count);
    const CodeBlock& block = blocks[i];
    const BoundTerms& terms = *block.terms;
    const __m512i factors =
        _mm512_loadu_si512(block.words + word_count * block.row_count);
    const __m512 scales = _mm512_castsi512_ps(_mm512_slli_epi32(factors, 16));
    const __m512 estimates = _mm512_fmadd_ps(
        scales,
        _mm512_cvtepi32_ps(MultiplyBlockAvx512(block, query.tables)) *
            query.product_weight,
        _mm512_fmadd_ps(
            _mm512_castsi512_ps(factors & _mm512_set1_epi32(~0xffff)),
            _mm512_set1_ps(terms.offset_weight),
            _mm512_set1_ps(block.constant)));
    __m512 bounds = _mm512_fnmadd_ps(
        scales,
        _mm512_fmadd_ps(scales, _mm512_set1_ps(terms.squared_scale_margin),
                        _mm512_set1_ps(terms.scale_margin)),
        _mm512_fnmadd_ps(
            _mm512_castsi512_ps(factors & _mm512_set1_epi32(0x7fff0000)),
            _mm512_set1_ps(terms.offset_margin),
            _mm512_min_ps(
                _mm512_fmadd_ps(estimates, _mm512_set1_ps(terms.far_gain),
                                _mm512_set1_ps(terms.far_offset)),
                estimates * terms.gain)));
    const __m512 min_bound = _mm512_set1_ps(block.min_bound);
    bounds = _mm512_mask_max_ps(
        min_bound,
        _mm512_cmp_ps_mask(bounds, _mm512_set1_ps(terms.floor), _CMP_GT_OQ),
        bounds, min_bound);
    _mm512_store_ps(tile.bounds[i], bounds);
    _mm512_store_ps(tile.estimates[i], estimates);
    tile.masks[i] = _mm512_mask_cmp_ps_mask(
        block.row_mask, bounds, _mm512_set1_ps(threshold), _CMP_NGT_UQ);
    passing_blocks |= uint64_t{tile.masks[i] != 0} << i;
  }
  return passing_blocks;
}

SIVF_TARGET_AVX512 size_t ExtractRowsAvx512(const Tile& tile,
                                            const CodeBlock* blocks,
                                            uint64_t passing_blocks,
                                            SurvivorColumns output) {
  size_t count = 0;
  for (; passing_blocks != 0; passing_blocks &= passing_blocks - 1) {
    const size_t i = std::countr_zero(passing_blocks);
    const uint32_t mask = tile.masks[i];
    const __m512i indexes =
        _mm512_add_epi32(__builtin_bit_cast(__m512i, kLaneIndexes),
                         _mm512_set1_epi32(blocks[i].first_index));
    StoreSelectedAvx512(mask, tile.bounds[i], output.lower_bounds + count);
    StoreSelectedAvx512(mask, tile.estimates[i], output.estimates + count);
    StoreSelectedAvx512(mask, &indexes, output.indexes + count);
    count += std::popcount(mask);
  }
  return count;
}

template <size_t kWordCount>
size_t ScanCodesVectorized(const CodeQuery& query,
                           std::span<const CodeBlock> blocks, float threshold,
                           SurvivorColumns output) {
  const bool has_avx512 = GetInstructionSet() == InstructionSet::kAvx512;
  const auto fill_tile =
      has_avx512 ? FillTileAvx512<kWordCount> : FillTileAvx2<kWordCount>;
  const auto extract_rows = has_avx512 ? ExtractRowsAvx512 : ExtractRowsAvx2;
  const auto get_blocks = [blocks](size_t begin, size_t count) {
    const auto rest = blocks.subspan(std::min(begin, blocks.size()));
    return rest.first(std::min(count, rest.size()));
  };
  const size_t lookahead = kPrefetchLineCount / (query.tables.size() + 1) + 1;
  for (const CodeBlock& block : get_blocks(1, lookahead - 1)) {
    PrefetchBlock(block, query.tables.size());
  }
  Tile tile;
  size_t count = 0;
  for (size_t i = 0; i < blocks.size(); i += kTileBlockCount) {
    const uint64_t passing_blocks =
        fill_tile(query,
                  {get_blocks(i, kTileBlockCount),
                   get_blocks(i + lookahead, kTileBlockCount), threshold},
                  tile);
    count += extract_rows(tile, &blocks[i], passing_blocks, output.Skip(count));
  }
  return count;
}

[[gnu::always_inline]] inline float ChooseStep(std::span<const float> query) {
  Float32x16 maxima = {};
  Float32x16 totals = {};
  for (size_t i = 0; i < query.size(); i += kFloatLaneCount) {
    Float32x16 sums = __builtin_elementwise_abs(GetLanes(&query[i]));
    totals += sums;
    sums += __builtin_shufflevector(sums, sums, 1, 0, 3, 2, 5, 4, 7, 6, 9, 8,
                                    11, 10, 13, 12, 15, 14);
    sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1, 6, 7, 4, 5, 10, 11,
                                    8, 9, 14, 15, 12, 13);
    maxima = sums > maxima ? sums : maxima;
  }
  return std::max(std::max(__builtin_reduce_max(maxima) / kTableBias,
                           AddLanes(totals) / kMaxPlaneProduct),
                  kMinStep);
}

}  // namespace

float BuildCodeTables(std::span<const float> query,
                      std::span<CodeWordTable> tables) {
  using Entries [[gnu::vector_size(16)]] = uint8_t;
  // Adding this leaves the rounded and biased value in the lowest byte.
  static constexpr float kRounder = 0x1.8p23F + kTableBias;
  return RunVectorized([=] {
    const float step = ChooseStep(query);
    Float32x16 weights[kBitsPerNibble];
    for (size_t bit = 0; bit < kBitsPerNibble; ++bit) {
      weights[bit] = (kLaneIndexes & (1 << bit)) != 0 ? 1 / step : -1 / step;
    }
    size_t first = 0;
    for (CodeWordTable& table : tables) {
#pragma unroll
      for (size_t i = 0; i < kNibblesPerCodeWord; ++i) {
        const float* const values = &query[first + i * kBitsPerNibble];
        const Float32x16 products =
            (values[0] * weights[0] + values[1] * weights[1]) +
            (values[2] * weights[2] + values[3] * weights[3]);
        const auto entries = __builtin_convertvector(
            __builtin_bit_cast(Int32x16, products + kRounder), Entries);
        std::memcpy(table.products[i % 2][i / 2], &entries, sizeof(entries));
      }
      first += kBitsPerCodeWord;
      if (first < query.size()) continue;
      first = 0;
      for (Float32x16& weight : weights) weight *= 0.5F;
    }
    return step;
  });
}

size_t ScanCodes(const CodeQuery& query, std::span<const CodeBlock> blocks,
                 float threshold, SurvivorColumns output) {
  if (GetInstructionSet() == InstructionSet::kScalar) {
    return ScanCodesScalar(query, blocks, threshold, output);
  }
  switch (query.tables.size()) {
    case 2:
      return ScanCodesVectorized<2>(query, blocks, threshold, output);
    case 3:
      return ScanCodesVectorized<3>(query, blocks, threshold, output);
    case 4:
      return ScanCodesVectorized<4>(query, blocks, threshold, output);
    default:
      return ScanCodesVectorized<0>(query, blocks, threshold, output);
  }
}

}  // namespace sivf
