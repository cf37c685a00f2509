#include "base/crc32c.h"

#include <nmmintrin.h>

#include <array>
#include <cstring>
#include <utility>

namespace sivf {
namespace {

// The instruction has a latency of three cycles, so long inputs are processed
// as this many independent stripes at a time.
constexpr size_t kStripeCount = 4;
constexpr size_t kStripeBytes = 4096;

// The reflected polynomial, in which the highest bit is the constant term.
constexpr uint32_t kPolynomial = 0x82f63b78;
constexpr uint32_t kConstantTerm = 1U << 31;

constexpr uint32_t MultiplyByX(uint32_t value) {
  return (value >> 1) ^ ((value & 1) * kPolynomial);
}

// Returns `state` after kStripeBytes zero bytes.
uint32_t SkipStripe(uint32_t state) {
  // Element i is the result for the state x^i.
  static constexpr auto kImages = [] {
    uint32_t power = kConstantTerm;
    for (size_t i = 0; i < 8 * kStripeBytes; ++i) power = MultiplyByX(power);
    std::array<uint32_t, 32> images{};
    for (uint32_t& image : images) {
      image = std::exchange(power, MultiplyByX(power));
    }
    return images;
  }();
  uint32_t result = 0;
  for (const uint32_t image : kImages) {
    result ^= (state / kConstantTerm) * image;
    state <<= 1;
  }
  return result;
}

uint64_t AddWord(uint64_t state, const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return _mm_crc32_u64(state, word);
}

}  // namespace

uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous) {
  uint64_t state = ~previous;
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
      state = SkipStripe(state) ^ states[i];
    }
  }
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
