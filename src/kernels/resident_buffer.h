#pragma once

#include <cstddef>
#include <span>

namespace sivf {

inline constexpr size_t kHugePageByteCount = size_t{2} << 20;

// Asks the kernel for huge pages in the untouched part of an allocation, which
// then takes a 512th of the page faults to fill.
void AdviseHugePages(void* address, size_t byte_count);

// Zeroed memory for data that scans read, aligned to a cache line. Each whole 2
// MiB of it is a huge page if the kernel has one; a smaller buffer is an
// ordinary allocation.
class ResidentBuffer {
 public:
  // Aborts if memory is exhausted, like any other allocation.
  explicit ResidentBuffer(size_t byte_count);
  ResidentBuffer(const ResidentBuffer&) = delete;
  ResidentBuffer& operator=(const ResidentBuffer&) = delete;
  ~ResidentBuffer();

  std::span<char> GetBytes() const { return bytes_; }

 private:
  std::span<char> bytes_;
  std::span<char> mapping_;  // Empty for an ordinary allocation.
};

}  // namespace sivf
