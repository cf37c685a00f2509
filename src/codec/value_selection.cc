#include "codec/value_selection.h"

#include <bit>
#include <limits>
#include <numeric>

#include "codec/code_kernels.h"

namespace sivf {
namespace {

// A limit may admit rank + rank / this values.
constexpr size_t kRankToleranceDivisor = 16;
// Later steps bisect the bits, which outliers cannot slow down.
constexpr int kLinearStepCount = 10;
constexpr int kMaxStepCount = kLinearStepCount + 32;

// Converts between the bits of a number and an integer with the same order.
SIVF_INLINE int32_t FlipNegative(int32_t bits) {
  return bits < 0 ? bits ^ std::numeric_limits<int32_t>::max() : bits;
}

SIVF_INLINE float BisectBits(float low, float high) {
  return std::bit_cast<float>(
      FlipNegative(std::midpoint(FlipNegative(std::bit_cast<int32_t>(low)),
                                 FlipNegative(std::bit_cast<int32_t>(high)))));
}

SIVF_INLINE size_t CountValues(std::span<const float> values, float limit) {
  Int32x16 counts = {};
#pragma unroll 2
  for (size_t i = 0; i < values.size(); i += kFloatLaneCount) {
    counts -= GetLanes(values.data() + i) <= limit;
  }
  return __builtin_reduce_add(counts);
}

}  // namespace

float FindLimitAtRank(std::span<const float> values, size_t rank,
                      float max_limit) {
  return RunVectorized([=] {
    if (CountValues(values, max_limit) < rank) return max_limit;
    Float32x16 minima = BroadcastFloat(max_limit);
    Float32x16 maxima = BroadcastFloat(std::numeric_limits<float>::lowest());
    for (size_t i = 0; i < values.size(); i += kFloatLaneCount) {
      const Float32x16 lanes = GetLanes(values.data() + i);
      minima = SelectMinima(lanes, minima);
      maxima = SelectMaxima(lanes <= max_limit ? lanes : maxima, maxima);
    }
    float low = __builtin_reduce_min(minima);
    float high = __builtin_reduce_max(maxima);
    for (int step = 0; step < kMaxStepCount && low < high; ++step) {
      const float middle =
          step < kLinearStepCount ? low / 2 + high / 2 : BisectBits(low, high);
      const size_t count = CountValues(values, middle);
      if (count - rank <= rank / kRankToleranceDivisor) return middle;
      low = __builtin_unpredictable(count < rank) ? middle : low;
      high = __builtin_unpredictable(count < rank) ? high : middle;
    }
    return high;
  });
}

size_t SelectValues(std::span<const float> values, float limit,
                    uint32_t* indexes) {
  return RunKernel([=]<typename Kernels>(Kernels) SIVF_INLINE_LAMBDA {
    // The captures would be loaded again after each store.
    const std::span<const float> input = values;
    const float max_value = limit;
    uint32_t* output = indexes;
    for (size_t i = 0; i < input.size(); i += kFloatLaneCount) {
      const uint32_t mask = Kernels::CompareValues(input.data() + i, max_value);
      Kernels::StoreIndexes(mask, i, output);
      output += std::popcount(mask);
    }
    return static_cast<size_t>(output - indexes);
  });
}

}  // namespace sivf
