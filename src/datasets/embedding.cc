// All arithmetic before the normalization is on integers, so its order does not
// affect the result.

#include "datasets/embedding.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "datasets/random_sequence.h"
#include "kernels/distance.h"
#include "kernels/instruction_set.h"
#include "kernels/lanes.h"

namespace sivf {
namespace {

constexpr std::array kConceptWeights = {20, 17, 14, 12, 10};
constexpr std::array kLevelWeights = {4, 18, 12, 9, 6};
constexpr uint64_t kChildCount = 11;
// A concept's random word holds a field of this width per level, and in its
// highest bits a gain from kMinGain to kMinGain + 31.
constexpr int kFieldBitCount = 11;
constexpr int kGainShift = 59;
constexpr int kMinGain = 24;
// The signs of the root are the common mean of all rows.
constexpr int16_t kRootWeight = 1250;
constexpr int16_t kNoiseWeight = 280;
constexpr uint64_t kRowsPerDuplicate = 10;
// The IDs of the groups are about log-uniform between these powers of two.
constexpr uint64_t kMinGroupExponent = 10;
constexpr uint64_t kMaxGroupExponent = 32;
constexpr size_t kMaxAmplitude = 128;
constexpr double kQueryNoiseNorm = 0.1;

constexpr size_t kBlockSize = EmbeddingDataset::kBlockSize;
constexpr size_t kTermCount =
    2 + (kConceptWeights.size() * kLevelWeights.size());

using Block = std::array<Int32x16, kBlockSize / kFloatLaneCount>;

// The vectors of signs whose weighted sum is a row before its rotation.
struct SignTerms {
  std::array<RandomSequence, kTermCount> signs;
  std::array<int16_t, kTermCount> weights;
};

// Returns the key that selects the concepts of `id`: `id` itself, or 2^63 plus
// the ID of its group of near duplicates.
uint64_t DrawItemKey(uint64_t seed, RowId id) {
  const RandomSequence group(seed, RandomStream::kEmbeddingGroup, id);
  if (group.GetBits(0) % kRowsPerDuplicate != 0) return id;
  const uint64_t exponent =
      kMinGroupExponent +
      (group.GetBits(1) % (kMaxGroupExponent - kMinGroupExponent));
  return (uint64_t{1} << 63) + (uint64_t{1} << exponent) +
         (group.GetBits(2) >> (64 - exponent));
}

SignTerms DrawSignTerms(uint64_t seed, RowId id) {
  SignTerms terms;
  size_t term_count = 0;
  const auto add_term = [&](RandomStream stream, uint64_t key, int weight) {
    terms.signs[term_count] = RandomSequence(seed, stream, key);
    terms.weights[term_count++] = static_cast<int16_t>(weight);
  };
  add_term(RandomStream::kEmbeddingNoise, id, kNoiseWeight);
  add_term(RandomStream::kEmbeddingNode, /*key=*/0, kRootWeight);
  const RandomSequence concepts(seed, RandomStream::kEmbeddingConcept,
                                DrawItemKey(seed, id));
  for (size_t i = 0; i < kConceptWeights.size(); ++i) {
    uint64_t word = concepts.GetBits(i);
    const int gain = kMinGain + static_cast<int>(word >> kGainShift);
    uint64_t node = 0;
    for (const int level_weight : kLevelWeights) {
      const uint64_t field = word % (uint64_t{1} << kFieldBitCount);
      word >>= kFieldBitCount;
      node = (node * kChildCount) + 1 +
             ((field * field * kChildCount) >> (2 * kFieldBitCount));
      add_term(RandomStream::kEmbeddingNode, node,
               kConceptWeights[i] * level_weight * gain / 16);
    }
  }
  return terms;
}

// A set bit stands for the sign -1. The sums are below 14,000 in magnitude.
[[gnu::always_inline]] inline void SumSigns(const SignTerms& terms,
                                            size_t block_index, Block& block) {
  using Sums [[gnu::vector_size(kBlockSize * sizeof(int16_t))]] = int16_t;
  using WideSums [[gnu::vector_size(sizeof(Block))]] = int32_t;
  using Bits = bool __attribute__((ext_vector_type(kBlockSize)));
  std::array<uint64_t, kTermCount> words;
  for (size_t i = 0; i < kTermCount; ++i) {
    words[i] = terms.signs[i].GetBits(block_index);
  }
  Sums negative_sums = {};
  int16_t total_weight = 0;
  for (size_t i = 0; i < kTermCount; ++i) {
    const Sums is_set =
        __builtin_convertvector(__builtin_bit_cast(Bits, words[i]), Sums) != 0;
    negative_sums += is_set & terms.weights[i];
    total_weight += terms.weights[i];
  }
  const WideSums sums = __builtin_convertvector(
      total_weight - negative_sums - negative_sums, WideSums);
  std::memcpy(block.data(), &sums, sizeof(block));
}

// Applies the butterflies between the lanes whose indexes differ by kStride.
template <int kStride, int... kLanes>
[[gnu::always_inline]] inline void MixLanes(
    Int32x16& values, std::integer_sequence<int, kLanes...> /*lanes*/) {
  const Int32x16 partners =
      __builtin_shufflevector(values, values, (kLanes ^ kStride)...);
  values =
      (kLaneIndexes & kStride) == 0 ? partners + values : partners - values;
}

// Multiplies `block` by `factors`, and applies the unnormalized Walsh-Hadamard
// transform. After two rounds, int32_t holds over 200 standard deviations.
[[gnu::always_inline]] inline void TransformBlock(const int32_t* factors,
                                                  Block& block) {
  constexpr std::make_integer_sequence<int, kFloatLaneCount> kLanes;
#pragma unroll
  for (Int32x16& values : block) {
    Int32x16 lane_factors;
    std::memcpy(&lane_factors, factors, sizeof(lane_factors));
    factors += kFloatLaneCount;
    values *= lane_factors;
    MixLanes<1>(values, kLanes);
    MixLanes<2>(values, kLanes);
    MixLanes<4>(values, kLanes);
    MixLanes<8>(values, kLanes);
  }
  for (int round = 0; round < 2; ++round) {
    block = {block[0] + block[1], block[2] + block[3], block[0] - block[1],
             block[2] - block[3]};
  }
}

// Rounds to the nearest float16, with ties to even. The sum with 2^13 times the
// value's power of two has the precision of a float16 of that size.
[[gnu::always_inline]] inline float RoundToFloat16(float value) {
  constexpr uint32_t kExponentMask = 0x7F800000;
  constexpr float kMinNormalFloat16 = 0x1p-14F;
  const auto power_of_two =
      std::bit_cast<float>(std::bit_cast<uint32_t>(value) & kExponentMask);
  const float addend = std::max(power_of_two, kMinNormalFloat16) * 0x1p13F;
  return std::copysign((std::abs(value) + addend) - addend, value);
}

// Returns the permutation that sorts the first `size` words of `sequence`.
std::vector<uint32_t> DrawPermutation(RandomSequence sequence, size_t size) {
  std::vector<uint32_t> indexes(size);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {},
                    [&](uint32_t index) { return sequence.GetBits(index); });
  return indexes;
}

}  // namespace

EmbeddingDataset::EmbeddingDataset(size_t dimension, uint64_t seed)
    : SyntheticDataset(dimension), seed_(seed) {
  SIVF_CHECK(IsSupportedDimension(dimension));
  const auto get_sequence = [seed](uint64_t key) {
    return RandomSequence(seed, RandomStream::kEmbeddingRotation, key);
  };
  for (const size_t rank : DrawPermutation(get_sequence(0), dimension)) {
    amplitudes_.push_back(static_cast<int32_t>(kMaxAmplitude * dimension /
                                               (dimension + (4 * rank))));
  }
  permutation_ = DrawPermutation(get_sequence(1), dimension);
  for (size_t i = 0; i < dimension; ++i) {
    const uint64_t word = get_sequence(2).GetBits(i / kBlockSize);
    signs_.push_back((word >> (i % kBlockSize)) % 2 == 0 ? 1 : -1);
  }
}

void EmbeddingDataset::ComputeRow(RowId id, std::span<float> output) const {
  const SignTerms terms = DrawSignTerms(seed_, id);
  RunVectorized([&, output] {
    alignas(64) std::array<int32_t, kMaxDimension> first_round;
    alignas(64) std::array<int32_t, kMaxDimension> second_round;
    Block block;
    for (size_t begin = 0; begin < output.size(); begin += kBlockSize) {
      SumSigns(terms, begin / kBlockSize, block);
      TransformBlock(&amplitudes_[begin], block);
      std::memcpy(&first_round[begin], block.data(), sizeof(block));
    }
    for (size_t i = 0; i < output.size(); ++i) {
      second_round[i] = first_round[permutation_[i]];
    }
    for (size_t begin = 0; begin < output.size(); begin += kBlockSize) {
      std::memcpy(block.data(), &second_round[begin], sizeof(block));
      TransformBlock(&signs_[begin], block);
      std::memcpy(&second_round[begin], block.data(), sizeof(block));
    }
    int64_t squared_norm = 0;
    for (size_t i = 0; i < output.size(); ++i) {
      squared_norm += int64_t{second_round[i]} * second_round[i];
    }
    const auto scale =
        static_cast<float>(1 / std::sqrt(static_cast<double>(squared_norm)));
    for (size_t i = 0; i < output.size(); ++i) {
      output[i] = RoundToFloat16(static_cast<float>(second_round[i]) * scale);
    }
  });
}

void EmbeddingDataset::AddNoise(uint64_t key, std::span<float> vector) const {
  const RandomSequence sequence(seed_, RandomStream::kEmbeddingQueryNoise, key);
  std::vector<float> noise(vector.size());
  RunVectorized([&] {
    for (size_t i = 0; i < noise.size(); ++i) noise[i] = sequence.GetNormal(i);
  });
  const auto scale = static_cast<float>(kQueryNoiseNorm / ComputeNorm(noise));
  for (size_t i = 0; i < noise.size(); ++i) vector[i] += scale * noise[i];
}

}  // namespace sivf
