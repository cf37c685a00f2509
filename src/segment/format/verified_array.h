#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/crc32c.h"

namespace sivf {

inline constexpr size_t kVerifiedBlockByteCount = 256;

// A mapped array that can become corrupt after it was verified. Only the
// checksums of its blocks are resident. Thread-safe.
template <typename T>
class VerifiedArray {
 public:
  VerifiedArray() = default;

  // Takes a CRC-32C for every kVerifiedBlockByteCount of `bytes`.
  VerifiedArray(std::string_view bytes, std::vector<uint32_t> checksums)
      : values_(reinterpret_cast<const T*>(bytes.data()),
                bytes.size() / sizeof(T)),
        checksums_(std::move(checksums)) {}

  std::span<const T> GetUnverifiedValues() const { return values_; }

  size_t GetResidentByteCount() const { return ViewAsBytes(checksums_).size(); }

  // Returns the values from `index` to the end of its block. Returns none if
  // `index` is out of range or the block is corrupt.
  std::span<const T> ReadBlock(size_t index) const {
    constexpr size_t kBlockSize = kVerifiedBlockByteCount / sizeof(T);
    if (index >= values_.size()) return {};
    std::span<const T> block = values_.subspan(index - index % kBlockSize);
    block = block.first(std::min(kBlockSize, block.size()));
    if (ComputeCrc32c(ViewAsBytes(block)) != checksums_[index / kBlockSize]) {
      return {};
    }
    return block.subspan(index % kBlockSize);
  }

 private:
  std::span<const T> values_;
  std::vector<uint32_t> checksums_;
};

}  // namespace sivf
