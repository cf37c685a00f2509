#include "segment/sub_list_table.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr size_t kLaneCount = 16;
using Floats [[gnu::vector_size(64)]] = float;
using FloatLanes [[gnu::aligned(4), gnu::may_alias]] = Floats;
using Integers [[gnu::vector_size(64)]] = int32_t;
using IntegerLanes [[gnu::aligned(4), gnu::may_alias]] = Integers;

constexpr Integers kLaneIndexes = {0, 1, 2,  3,  4,  5,  6,  7,
                                   8, 9, 10, 11, 12, 13, 14, 15};
constexpr float kInfinity = std::numeric_limits<float>::infinity();
// Four standard deviations of the error that rounding the query causes in a
// squared distance, in units of step * centroid norm: 4 * 2 / sqrt(12).
constexpr float kRoundingMargin = 2.31F;
// Covers the float32 errors of a centroid's squared norm.
constexpr float kNormShrinkage = 1 - 0x1p-18F;

template <typename T>
[[gnu::always_inline]] inline const FloatLanes& LoadFloats(const T* address) {
  return *reinterpret_cast<const FloatLanes*>(address);
}

// The lower threshold of a small `k` would hide more neighbors, so its bounds
// are lower too.
float GetSineShrinkage(size_t k) {
  constexpr std::array kByBitWidth = {0.7F, 0.76F, 0.82F, 0.88F, 0.94F, 1.0F};
  return kByBitWidth[std::min<size_t>(std::bit_width(k), kByBitWidth.size()) -
                     1];
}

SIVF_TARGET_AVX512 size_t FindPassingIndexesAvx512(
    std::span<const float> bounds, float threshold, uint32_t* output) {
  Integers indexes = kLaneIndexes;
  size_t count = 0;
  for (size_t i = 0; i < bounds.size();
       i += kLaneCount, indexes += int{kLaneCount}) {
    const __mmask16 mask = _mm512_mask_cmp_ps_mask(
        _bzhi_u32(0xffff, std::min(kLaneCount, bounds.size() - i)),
        LoadFloats(&bounds[i]), _mm512_set1_ps(threshold), _CMP_LE_OQ);
    const auto lanes = __builtin_bit_cast(__m512i, indexes);
    _mm512_storeu_si512(output + count,
                        _mm512_mask_compress_epi32(lanes, mask, lanes));
    count += std::popcount(uint32_t{mask});
  }
  return count;
}

// Writes the indexes of the `bounds` that are at most `threshold`, and returns
// their number.
size_t FindPassingIndexes(std::span<const float> bounds, float threshold,
                          uint32_t* output) {
  if (GetInstructionSet() == InstructionSet::kAvx512) {
    return FindPassingIndexesAvx512(bounds, threshold, output);
  }
  size_t count = 0;
  for (size_t i = 0; i < bounds.size(); ++i) {
    output[count] = i;
    count += bounds[i] <= threshold ? 1 : 0;
  }
  return count;
}

}  // namespace

SubListTable::Nearest SubListTable::ComputeDistances(const CentroidQuery& query,
                                                     Scratch& scratch) const {
  const size_t size = GetSize();
  if (scratch.products.size() < size + kLaneCount) {
    scratch.products.resize(size + kLaneCount);
    scratch.squared_distances.resize(size + kLaneCount);
    scratch.bounds.resize(size + kLaneCount);
    scratch.indexes.resize(size + kLaneCount);
  }
  MultiplyNibbleRows(words_.data(), size, query.levels,
                     scratch.products.data());
  return RunVectorized([query, size, products = scratch.products.data(),
                        scales = &words_[GetColumnOffset(kScales)],
                        norms = &words_[GetColumnOffset(kNorms)],
                        output = scratch.squared_distances.data()] {
    Floats lowest = Floats{} + kInfinity;
    Integers lowest_indexes = {};
    Integers indexes = kLaneIndexes;
    for (size_t i = 0; i < size; i += kLaneCount, indexes += int{kLaneCount}) {
      const Integers is_valid = indexes < static_cast<int>(size);
      const Floats norm = LoadFloats(norms + i);
      const Floats product =
          __builtin_convertvector(
              *reinterpret_cast<const IntegerLanes*>(products + i), Floats) -
          kNibbleCenter * query.level_sum;
      const Floats distances =
          query.squared_norm +
          (norm * (norm * kNormShrinkage - kRoundingMargin * query.step) -
           2 * query.step * LoadFloats(scales + i) * product);
      *reinterpret_cast<FloatLanes*>(output + i) = distances;
      const Integers is_lower = (distances < lowest) & is_valid;
      lowest = is_lower ? distances : lowest;
      lowest_indexes = is_lower ? indexes : lowest_indexes;
    }
    const float distance = __builtin_reduce_min(lowest);
    const uint32_t index =
        __builtin_reduce_min(lowest == distance ? lowest_indexes : INT32_MAX);
    return Nearest{index, distance};
  });
}

// A row is at least d * sin(angle) from a query at distance d from its
// centroid, and at least d - radius.
std::span<const uint32_t> SubListTable::SelectSubLists(
    const CentroidQuery& query, size_t k, float threshold,
    Scratch& scratch) const {
  const float lowest = ComputeDistances(query, scratch).squared_distance;
  const float squared_sine = entry_.min_squared_sine * GetSineShrinkage(k);
  RunVectorized([lowest, squared_sine, entry = entry_,
                 radii = &words_[GetColumnOffset(kRadii)],
                 input = scratch.squared_distances.data(),
                 output = scratch.bounds.data()] {
    for (size_t i = 0; i < entry.sub_list_count; i += kLaneCount) {
      const Floats squares = LoadFloats(input + i);
      const Floats gap = __builtin_elementwise_sqrt(squares > 0 ? squares : 0) -
                         LoadFloats(radii + i);
      const Floats proven = gap > 0 ? gap * gap : 0;
      const Floats estimated = squares * squared_sine;
      const Floats bounds = estimated > proven ? estimated : proven;
      *reinterpret_cast<FloatLanes*>(output + i) =
          ((bounds > entry.min_bound) & (squares > lowest)) ? bounds
                                                            : -kInfinity;
    }
  });
  return {scratch.indexes.data(),
          FindPassingIndexes(std::span(scratch.bounds).first(GetSize()),
                             threshold, scratch.indexes.data())};
}

}  // namespace sivf
