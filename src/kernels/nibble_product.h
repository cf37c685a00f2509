// Inner products of one int8 vector with rows of unsigned 4-bit components.
//
// Rows are stored in blocks of 32-bit words, as in kernels/code_scan.h. Byte b
// of a row's word w holds component 8 * w + b in its low nibble, and component
// 8 * w + 4 + b in its high nibble.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace sivf {

inline constexpr size_t kNibblesPerWord = 8;

// Writes `nibbles`, each below 16, as row `row` of the `row_count` at `words`.
void PackNibbleRow(std::span<const uint8_t> nibbles, size_t row,
                   size_t row_count, uint32_t* words);

// Writes the product of `levels` and each of `row_count` rows to `products`.
// Requires that levels.size() is a multiple of 32. Reads past the end of
// `words`, and writes past the end of `products`, up to 16 elements.
void MultiplyNibbleRows(const uint32_t* words, size_t row_count,
                        std::span<const int8_t> levels, int32_t* products);

}  // namespace sivf
