#pragma once

#include <cstddef>

namespace sivf {

inline constexpr size_t kCacheLineByteCount = 64;

// Starts loading every cache line that overlaps the given bytes.
[[gnu::always_inline]] inline void PrefetchBytes(const void* address,
                                                 size_t byte_count) {
  const char* const begin = static_cast<const char*>(address);
  for (size_t i = 0; i < byte_count; i += kCacheLineByteCount) {
    __builtin_prefetch(begin + i);
  }
  __builtin_prefetch(begin + byte_count - 1);
}

}  // namespace sivf
