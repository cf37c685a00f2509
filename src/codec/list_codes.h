// The codes of the rows of one shared list in one segment. They form a tree:
// local lists with an int8 center, fine lists with a code of their difference
// from that, and rows with a code of their difference from the decoded fine
// list. At the two coded levels,
//   score = parent's score + term - 2 * scale * dot(query, codewords).
// A list of few rows has only the last level, below the shared centroid.
//
// The sections are:
//   ListHeader
//   LocalList entries
//   centers       int8, padded, one per local list
//   fine codes    in blocks, by local list; their factors are
//                   (term, scale), (bias, radius), (rows, reach)
//   row codes     in blocks, by fine list; their factor is (term, scale)
//   refinements   row by row; their factors are (term, error), (scale of the
//                   row code, own scale); the code is of the row code's error
// bound_widths.h defines the bounds, and code_factors.h the factors' bits.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/status.h"
#include "codec/codec.h"

namespace sivf {

inline constexpr size_t kListCodesAlignment = 64;

struct ListHeader {
  uint32_t row_count = 0;
  uint32_t local_count = 0;
  uint32_t fine_count = 0;
  float row_width = 0;  // Without local lists. See ErrorSpread::GetRowWidth.
};

struct LocalList {
  CenterScale center;
  float bias = 0;
  float radius = 0;
  float reach = 0;
  float center_length = 1;  // Of the center as a vector, under kCosine.
  float row_width = 0;
  uint32_t first_row = 0;
  uint32_t first_fine_list = 0;
  uint32_t fine_count = 0;
};

// The high 20 bits of a fine list's third word. `first_row` counts from its
// local list's.
struct FineListRows {
  static constexpr int kFirstRowShift = 20;
  static constexpr int kRowCountShift = 12;

  static FineListRows Unpack(uint32_t word) {
    return {word >> kFirstRowShift,
            static_cast<uint8_t>(word >> kRowCountShift)};
  }
  uint32_t Pack() const {
    return first_row << kFirstRowShift | row_count << kRowCountShift;
  }

  uint32_t first_row;
  uint32_t row_count;
};
inline constexpr size_t kFineRowsWordIndex = 2;

// The byte offsets of the sections.
struct ListLayout {
  ListLayout(const Codec& codec, const ListHeader& header) {
    const CodeSizes& sizes = codec.GetSizes();
    constexpr size_t kWordSize = sizeof(uint32_t);
    centers = sizeof(header) + header.local_count * sizeof(LocalList);
    if (header.local_count > 0) {
      centers = RoundUpToMultiple(centers, kListCodesAlignment);
    }
    fine_codes = centers + header.local_count * codec.GetPaddedDimension();
    row_codes =
        fine_codes + header.fine_count * sizes.fine_word_count * kWordSize;
    if (header.local_count > 0) {
      row_codes = RoundUpToMultiple(row_codes, kListCodesAlignment);
    }
    refinements = RoundUpToMultiple(
        row_codes + header.row_count * sizes.row_word_count * kWordSize,
        kListCodesAlignment);
    // Kernels read less than 64 bytes past a block, into this section.
    end = RoundUpToMultiple(refinements + header.row_count *
                                              sizes.refinement_word_count *
                                              kWordSize,
                            kListCodesAlignment);
  }

  size_t centers;
  size_t fine_codes;
  size_t row_codes;
  size_t refinements;
  size_t end;
};

// Returns DataLoss unless `bytes`, which may be unaligned, are the codes of
// `row_count` rows, and a scan of them stays within them and those rows.
absl::Status ValidateListCodes(const Codec& codec, std::string_view bytes,
                               uint32_t row_count);

// Converts valid `bytes` from their stored form to that of a scan, in which the
// nibbles of fine codes and row codes have ByteOrder::kByPlane.
void ArrangeListCodes(const Codec& codec, std::span<char> bytes);

}  // namespace sivf
