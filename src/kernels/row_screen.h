// The int8 screen for single rows in any order.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/resident_buffer.h"
#include "kernels/screen_codes.h"
#include "kernels/screen_tile.h"

namespace sivf {

// Returns the inner product. For the bodies of RunVectorized.
[[gnu::always_inline]] inline int32_t MultiplyCodes(const int8_t* left,
                                                    const int16_t* right,
                                                    size_t count) {
  int32_t product = 0;
#pragma clang loop vectorize_width(32) interleave_count(2)
  for (size_t i = 0; i < count; ++i) product += left[i] * right[i];
  return product;
}

// A row-major copy of screen codes. Thread-safe.
class RowScreen {
 public:
  // `blocks` may have any positive block count.
  explicit RowScreen(const ScreenTile& blocks);

  size_t GetRowCount() const { return row_factors_.size(); }

  // Writes those of `rows` that the screen keeps, and returns their number.
  size_t ScreenRows(const ScreenQuery& query, std::span<const uint32_t> rows,
                    ScreenedRow* survivors) const;

 private:
  struct RowFactors {
    float scale;
    float bias;
    float radius;
  };

  const size_t code_count_;
  const size_t row_byte_count_;  // Whole cache lines.
  const ResidentBuffer row_codes_;
  std::vector<RowFactors> row_factors_;
};

}  // namespace sivf
