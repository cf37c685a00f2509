#include "segment/format/calibrated_range.h"

#include <algorithm>
#include <array>
#include <span>

namespace sivf {
namespace {

constexpr size_t kMaxSampleRowCount = 256;
// The lower quartile of the rows' squared distances from the means of their
// blocks, relative to the neighbor distance. About 95% of the lists without
// near duplicates exceed it.
constexpr double kMinRegularSpread = 0.44;

}  // namespace

uint8_t MeasureRangeShare(const CodeLayout& layout,
                          const ListEncoding& encoding,
                          const uint32_t* list_codes, size_t row_count) {
  const uint32_t* const row_codes =
      list_codes + layout.GetRowCodeOffset(row_count, /*is_divided=*/true);
  // The bits of scales, which are not negative, sort like their values.
  std::array<uint16_t, kMaxSampleRowCount> buffer;
  const std::span scale_bits(buffer.data(), std::min(buffer.size(), row_count));
  for (size_t i = 0; i < scale_bits.size(); ++i) {
    scale_bits[i] = row_codes[GetFactorWordIndex(
        layout.row_word_count, row_count, i * row_count / scale_bits.size())];
  }
  const auto quartile = scale_bits.begin() + scale_bits.size() / 4;
  std::ranges::nth_element(scale_bits, quartile);
  const double scale = GetScaleFactor(*quartile);
  // The row gain converts a distance in the primary space into a whole one.
  const double spread = scale * scale * layout.primary_dimension *
                        encoding.row_gain * ListEncoding::kGainUnit;
  const double ratio =
      spread / (kMinRegularSpread * encoding.GetNeighborDistance());
  // Tight blocks often have too high gains as well, so the share falls faster
  // than the ratio. A list of equal rows has the ratio NaN.
  const double share = ratio >= 0 ? std::min(ratio * ratio * ratio, 1.0) : 0;
  return share / ListEncoding::kGainUnit;
}

}  // namespace sivf
