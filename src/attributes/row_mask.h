// A row mask is an array of words, in which row r has bit r % 64 of word r
// / 64.

#pragma once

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

}  // namespace sivf
