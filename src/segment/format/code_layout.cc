#include "segment/format/code_layout.h"

#include <cmath>

#include "kernels/code_basis.h"
#include "segment/build/bit_code.h"

namespace sivf {
namespace {

// A narrow projection's refinement codes fill whole halves of cache lines.
constexpr size_t kRefinementWordStep = CodeLayout::kCacheLineWordCount / 2;
// A wide projection's refinement codes have a second bit for one in this many
// components. See journal/wide-projection.md.
constexpr size_t kComponentsPerSecondBit = 6;
// Of a refinement code in the space of the row code; see EncodeSecondBits.
constexpr float kSecondBitError = 0.62F;
// CodeLayout::GetRoundingError of unit vectors, per sqrt(planes / dimension).
constexpr double kRoundingError = 0.2;

size_t CountRefinementBitWords(size_t sign_word_count, size_t axis_count) {
  if (axis_count == 0) return sign_word_count;
  if (axis_count > kNarrowAxisCount) {
    return sign_word_count + sign_word_count / kComponentsPerSecondBit;
  }
  return std::min(sign_word_count | (kRefinementWordStep - 1),
                  2 * sign_word_count);
}

}  // namespace

CodeLayout MakeCodeLayout(size_t dimension, size_t axis_count) {
  const bool is_projected = axis_count != 0;
  const size_t rotated_dimension = GetRotatedDimension(dimension);
  const size_t primary_dimension =
      is_projected ? axis_count : rotated_dimension;
  const size_t plane_word_count = primary_dimension / kBitsPerCodeWord;
  const size_t row_plane_count = axis_count == kNarrowAxisCount ? 2 : 1;
  const size_t centroid_plane_count = row_plane_count + 1;
  const size_t sign_word_count = rotated_dimension / kBitsPerCodeWord;
  const size_t refinement_bit_word_count =
      CountRefinementBitWords(sign_word_count, axis_count);
  return {.axis_count = axis_count,
          .primary_dimension = primary_dimension,
          .rotated_dimension = rotated_dimension,
          .centroid_word_count = centroid_plane_count * plane_word_count + 1,
          .row_word_count = row_plane_count * plane_word_count + 1,
          .refinement_word_count = refinement_bit_word_count + 1,
          .row_error = GetCodeError(row_plane_count),
          .refinement_error =
              is_projected
                  ? GetCodeError(static_cast<float>(refinement_bit_word_count) /
                                 sign_word_count)
                  : kSecondBitError,
          .rounding_error = kRoundingError * std::sqrt(centroid_plane_count) /
                            std::sqrt(primary_dimension)};
}

}  // namespace sivf
