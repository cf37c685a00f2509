// Portable operations on blocks of codes, for the kernels of CodeScan. Internal
// to this module.

#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <type_traits>

#include "codec/code_table.h"
#include "codec/vector_math.h"

namespace sivf {

// Calls `body` with `word_count`, as a constant for the most common sizes.
template <size_t kFirst, size_t kSecond, typename Body>
SIVF_INLINE void SpecializeWordCount(size_t word_count, const Body& body) {
  if (word_count == kFirst) {
    body(std::integral_constant<size_t, kFirst>());
  } else if (word_count == kSecond) {
    body(std::integral_constant<size_t, kSecond>());
  } else {
    body(word_count);
  }
}

// Starts loading a line into the L2 cache, which can have about three times as
// many misses in flight as the L1 cache.
SIVF_INLINE void PrefetchToL2(const void* address) {
  __builtin_prefetch(address, /*rw=*/0, /*locality=*/2);
}

// Calls `visit(index, sums)` for the blocks in [begin, end), with the sums of
// the entries of `table` for their words after the first `factor_count`.
template <typename Kernels, typename Block, typename Visit>
SIVF_INLINE void VisitBlocks(const Block* blocks, size_t begin, size_t end,
                             size_t word_count, size_t factor_count,
                             const CodeTable& table, const Visit& visit) {
  constexpr size_t kPrefetchCount = Kernels::kPrefetchCount;
  // Between two prefetches of a line, and from the last to its use.
  constexpr size_t kIntervalLineCount = 56;
  const size_t interval = kIntervalLineCount / word_count + 1;
  // Each prefetch assumes a full block, which saves the address arithmetic.
  for (size_t i = begin; i < std::min(end, begin + kPrefetchCount * interval);
       ++i) {
    for (size_t w = 0; w < word_count; ++w) {
      PrefetchToL2(blocks[i].words + w * kBlockCodeCount);
    }
    PrefetchToL2(blocks[i].words + word_count * kBlockCodeCount - 1);
  }
  Int32x16 previous_sums = {};
  for (size_t i = begin; i < end; ++i) {
    const uint32_t* upcoming_words[kPrefetchCount];
#pragma unroll
    for (size_t j = 0; j < kPrefetchCount; ++j) {
      upcoming_words[j] =
          blocks[std::min(i + (kPrefetchCount - j) * interval, end - 1)].words;
    }
    // Prefetches one word of each upcoming block. A burst of prefetches would
    // overlap no arithmetic.
    const auto prefetch_next = [&]() SIVF_INLINE_LAMBDA {
#pragma unroll
      for (const uint32_t*& words : upcoming_words) {
        PrefetchToL2(words);
        words += kBlockCodeCount;
      }
    };
    for (size_t w = 0; w < factor_count; ++w) prefetch_next();
    Int32x16 sums;
    Kernels::template SumTableEntries<ByteOrder::kByPlane>(
        blocks[i].words + factor_count * blocks[i].size, blocks[i].size,
        word_count - factor_count, table, sums, prefetch_next);
#pragma unroll
    for (const uint32_t* words : upcoming_words) PrefetchToL2(words - 1);
    // Lagging by a block overlaps the two long chains of dependent operations.
    if (i > begin) visit(i - 1, previous_sums);
    previous_sums = sums;
  }
  if (begin < end) visit(end - 1, previous_sums);
}

// Returns the bits of `size` rows from `position`, and reads only their words.
// Requires `size` in [1, 63].
SIVF_INLINE uint64_t GetLaneMask(const uint64_t* row_mask, size_t position,
                                 size_t size) {
  constexpr size_t kBitCount = 64;
  const size_t shift = position % kBitCount;
  const uint64_t low = row_mask[position / kBitCount] >> shift;
  const uint64_t high = row_mask[(position + size - 1) / kBitCount]
                        << 1 << (kBitCount - 1 - shift);
  return (low | high) & ((uint64_t{1} << size) - 1);
}

// Requires that no lane is NaN.
SIVF_INLINE float FindMinimum(Float32x16 lanes) {
  const auto select = [](auto left, auto right) SIVF_INLINE_LAMBDA {
    return left < right ? left : right;
  };
  const auto eight = select(
      __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3, 4, 5, 6, 7),
      __builtin_shufflevector(lanes, lanes, 8, 9, 10, 11, 12, 13, 14, 15));
  const auto four = select(__builtin_shufflevector(eight, eight, 0, 1, 2, 3),
                           __builtin_shufflevector(eight, eight, 4, 5, 6, 7));
  const auto two =
      select(four, __builtin_shufflevector(four, four, 2, 3, 2, 3));
  return select(two[0], two[1]);
}

SIVF_INLINE Float32x16 ComputeRoots(Float32x16 scores) {
  return __builtin_elementwise_sqrt(SelectMaxima(scores, Float32x16{}));
}

// Returns the greater of `bounds` and `parent_bound` in the lanes of `mask`,
// and infinity in the others.
SIVF_INLINE Float32x16 MaskBounds(Float32x16 bounds, float parent_bound,
                                  uint32_t mask) {
  const Int32x16 lane_bits = (Int32x16{} + 1) << kLaneIndexes;
  return (lane_bits & static_cast<int32_t>(mask)) != 0
             ? SelectMaxima(bounds, BroadcastFloat(parent_bound))
             : BroadcastFloat(std::numeric_limits<float>::infinity());
}

// Writes word w of records[i] to block[16 w + i]. `word_count` is a multiple of
// 4.
SIVF_INLINE void TransposeRecords(const uint32_t* const* records,
                                  size_t word_count, uint32_t* block) {
  using Quarter = Lanes<int32_t, 4>;
  for (size_t w = 0; w < word_count; w += 4) {
    const auto load_pair = [&](size_t i) SIVF_INLINE_LAMBDA {
      return __builtin_shufflevector(LoadLanes<Quarter>(records[i] + w),
                                     LoadLanes<Quarter>(records[i + 4] + w), 0,
                                     1, 2, 3, 4, 5, 6, 7);
    };
    Int32x16 words[4];
#pragma unroll
    for (size_t i = 0; i < 4; ++i) {
      words[i] =
          __builtin_shufflevector(load_pair(i), load_pair(i + 8), 0, 1, 2, 3, 4,
                                  5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    }
#pragma unroll
    for (int round = 0; round < 2; ++round) {
      const Int32x16 input[] = {words[0], words[1], words[2], words[3]};
#pragma unroll
      for (size_t i = 0; i < 2; ++i) {
        words[2 * i] =
            __builtin_shufflevector(input[i], input[i + 2], 0, 16, 1, 17, 4, 20,
                                    5, 21, 8, 24, 9, 25, 12, 28, 13, 29);
        words[2 * i + 1] =
            __builtin_shufflevector(input[i], input[i + 2], 2, 18, 3, 19, 6, 22,
                                    7, 23, 10, 26, 11, 27, 14, 30, 15, 31);
      }
    }
#pragma unroll
    for (size_t i = 0; i < 4; ++i) {
      StoreLanes(block + (w + i) * kBlockCodeCount, words[i]);
    }
  }
}

}  // namespace sivf
