#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace sivf {

// A code is a sequence of 32-bit words of 8 nibbles. A nibble selects one of 16
// codewords.
inline constexpr size_t kWordNibbleCount = 8;
inline constexpr size_t kCodewordCount = 16;
inline constexpr size_t kMaxCodeWordCount = 46;

// Codes are stored in blocks of up to 16, word by word and without padding:
// word w of code i of a block of `size` codes has the index w * size + i.
inline constexpr size_t kBlockCodeCount = 16;

// The order of the 4 * size bytes of one word of a block.
enum class ByteOrder : uint8_t {
  kByCode,   // Byte b of code i has the index 4 * i + b.
  kByPlane,  // It has the index b * size + i, which AVX2 need not transpose.
};

// One query's inner products with all codewords of a codebook, in multiples of
// `step` times their word's weight.
struct CodeTable {
  static constexpr size_t kWordEntryCount = kWordNibbleCount * kCodewordCount;
  // Half of a weighted sum of entries then fits int16.
  static constexpr size_t kMaxWeightSum = 64;

  // Returns the index of a nibble's first entry within its word: the low
  // nibbles of the 4 bytes come first, then the high ones.
  static constexpr size_t GetEntryOffset(size_t nibble) {
    return nibble % 2 * (kWordEntryCount / 2) + nibble / 2 * kCodewordCount;
  }

  alignas(64) std::array<int8_t, kMaxCodeWordCount * kWordEntryCount> entries;
  std::array<uint32_t, kMaxCodeWordCount> weights;  // Repeated in each byte.
  float step = 0;
  // What rounding may subtract from the inner product with a code.
  float error = 0;
};

}  // namespace sivf
