#include "base/crc32c.h"

#include <nmmintrin.h>

#include <array>
#include <cstring>

namespace sivf {
namespace {

// The instruction has a latency of three cycles, so an input is processed as
// this many independent stripes at a time.
constexpr size_t kStripeCount = 3;

// The reflected polynomial, in which the highest bit is the constant term.
constexpr uint32_t kPolynomial = 0x82f63b78;
constexpr uint32_t kConstantTerm = 1U << 31;

constexpr uint32_t MultiplyByX(uint32_t value) {
  return (value >> 1) ^ ((value & 1) * kPolynomial);
}

// Returns `state` after kByteCount zero bytes.
template <size_t kByteCount>
uint32_t SkipBytes(uint32_t state) {
  constexpr size_t kNibbleCount = 8;
  // Element [i][j] is the result for the state with only nibble i, equal to j.
  static constexpr auto kImages = [] {
    uint32_t power = kConstantTerm;
    for (size_t i = 0; i < 8 * kByteCount; ++i) power = MultiplyByX(power);
    std::array<std::array<uint32_t, 16>, kNibbleCount> images{};
    for (size_t bit = 32; bit-- > 0; power = MultiplyByX(power)) {
      for (size_t nibble = 0; nibble < 16; ++nibble) {
        if ((nibble >> (bit % 4) & 1) != 0) images[bit / 4][nibble] ^= power;
      }
    }
    return images;
  }();
  uint32_t result = 0;
#pragma unroll
  for (size_t i = 0; i < kNibbleCount; ++i) {
    result ^= kImages[i][state >> (4 * i) & 15];
  }
  return result;
}

uint64_t AddWord(uint64_t state, const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return _mm_crc32_u64(state, word);
}

// Adds and removes the longest prefix of `bytes` that consists of groups of
// kStripeCount stripes.
template <size_t kStripeBytes>
uint64_t AddStripes(uint64_t state, std::string_view& bytes) {
  for (; bytes.size() >= kStripeCount * kStripeBytes;
       bytes.remove_prefix(kStripeCount * kStripeBytes)) {
    std::array<uint64_t, kStripeCount> states = {state};
    for (size_t offset = 0; offset < kStripeBytes; offset += sizeof(uint64_t)) {
#pragma unroll
      for (size_t i = 0; i < kStripeCount; ++i) {
        states[i] = AddWord(states[i], &bytes[(i * kStripeBytes) + offset]);
      }
    }
    state = states[0];
    for (size_t i = 1; i < kStripeCount; ++i) {
      state = SkipBytes<kStripeBytes>(state) ^ states[i];
    }
  }
  return state;
}

}  // namespace

uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous) {
  uint64_t state = AddStripes<4096>(~previous, bytes);
  state = AddStripes<512>(state, bytes);
  state = AddStripes<80>(state, bytes);
  for (; bytes.size() >= sizeof(uint64_t);
       bytes.remove_prefix(sizeof(uint64_t))) {
    state = AddWord(state, &bytes.front());
  }
  auto checksum = static_cast<uint32_t>(state);
  for (const char byte : bytes) {
    checksum = _mm_crc32_u8(checksum, static_cast<uint8_t>(byte));
  }
  return ~checksum;
}

}  // namespace sivf
