#pragma once

#include <cstddef>
#include <new>
#include <vector>

#include "kernels/prefetch.h"

namespace sivf {

template <typename T>
struct CacheLineAllocator {
  using value_type = T;
  static constexpr std::align_val_t kAlignment{kCacheLineByteCount};

  friend bool operator==(CacheLineAllocator, CacheLineAllocator) = default;

  T* allocate(size_t count) {
    return static_cast<T*>(::operator new(count * sizeof(T), kAlignment));
  }
  void deallocate(T* values, size_t /*count*/) {
    ::operator delete(values, kAlignment);
  }
};

// A vector that starts on a cache line.
template <typename T>
using AlignedVector = std::vector<T, CacheLineAllocator<T>>;

constexpr size_t RoundUpToMultiple(size_t value, size_t factor) {
  return (value + factor - 1) / factor * factor;
}

}  // namespace sivf
