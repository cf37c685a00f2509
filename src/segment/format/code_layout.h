// A row is encoded in up to three stages, each a code as in kernels/code_scan.h
// of what the previous stages leave of its residual:
//
//   centroid code    the mean of its block of 16 rows, if the list is divided
//   row code         its difference from that mean
//   refinement code  the remainder, read only for rows that pass the first two
//
// The first two are in the primary space: the model's principal components if
// the segment is projected, and otherwise all components after RotateVector.
// A centroid code is taken after MixComponents as well. Otherwise the error of
// the row codes of a tight block would correlate with its mean. A refinement
// code is always in the rotated space. See journal/projected-codes.md and
// journal/wide-projection.md.

#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "kernels/code_basis.h"
#include "kernels/code_scan.h"
#include "kernels/rotation.h"

namespace sivf {

// Products of two magnitudes below this limit are far from float32 overflow.
// A greater row or query gets the estimate NaN, which discards nothing.
inline constexpr double kMaxMagnitude = 1e16;

struct CodeLayout {
  static constexpr size_t kCacheLineWordCount = 16;

  // Returns the offset of a list's codes that follow `end`, both in words. The
  // blocks of a divided list are read singly, so they begin at cache lines.
  static uint64_t AlignList(uint64_t end, bool is_divided) {
    return end + (is_divided ? -end % kCacheLineWordCount : 0);
  }

  // Returns the offset of a list's row codes, which follow its centroid codes.
  size_t GetRowCodeOffset(size_t row_count, bool is_divided) const {
    return AlignList(
        is_divided ? GetCodeBlockCount(row_count) * centroid_word_count : 0,
        is_divided);
  }

  size_t GetListWordCount(size_t row_count, bool is_divided) const {
    return GetRowCodeOffset(row_count, is_divided) + row_count * row_word_count;
  }

  // Returns six standard deviations of the error that rounding a query's tables
  // causes in a squared distance. `query_norm` is the norm of its residual from
  // the origin, and `coded_norm` that of the vector that the codes describe.
  double GetRoundingError(double query_norm, double coded_norm) const {
    constexpr double kFloat32Error = 1e-6;
    // The tables of a shorter query have the least step.
    constexpr double kMinQueryNorm = 1e-15;
    return rounding_error * (query_norm + kMinQueryNorm) *
           (coded_norm + kFloat32Error * query_norm);
  }

  // Returns the distance below which no bound applies, for a query at
  // `centroid_distance` from the centroid of a list with this `radius`.
  double GetBoundFloor(double query_norm, double centroid_distance,
                       double radius) const {
    return GetRoundingError(query_norm,
                            std::min(centroid_distance, 2 * radius));
  }

  bool IsProjected() const { return axis_count != 0; }
  // A wide projection has one bit per axis in a row code, and a narrow one two.
  bool IsWide() const { return axis_count > kNarrowAxisCount; }

  size_t axis_count = 0;  // Of the primary space, or 0 if it is not projected.
  size_t primary_dimension = 0;
  size_t rotated_dimension = 0;
  // These include the factor word.
  size_t centroid_word_count = 0;
  size_t row_word_count = 0;
  size_t refinement_word_count = 0;
  // The root mean square error of a component, relative to the code's scale.
  float row_error = 0;
  float refinement_error = 0;
  double rounding_error = 0;
};

CodeLayout MakeCodeLayout(size_t dimension, size_t axis_count);

}  // namespace sivf
