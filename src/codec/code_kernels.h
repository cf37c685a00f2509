// The operations that have a variant per instruction set. All are on integers
// or exact, so the variants return equal bits. Internal to this module. Vectors
// are passed by reference, since the variants' calling conventions differ.

#pragma once

#include <immintrin.h>

#include <bit>
#include <cstdint>

#include "codec/code_table.h"
#include "codec/vector_math.h"
#include "kernels/compress.h"
#include "kernels/instruction_set.h"

namespace sivf {

struct ScalarKernels {
  // How often a scan prefetches each line of codes. A processor may drop a
  // prefetch while its miss buffers are full, which a faster kernel causes more
  // often. See journal/single-query-scan.md.
  static constexpr size_t kPrefetchCount = 1;

  // Adds pairs[2 i] * factors[0] + pairs[2 i + 1] * factors[1] to lane i of
  // `sums`, modulo 2^32.
  static void MultiplyAddPairs(const Lanes<int16_t, 32>& pairs,
                               const int16_t* factors, Int32x16& sums) {
    for (size_t i = 0; i < kFloatLaneCount; ++i) {
      sums[i] =
          static_cast<int32_t>(int64_t{sums[i]} + pairs[2 * i] * factors[0] +
                               pairs[2 * i + 1] * factors[1]);
    }
  }

  // Requires that `count` is a multiple of 32 and that the result fits.
  static int32_t ComputeIntegerDot(const int16_t* left, const int8_t* right,
                                   size_t count) {
    int32_t sum = 0;
    for (size_t i = 0; i < count; ++i) sum += left[i] * right[i];
    return sum;
  }

  // Sets lane i of `sums` to the sum of the weighted entries of code i of a
  // block of `size` codes. Later lanes are unspecified. Reads less than 64
  // bytes past the block. May call `prefetch_next()` once per word.
  template <ByteOrder kOrder>
  static void SumTableEntries(const uint32_t* words, size_t size,
                              size_t word_count, const CodeTable& table,
                              Int32x16& sums, const auto& /*prefetch_next*/) {
    const size_t code_stride =
        kOrder == ByteOrder::kByCode ? sizeof(*words) : 1;
    const size_t byte_stride = kOrder == ByteOrder::kByCode ? 1 : size;
    sums = Int32x16{};
    for (size_t i = 0; i < size; ++i) {
      int32_t sum = 0;
      for (size_t w = 0; w < word_count; ++w) {
        const int8_t* entries = &table.entries[w * CodeTable::kWordEntryCount];
        const uint8_t* const bytes =
            reinterpret_cast<const uint8_t*>(words + w * size) +
            i * code_stride;
        int32_t word_sum = 0;
        for (size_t b = 0; b < sizeof(*words); ++b) {
          const uint8_t byte = bytes[b * byte_stride];
          word_sum += entries[CodeTable::GetEntryOffset(2 * b) +
                              byte % kCodewordCount] +
                      entries[CodeTable::GetEntryOffset(2 * b + 1) +
                              byte / kCodewordCount];
        }
        sum += static_cast<uint8_t>(table.weights[w]) * word_sum;
      }
      sums[i] = sum;
    }
  }

  // Returns a mask of those of the 16 `values` that are at most `limit`.
  static uint32_t CompareValues(const float* values, float limit) {
    uint32_t mask = 0;
    for (size_t i = 0; i < kFloatLaneCount; ++i) {
      mask |= static_cast<uint32_t>(values[i] <= limit) << i;
    }
    return mask;
  }

  // Writes `first` + i for each bit i of the 16-bit `mask`, and may overwrite
  // 16 `indexes` in all.
  static void StoreIndexes(uint32_t mask, uint32_t first, uint32_t* indexes) {
    for (; mask != 0; mask &= mask - 1) {
      *indexes++ = first + std::countr_zero(mask);
    }
  }
};

struct Avx2Kernels {
  static constexpr size_t kPrefetchCount = 2;

  SIVF_TARGET_AVX2 static __m256i Load(const void* source) {
    return _mm256_loadu_si256(static_cast<const __m256i*>(source));
  }

  SIVF_TARGET_AVX2 static void Concatenate(__m256i low, __m256i high,
                                           Int32x16& result) {
    result = __builtin_shufflevector(__v8si(low), __v8si(high), 0, 1, 2, 3, 4,
                                     5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  }

  SIVF_TARGET_AVX2 static void MultiplyAddPairs(const Lanes<int16_t, 32>& pairs,
                                                const int16_t* factors,
                                                Int32x16& sums) {
    const __m256i factor = _mm256_set1_epi32(LoadLanes<int32_t>(factors));
    const auto words = __builtin_bit_cast(Lanes<int64_t, 8>, pairs);
    const auto low = __builtin_shufflevector(words, words, 0, 1, 2, 3);
    const auto high = __builtin_shufflevector(words, words, 4, 5, 6, 7);
    Int32x16 products;
    Concatenate(_mm256_madd_epi16(__m256i(low), factor),
                _mm256_madd_epi16(__m256i(high), factor), products);
    sums += products;
  }

  SIVF_TARGET_AVX2 static int32_t ComputeIntegerDot(const int16_t* left,
                                                    const int8_t* right,
                                                    size_t count) {
    __v8si sums = {};
#pragma unroll 4
    for (size_t i = 0; i < count; i += 16) {
      sums += __v8si(_mm256_madd_epi16(
          Load(left + i), _mm256_cvtepi8_epi16(LoadLanes<__m128i>(right + i))));
    }
    return __builtin_reduce_add(sums);
  }

  // Returns 8 words as their bytes 0, 1, 2 and 3, in 64-bit elements.
  SIVF_TARGET_AVX2 static __m256i TransposeBytes(const uint32_t* words) {
    const __m256i byte_order = _mm256_broadcastsi128_si256(
        _mm_set_epi64x(0x0F0B07030E0A0602, 0x0D0905010C080400));
    return _mm256_permutevar8x32_epi32(
        _mm256_shuffle_epi8(Load(words), byte_order),
        _mm256_setr_epi32(0, 4, 2, 6, 1, 5, 3, 7));
  }

  SIVF_TARGET_AVX2 static __m256i AddHalves(__m256i sums) {
    return _mm256_add_epi32(
        _mm256_cvtepi16_epi32(_mm256_castsi256_si128(sums)),
        _mm256_cvtepi16_epi32(_mm256_extracti128_si256(sums, 1)));
  }

  // Returns the bytes 2 `pair` and 2 `pair` + 1 of a word of 16 codes.
  template <ByteOrder kOrder>
  SIVF_TARGET_AVX2 static __m256i LoadPlanes(const uint32_t* words, size_t size,
                                             size_t pair) {
    if constexpr (kOrder == ByteOrder::kByCode) {
      const __m256i first = TransposeBytes(words);
      const __m256i last = TransposeBytes(words + 8);
      return pair == 0 ? _mm256_unpacklo_epi64(first, last)
                       : _mm256_unpackhi_epi64(first, last);
    }
    const char* const plane =
        reinterpret_cast<const char*>(words) + 2 * pair * size;
    return _mm256_set_m128i(LoadLanes<__m128i>(plane + size),
                            LoadLanes<__m128i>(plane));
  }

  template <ByteOrder kOrder>
  SIVF_TARGET_AVX2 static void SumTableEntries(const uint32_t* words,
                                               size_t size, size_t word_count,
                                               const CodeTable& table,
                                               Int32x16& sums,
                                               const auto& prefetch_next) {
    const __m256i nibble_mask = _mm256_set1_epi8(15);
    const int8_t* entries = table.entries.data();
    // Of the codes 0 to 7 and 8 to 15, as int16, for half of the nibbles each.
    __m256i first_sums = {};
    __m256i last_sums = {};
    for (size_t w = 0; w < word_count; ++w) {
      prefetch_next();
      const __m256i weight = _mm256_set1_epi32(table.weights[w]);
#pragma unroll
      for (size_t i = 0; i < 2; ++i) {
        const __m256i bytes = LoadPlanes<kOrder>(words, size, i);
        const __m256i low =
            _mm256_shuffle_epi8(Load(entries + 32 * i), bytes & nibble_mask);
        const __m256i high =
            _mm256_shuffle_epi8(Load(entries + 64 + 32 * i),
                                _mm256_srli_epi16(bytes, 4) & nibble_mask);
        first_sums = _mm256_add_epi16(
            first_sums,
            _mm256_maddubs_epi16(weight, _mm256_unpacklo_epi8(low, high)));
        last_sums = _mm256_add_epi16(
            last_sums,
            _mm256_maddubs_epi16(weight, _mm256_unpackhi_epi8(low, high)));
      }
      words += size;
      entries += CodeTable::kWordEntryCount;
    }
    Concatenate(AddHalves(first_sums), AddHalves(last_sums), sums);
  }

  SIVF_TARGET_AVX2 static uint32_t CompareValues(const float* values,
                                                 float limit) {
    const __m256 limits = _mm256_set1_ps(limit);
    return _mm256_movemask_ps(
               _mm256_cmp_ps(limits, _mm256_loadu_ps(values), _CMP_GE_OQ)) |
           _mm256_movemask_ps(
               _mm256_cmp_ps(limits, _mm256_loadu_ps(values + 8), _CMP_GE_OQ))
               << 8;
  }

  SIVF_TARGET_AVX2 static void StoreIndexes(uint32_t mask, uint32_t first,
                                            uint32_t* indexes) {
    const auto low = static_cast<uint8_t>(mask);
    _mm256_storeu_si256(
        reinterpret_cast<__m256i*>(indexes),
        _mm256_add_epi32(SelectLanesAvx2(low), _mm256_set1_epi32(first)));
    _mm256_storeu_si256(
        reinterpret_cast<__m256i*>(indexes + std::popcount(low)),
        _mm256_add_epi32(SelectLanesAvx2(mask >> 8),
                         _mm256_set1_epi32(first + 8)));
  }
};

struct Avx512Kernels {
  static constexpr size_t kPrefetchCount = 3;

  SIVF_TARGET_AVX512 static void MultiplyAddPairs(
      const Lanes<int16_t, 32>& pairs, const int16_t* factors, Int32x16& sums) {
    // Clang would split the intrinsic into a multiplication and an addition.
    asm("vpdpwssd %2, %1, %0"
        : "+v"(sums)
        : "v"(pairs), "v"(_mm512_set1_epi32(LoadLanes<int32_t>(factors))));
  }

  SIVF_TARGET_AVX512 static int32_t ComputeIntegerDot(const int16_t* left,
                                                      const int8_t* right,
                                                      size_t count) {
    Int32x16 sums = {};
#pragma unroll 2
    for (size_t i = 0; i < count; i += 32) {
      sums += Int32x16(_mm512_madd_epi16(
          _mm512_loadu_si512(left + i),
          _mm512_cvtepi8_epi16(_mm256_loadu_epi8(right + i))));
    }
    return __builtin_reduce_add(sums);
  }

  template <ByteOrder kOrder>
  SIVF_TARGET_AVX512 static void SumTableEntries(const uint32_t* words,
                                                 size_t size, size_t word_count,
                                                 const CodeTable& table,
                                                 Int32x16& sums,
                                                 const auto& prefetch_next) {
    // Byte b of lane i is b * size + i.
    const auto plane_indexes = __m512i(kLaneIndexes * 0x01010101 +
                                       static_cast<int32_t>(size * 0x03020100));
    const __m512i nibble_mask = _mm512_set1_epi8(15);
    const __m512i byte_offsets = _mm512_set1_epi32(0x30201000);
    const int8_t* entries = table.entries.data();
    __m512i low_sums = {};
    __m512i high_sums = {};
    for (size_t w = 0; w < word_count; ++w) {
      prefetch_next();
      __m512i codes = _mm512_loadu_si512(words);
      if constexpr (kOrder == ByteOrder::kByPlane) {
        codes = _mm512_permutexvar_epi8(plane_indexes, codes);
      }
      const __m512i weight = _mm512_set1_epi32(table.weights[w]);
      const __m512i low = (codes & nibble_mask) | byte_offsets;
      const __m512i high =
          (_mm512_srli_epi32(codes, 4) & nibble_mask) | byte_offsets;
      low_sums = _mm512_dpbusd_epi32(
          low_sums, weight,
          _mm512_permutexvar_epi8(low, _mm512_load_si512(entries)));
      high_sums = _mm512_dpbusd_epi32(
          high_sums, weight,
          _mm512_permutexvar_epi8(high, _mm512_load_si512(entries + 64)));
      words += size;
      entries += CodeTable::kWordEntryCount;
    }
    sums = Int32x16(_mm512_add_epi32(low_sums, high_sums));
  }

  SIVF_TARGET_AVX512 static uint32_t CompareValues(const float* values,
                                                   float limit) {
    return _mm512_cmp_ps_mask(_mm512_set1_ps(limit), _mm512_loadu_ps(values),
                              _CMP_GE_OQ);
  }

  SIVF_TARGET_AVX512 static void StoreIndexes(uint32_t mask, uint32_t first,
                                              uint32_t* indexes) {
    _mm512_storeu_si512(
        indexes,
        _mm512_maskz_compress_epi32(
            mask, __m512i(kLaneIndexes + static_cast<int32_t>(first))));
  }
};

// Returns `body(kernels)` for the selected instruction set, and compiles `body`
// for it. Functions that `body` calls must be always_inline.
template <typename Body>
auto RunKernel(const Body& body) {
  const InstructionSet selected = GetInstructionSet();
  if (selected == InstructionSet::kAvx512) {
    return internal::RunWithAvx512(
        [&]() SIVF_INLINE_LAMBDA { return body(Avx512Kernels()); });
  }
  if (selected == InstructionSet::kAvx2) {
    return internal::RunWithAvx2(
        [&]() SIVF_INLINE_LAMBDA { return body(Avx2Kernels()); });
  }
  return body(ScalarKernels());
}

}  // namespace sivf
