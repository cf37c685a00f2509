#include "base/crc32c.h"

#include <nmmintrin.h>

#include <cstring>

namespace sivf {

uint32_t ComputeCrc32c(std::string_view bytes, uint32_t previous) {
  uint64_t state = ~previous;
  for (; bytes.size() >= sizeof(uint64_t);
       bytes.remove_prefix(sizeof(uint64_t))) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data(), sizeof(word));
    state = _mm_crc32_u64(state, word);
  }
  auto checksum = static_cast<uint32_t>(state);
  for (const char byte : bytes) {
    checksum = _mm_crc32_u8(checksum, static_cast<uint8_t>(byte));
  }
  return ~checksum;
}

}  // namespace sivf
