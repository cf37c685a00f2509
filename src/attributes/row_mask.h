// A row mask is an array of words, in which row r has bit r % 64 of word r
// / 64.

#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace sivf {

inline constexpr size_t kMaskWordRowCount = 64;

constexpr size_t GetMaskWordCount(size_t row_count) {
  return (row_count + kMaskWordRowCount - 1) / kMaskWordRowCount;
}

inline bool IsRowMarked(const uint64_t* mask, size_t row) {
  return ((mask[row / kMaskWordRowCount] >> (row % kMaskWordRowCount)) & 1) !=
         0;
}

// Returns the bits of the `count` rows from `begin`. Requires 1 to 64 rows, and
// reads only their words.
inline uint64_t GetRowBits(const uint64_t* mask, size_t begin, size_t count) {
  const size_t shift = begin % kMaskWordRowCount;
  const uint64_t low = mask[begin / kMaskWordRowCount] >> shift;
  const uint64_t high = mask[(begin + count - 1) / kMaskWordRowCount]
                        << 1 << (kMaskWordRowCount - 1 - shift);
  return (low | high) & (~uint64_t{0} >> (kMaskWordRowCount - count));
}

// Requires a non-empty range [begin, end), and reads only its words.
inline size_t CountMarkedRows(const uint64_t* mask, size_t begin, size_t end) {
  const size_t first = begin / kMaskWordRowCount;
  const size_t last = (end - 1) / kMaskWordRowCount;
  size_t count = 0;
  for (size_t i = first; i <= last; ++i) count += std::popcount(mask[i]);
  constexpr uint64_t kAllBits = ~uint64_t{0};
  return count -
         std::popcount(mask[first] &
                       ~(kAllBits << (begin % kMaskWordRowCount))) -
         std::popcount(mask[last] & ~(kAllBits >> (-end % kMaskWordRowCount)));
}

}  // namespace sivf
