// Conversions between arrays and their little-endian byte representation.

#pragma once

#include <bit>
#include <cstring>
#include <ranges>
#include <string_view>
#include <vector>

namespace sivf {

static_assert(std::endian::native == std::endian::little,
              "file and wire formats are little-endian");

// Returns a view of the bytes of `values`.
template <std::ranges::contiguous_range Range>
std::string_view ViewAsBytes(const Range& values) {
  return {
      reinterpret_cast<const char*>(std::ranges::data(values)),
      std::ranges::size(values) * sizeof(std::ranges::range_value_t<Range>)};
}

// Returns a copy of the whole elements in `bytes`, which may be unaligned.
template <typename T>
std::vector<T> CopyFromBytes(std::string_view bytes) {
  std::vector<T> values(bytes.size() / sizeof(T));
  if (!values.empty()) {
    std::memcpy(values.data(), bytes.data(), values.size() * sizeof(T));
  }
  return values;
}

}  // namespace sivf
