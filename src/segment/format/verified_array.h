#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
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
  static constexpr size_t kBlockSize = kVerifiedBlockByteCount / sizeof(T);
  using Block = std::array<T, kBlockSize>;

  VerifiedArray() = default;

  // Takes a CRC-32C for every kVerifiedBlockByteCount of `bytes`.
  VerifiedArray(std::string_view bytes, std::vector<uint32_t> checksums)
      : values_(reinterpret_cast<const T*>(bytes.data()),
                bytes.size() / sizeof(T)),
        checksums_(std::move(checksums)) {}

  std::span<const T> GetUnverifiedValues() const { return values_; }

  size_t GetResidentByteCount() const { return ViewAsBytes(checksums_).size(); }

  // Copies the block of `index` to `buffer`, and returns its verified values
  // from `index` on. Returns none if `index` is out of range or the block is
  // corrupt.
  std::span<const T> ReadBlock(size_t index, Block& buffer) const {
    if (index >= values_.size()) return {};
    const size_t begin = index - (index % kBlockSize);
    const std::span<T> block(buffer.data(),
                             std::min(kBlockSize, values_.size() - begin));
    std::ranges::copy(values_.subspan(begin, block.size()), block.begin());
    if (ComputeCrc32c(ViewAsBytes(block)) != checksums_[index / kBlockSize]) {
      return {};
    }
    return block.subspan(index - begin);
  }

  // Returns nothing where ReadBlock returns no values.
  std::optional<T> ReadValue(size_t index) const {
    Block buffer;
    const std::span<const T> values = ReadBlock(index, buffer);
    return values.empty() ? std::nullopt : std::optional(values.front());
  }

 private:
  std::span<const T> values_;
  std::vector<uint32_t> checksums_;
};

}  // namespace sivf
