#include "segment/build/bit_code.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "kernels/code_scan.h"
#include "kernels/distance.h"
#include "kernels/instruction_set.h"
#include "kernels/lanes.h"

namespace sivf {
namespace {

// The value of level 1 in the best uniform quantizers with 2 and with 3 bits,
// in standard deviations.
constexpr float kTwoPlaneUnit = 0.9957F;
constexpr float kThreePlaneUnit = 1.172F;

// Bisection steps for the magnitude that divides the second bits.
constexpr int kBisectionStepCount = 8;

float RoundScale(double scale) {
  return GetScaleFactor(MakeFactorWord(0, static_cast<float>(scale)));
}

// Each plane holds the signs of what the previous ones leave. `levels` may be
// `vector`.
void WriteBits(std::span<const float> vector, float unit, CodeOutput output,
               std::span<float> levels) {
  using Bits = bool __attribute__((ext_vector_type(kFloatLaneCount)));
  RunVectorized([=] {
    const size_t bit_count = (output.word_count - 1) * kBitsPerCodeWord;
    for (size_t i = 0; i < vector.size(); i += kFloatLaneCount) {
      const Float32x16 values = GetLanes(&vector[i]);
      Float32x16 sums = {};
      float weight = 1;
      for (size_t bit = i; bit < bit_count; bit += vector.size(), weight /= 2) {
        const Int32x16 is_set = values >= sums * unit;
        sums += is_set ? weight : -weight;
        const auto bits =
            __builtin_bit_cast(uint16_t, __builtin_convertvector(is_set, Bits));
        uint32_t& word = output.words[bit / kBitsPerCodeWord * output.stride];
        std::memcpy(reinterpret_cast<char*>(&word) + bit % kBitsPerCodeWord / 8,
                    &bits, sizeof(bits));
      }
      GetLanes(&levels[i]) = sums;
    }
  });
}

// Returns the magnitude that has equal sums of magnitudes above and below it.
float FindWeightedMedian(std::span<const float> vector, float estimate) {
  return RunVectorized([=] {
    float median = estimate;
    float step = estimate / 4;
    for (int i = 0; i < kBisectionStepCount; ++i, step /= 2) {
      Float32x16 sums = {};
      for (size_t j = 0; j < vector.size(); j += kFloatLaneCount) {
        const Float32x16 magnitudes =
            __builtin_elementwise_abs(GetLanes(&vector[j]));
        sums += magnitudes >= median ? magnitudes : -magnitudes;
      }
      median += std::copysign(step, AddLanes(sums));
    }
    return median;
  });
}

}  // namespace

float EncodeVector(std::span<const float> vector, const CodeOutput& output,
                   std::span<float> levels) {
  const double norm = ComputeNorm(vector);
  const bool has_three_planes =
      (output.word_count - 1) * kBitsPerCodeWord > 2 * vector.size();
  WriteBits(vector,
            (has_three_planes ? kThreePlaneUnit : kTwoPlaneUnit) * norm /
                std::sqrt(vector.size()),
            output, levels);
  const double product =
      -ComputeDistance(Metric::kDot, vector, levels.first(vector.size()));
  return product > 0 ? RoundScale(norm * norm / product) : 0;
}

float EncodeSecondBits(std::span<const float> vector, float scale,
                       const CodeOutput& output, std::span<float> levels) {
  const float median = FindWeightedMedian(vector, scale);
  // The least-squares scale is the mean product of the bits and the remainder.
  const float product = RunVectorized([=] {
    Float32x16 sums = {};
    for (size_t i = 0; i < vector.size(); i += kFloatLaneCount) {
      const Float32x16 values = GetLanes(&vector[i]);
      const Float32x16 remainders = values - scale * GetLanes(&levels[i]);
      const Float32x16 excesses = values - median * GetLanes(&levels[i]);
      sums += excesses >= 0 ? remainders : -remainders;
      GetLanes(&levels[i]) = excesses;
    }
    return AddLanes(sums);
  });
  WriteBits(levels.first(vector.size()), /*unit=*/0, output, levels);
  return RoundScale(std::max(0.0F, product) / vector.size());
}

float GetCodeError(float bits_per_component) {
  // Means over standard normal components, whose level 1 is kTwoPlaneUnit.
  const float product = std::lerp(0.7945F, 0.8812F, bits_per_component - 1);
  const float square = std::lerp(0.9914F, 0.8812F, bits_per_component - 1);
  return std::sqrt(square - product * product) / kTwoPlaneUnit;
}

}  // namespace sivf
