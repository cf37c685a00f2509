#include "segment/survivor_buffer.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

struct Columns {
  float* lower_bounds;
  uint32_t* row_indexes;
};

template <bool kIsAbove>
SIVF_TARGET_AVX512 size_t CopyRowsAvx512(const float* lower_bounds,
                                         const uint32_t* row_indexes,
                                         size_t size, float cutoff,
                                         Columns output) {
  size_t count = 0;
  for (size_t i = 0; i < size; i += kCodeBlockRowCount) {
    const __m512 bounds = _mm512_loadu_ps(lower_bounds + i);
    const __m512i indexes = _mm512_loadu_si512(row_indexes + i);
    const __mmask16 mask = _mm512_mask_cmp_ps_mask(
        _bzhi_u32(0xffff, std::min(kCodeBlockRowCount, size - i)), bounds,
        _mm512_set1_ps(cutoff), kIsAbove ? _CMP_GT_OQ : _CMP_NGT_UQ);
    _mm512_storeu_ps(output.lower_bounds + count,
                     _mm512_mask_compress_ps(bounds, mask, bounds));
    _mm512_storeu_si512(output.row_indexes + count,
                        _mm512_mask_compress_epi32(indexes, mask, indexes));
    count += std::popcount(uint32_t{mask});
  }
  return count;
}

constexpr size_t kAvx2LaneCount = 8;

// Byte i of element m is the index of the i-th set bit of m.
constexpr auto kSetBitIndexes = [] {
  std::array<uint64_t, 1 << kAvx2LaneCount> table = {};
  for (size_t mask = 1; mask < table.size(); ++mask) {
    table[mask] = table[mask & (mask - 1)] << 8 | std::countr_zero(mask);
  }
  return table;
}();

template <bool kIsAbove>
SIVF_TARGET_AVX2 size_t CopyRowsAvx2(const float* lower_bounds,
                                     const uint32_t* row_indexes, size_t size,
                                     float cutoff, Columns output) {
  size_t count = 0;
  for (size_t i = 0; i < size; i += kAvx2LaneCount) {
    const __m256 bounds = _mm256_loadu_ps(lower_bounds + i);
    const __m256i indexes =
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(row_indexes + i));
    const uint32_t mask = _bzhi_u32(
        _mm256_movemask_ps(_mm256_cmp_ps(bounds, _mm256_set1_ps(cutoff),
                                         kIsAbove ? _CMP_GT_OQ : _CMP_NGT_UQ)),
        std::min(kAvx2LaneCount, size - i));
    const __m256i lanes =
        _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(kSetBitIndexes[mask]));
    _mm256_storeu_ps(output.lower_bounds + count,
                     _mm256_permutevar8x32_ps(bounds, lanes));
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(output.row_indexes + count),
                        _mm256_permutevar8x32_epi32(indexes, lanes));
    count += std::popcount(mask);
  }
  return count;
}

// Copies the rows for which (bound > `cutoff`) equals `kIsAbove` and returns
// their number. `output` may be the input.
template <bool kIsAbove>
size_t CopyRows(const float* lower_bounds, const uint32_t* row_indexes,
                size_t size, float cutoff, Columns output) {
  if (GetInstructionSet() == InstructionSet::kAvx512) {
    return CopyRowsAvx512<kIsAbove>(lower_bounds, row_indexes, size, cutoff,
                                    output);
  }
  if (GetInstructionSet() == InstructionSet::kAvx2) {
    return CopyRowsAvx2<kIsAbove>(lower_bounds, row_indexes, size, cutoff,
                                  output);
  }
  size_t count = 0;
  for (size_t i = 0; i < size; ++i) {
    const float bound = lower_bounds[i];
    output.lower_bounds[count] = bound;
    output.row_indexes[count] = row_indexes[i];
    count += (bound > cutoff) == kIsAbove ? 1 : 0;
  }
  return count;
}

}  // namespace

void SurvivorBuffer::AddPassingRows(const SurvivorBuffer& source,
                                    float threshold) {
  Reserve(size_ + source.size_);
  size_ += CopyRows</*kIsAbove=*/false>(
      source.lower_bounds_.data(), source.row_indexes_.data(), source.size_,
      threshold, {&lower_bounds_[size_], &row_indexes_[size_]});
}

void SurvivorBuffer::KeepPassingRows(float threshold) {
  size_ = CopyRows</*kIsAbove=*/false>(
      lower_bounds_.data(), row_indexes_.data(), size_, threshold,
      {lower_bounds_.data(), row_indexes_.data()});
}

void SurvivorBuffer::MoveLowestRows(size_t count, SurvivorBuffer& output) {
  const float cutoff = EstimateCutoff(count);
  output.Clear();
  output.AddPassingRows(*this, cutoff);
  size_ = CopyRows</*kIsAbove=*/true>(
      lower_bounds_.data(), row_indexes_.data(), size_, cutoff,
      {lower_bounds_.data(), row_indexes_.data()});
}

float SurvivorBuffer::EstimateCutoff(size_t count) const {
  if (size_ <= count) return kInfinity;
  // The 8th lowest of a sample has a rank that varies by about a third.
  constexpr size_t kSampleRank = 8;
  std::array<float, kSampleRank> lowest;
  lowest.fill(kInfinity);
  const size_t stride = std::max<size_t>(1, count / kSampleRank);
  for (size_t i = 0; i < size_; i += stride) {
    float bound = std::isnan(lower_bounds_[i]) ? -kInfinity : lower_bounds_[i];
    for (float& kept : lowest) {  // Insertion without branches.
      const float greater = std::max(kept, bound);
      kept = std::min(kept, bound);
      bound = greater;
    }
  }
  return lowest.back();
}

}  // namespace sivf
