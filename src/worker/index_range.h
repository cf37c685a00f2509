#pragma once

#include <cstdint>

namespace sivf {

// The indexes [begin, end).
struct IndexRange {
  uint64_t GetSize() const { return end - begin; }

  // Returns one of `part_count` consecutive ranges whose sizes differ by at
  // most 1.
  IndexRange GetPart(uint64_t part_index, uint64_t part_count) const {
    return {begin + GetSize() * part_index / part_count,
            begin + GetSize() * (part_index + 1) / part_count};
  }

  uint64_t begin = 0;
  uint64_t end = 0;
};

constexpr uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return dividend / divisor + (dividend % divisor == 0 ? 0 : 1);
}

}  // namespace sivf
