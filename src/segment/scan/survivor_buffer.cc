#include "segment/scan/survivor_buffer.h"

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <utility>

#include "kernels/compress.h"
#include "kernels/instruction_set.h"
#include "kernels/lanes.h"
#include "kernels/rank_limit.h"

namespace sivf {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
constexpr size_t kMaxSampleCount = 512;
constexpr size_t kGroupSize = SurvivorBuffer::kPaddingCount;

struct Cutoffs {
  float max_key = 0;
  float max_taken_estimate = 0;
};

// Both kernels compare several registers before they store any, because a load
// may wait for the addresses of all earlier stores.
template <bool kSkipsTaken>
SIVF_TARGET_AVX512 size_t CopySurvivorsAvx512(SurvivorColumns input,
                                              std::span<const float> keys,
                                              Cutoffs cutoffs,
                                              SurvivorColumns output) {
  size_t count = 0;
  for (size_t first = 0; first < keys.size(); first += kGroupSize) {
    uint64_t masks = 0;
#pragma unroll
    for (size_t i = 0; i < kGroupSize; i += kFloatLaneCount) {
      __mmask16 mask =
          _mm512_cmp_ps_mask(_mm512_loadu_ps(&keys[first] + i),
                             _mm512_set1_ps(cutoffs.max_key), _CMP_NGT_UQ);
      if constexpr (kSkipsTaken) {
        mask = _mm512_mask_cmp_ps_mask(
            mask, _mm512_loadu_ps(input.estimates + first + i),
            _mm512_set1_ps(cutoffs.max_taken_estimate), _CMP_GT_OQ);
      }
      masks |= uint64_t{mask} << i;
    }
    masks = _bzhi_u64(masks, std::min(kGroupSize, keys.size() - first));
#pragma unroll
    for (size_t i = 0; i < kGroupSize; i += kFloatLaneCount) {
      const uint16_t mask = masks >> i;
      const SurvivorColumns source = input.Skip(first + i);
      StoreSelectedAvx512(mask, source.lower_bounds,
                          output.lower_bounds + count);
      StoreSelectedAvx512(mask, source.estimates, output.estimates + count);
      StoreSelectedAvx512(mask, source.indexes, output.indexes + count);
      count += std::popcount(mask);
    }
  }
  return count;
}

template <bool kSkipsTaken>
SIVF_TARGET_AVX2 size_t CopySurvivorsAvx2(SurvivorColumns input,
                                          std::span<const float> keys,
                                          Cutoffs cutoffs,
                                          SurvivorColumns output) {
  size_t count = 0;
  for (size_t first = 0; first < keys.size(); first += kGroupSize) {
    uint64_t masks = 0;
#pragma unroll
    for (size_t i = 0; i < kGroupSize; i += kAvx2WordCount) {
      __m256 mask = _mm256_cmp_ps(_mm256_loadu_ps(&keys[first] + i),
                                  _mm256_set1_ps(cutoffs.max_key), _CMP_NGT_UQ);
      if constexpr (kSkipsTaken) {
        mask = _mm256_and_ps(
            mask, _mm256_cmp_ps(_mm256_loadu_ps(input.estimates + first + i),
                                _mm256_set1_ps(cutoffs.max_taken_estimate),
                                _CMP_GT_OQ));
      }
      masks |= static_cast<uint64_t>(_mm256_movemask_ps(mask)) << i;
    }
    masks = _bzhi_u64(masks, std::min(kGroupSize, keys.size() - first));
    if (masks == 0) continue;
#pragma unroll
    for (size_t i = 0; i < kGroupSize; i += kAvx2WordCount) {
      const uint8_t mask = masks >> i;
      const __m256i lanes = SelectLanesAvx2(mask);
      const SurvivorColumns source = input.Skip(first + i);
      StoreSelectedAvx2(lanes, source.lower_bounds,
                        output.lower_bounds + count);
      StoreSelectedAvx2(lanes, source.estimates, output.estimates + count);
      StoreSelectedAvx2(lanes, source.indexes, output.indexes + count);
      count += std::popcount(mask);
    }
  }
  return count;
}

// Copies the survivors whose key is not above `max_key` and, with
// `kSkipsTaken`, whose estimate is above `max_taken_estimate`. Returns their
// number. `output` may be `input`.
template <bool kSkipsTaken>
size_t CopySurvivors(SurvivorColumns input, std::span<const float> keys,
                     Cutoffs cutoffs, SurvivorColumns output) {
  const InstructionSet instruction_set = GetInstructionSet();
  if (instruction_set == InstructionSet::kAvx512) {
    return CopySurvivorsAvx512<kSkipsTaken>(input, keys, cutoffs, output);
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return CopySurvivorsAvx2<kSkipsTaken>(input, keys, cutoffs, output);
  }
  size_t count = 0;
  for (size_t i = 0; i < keys.size(); ++i) {
    const bool is_taken =
        kSkipsTaken && !(input.estimates[i] > cutoffs.max_taken_estimate);
    if (is_taken || keys[i] > cutoffs.max_key) continue;
    output.lower_bounds[count] = input.lower_bounds[i];
    output.estimates[count] = input.estimates[i];
    output.indexes[count++] = input.indexes[i];
  }
  return count;
}

}  // namespace

void SurvivorBuffer::Grow(size_t count) {
  indexes_.resize((size_ + count) * 3 / 2 + kPaddingCount);
  lower_bounds_.resize(indexes_.size());
  estimates_.resize(indexes_.size());
}

void SurvivorBuffer::AddPassing(SurvivorBuffer& source, float threshold) {
  FinishAppend(CopySurvivors</*kSkipsTaken=*/false>(
      source.GetColumns(), {source.lower_bounds_.data(), source.size_},
      {threshold}, BeginAppend(source.size_)));
}

void SurvivorBuffer::KeepPassing(float threshold) {
  const std::span<const float> keys(lower_bounds_.data(), size_);
  if (const auto cutoff = std::exchange(max_taken_estimate_, std::nullopt)) {
    size_ = CopySurvivors</*kSkipsTaken=*/true>(
        GetColumns(), keys, {threshold, *cutoff}, GetColumns());
  } else if (threshold != kInfinity) {
    size_ = CopySurvivors</*kSkipsTaken=*/false>(GetColumns(), keys,
                                                 {threshold}, GetColumns());
  }
}

void SurvivorBuffer::MoveLowest(size_t count, SurvivorBuffer& output) {
  SIVF_CHECK(!max_taken_estimate_.has_value());
  output.Clear();
  if (size_ <= count + count / 4) {
    std::swap(*this, output);
    return;
  }
  max_taken_estimate_ = EstimateCutoff(count);
  output.FinishAppend(CopySurvivors</*kSkipsTaken=*/false>(
      GetColumns(), {estimates_.data(), size_}, {*max_taken_estimate_},
      output.BeginAppend(size_)));
}

// Ranks a sample, in which NaN counts as the lowest value.
float SurvivorBuffer::EstimateCutoff(size_t count) const {
  // An odd stride samples every lane of the blocks.
  const size_t stride = (size_ + kMaxSampleCount - 1) / kMaxSampleCount | 1;
  const size_t sample_count = size_ / stride;
  alignas(64) std::array<float, kMaxSampleCount> sample;
#pragma unroll 4
  for (size_t i = 0; i < sample_count; ++i) {
    sample[i] = std::max(-kInfinity, estimates_[i * stride]);
  }
  return FindRankLimit(std::span(sample).first(sample_count),
                       std::clamp<size_t>(count / stride, 1, sample_count));
}

}  // namespace sivf
