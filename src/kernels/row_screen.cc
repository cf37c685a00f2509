#include "kernels/row_screen.h"

#include <algorithm>

#include "kernels/instruction_set.h"
#include "kernels/prefetch.h"

namespace sivf {
namespace {

// The codes that are being loaded ahead of the current row.
constexpr size_t kPrefetchBytes = 3072;

}  // namespace

RowScreen::RowScreen(const ScreenTile& blocks)
    : code_count_(blocks.group_count * kScreenGroupComponents),
      row_byte_count_((code_count_ + kCacheLineByteCount - 1) /
                      kCacheLineByteCount * kCacheLineByteCount),
      row_codes_(blocks.block_count * kScreenBlockRows * row_byte_count_) {
  row_factors_.reserve(blocks.block_count * kScreenBlockRows);
  for (size_t block = 0; block < blocks.block_count; ++block) {
    const ScreenBlockFactors& factors = blocks.factors[block];
    for (size_t lane = 0; lane < kScreenBlockRows; ++lane) {
      LoadRowCodes(
          {&blocks.groups[block * blocks.group_count], blocks.group_count},
          lane,
          reinterpret_cast<int8_t*>(
              &row_codes_.GetBytes()[row_factors_.size() * row_byte_count_]));
      row_factors_.push_back(
          {factors.scales[lane], factors.biases[lane], factors.radii[lane]});
    }
  }
}

size_t RowScreen::ScreenRows(const ScreenQuery& query,
                             std::span<const uint32_t> rows,
                             ScreenedRow* survivors) const {
  const size_t byte_count = row_byte_count_;
  const size_t prefetch_count = (kPrefetchBytes / byte_count) + 1;
  std::vector<int16_t> wide_codes(byte_count);
  std::copy_n(query.codes, code_count_, wide_codes.begin());
  return RunVectorized([=, query_codes = wide_codes.data(),
                        row_codes = reinterpret_cast<const int8_t*>(
                            row_codes_.GetBytes().data()),
                        row_factors = row_factors_.data()] {
    size_t survivor_count = 0;
    const auto prefetch_row = [&](size_t row) {
#pragma nounroll
      for (size_t i = 0; i < byte_count; i += kCacheLineByteCount) {
        __builtin_prefetch(&row_codes[row * byte_count + i]);
      }
      __builtin_prefetch(&row_factors[row]);
    };
    for (size_t i = 0; i < std::min(prefetch_count, rows.size()); ++i) {
      prefetch_row(rows[i]);
    }
    for (size_t i = 0; i < rows.size(); ++i) {
      prefetch_row(rows[std::min(i + prefetch_count, rows.size() - 1)]);
      const int32_t product = MultiplyCodes(&row_codes[rows[i] * byte_count],
                                            query_codes, byte_count);
      const RowFactors& factors = row_factors[rows[i]];
      const float score =
          static_cast<float>(product) * factors.scale * query.multiplier +
          factors.bias;
      survivors[survivor_count] = {rows[i], score, factors.radius};
      survivor_count += query.Discards(score, factors.radius) ? 0 : 1;
    }
    return survivor_count;
  });
}

}  // namespace sivf
