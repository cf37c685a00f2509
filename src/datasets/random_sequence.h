// The counter-based random numbers that define the synthetic datasets.

#pragma once

#include <cstddef>
#include <cstdint>
#include <numbers>

namespace sivf {

// The numeric values are part of the datasets' definitions.
enum class RandomStream : uint8_t {
  kCatalogCategory = 0,
  kCatalogLatent = 1,
  kCatalogNoise = 2,
  kCatalogCenter = 3,
  kCatalogSpread = 4,
  kCatalogWeight = 5,
  kCatalogBias = 6,
  kEmbeddingGroup = 8,
  kEmbeddingConcept = 9,
  kEmbeddingNode = 10,
  kEmbeddingNoise = 11,
  kEmbeddingRotation = 12,
  kEmbeddingQueryNoise = 13,
};

// The random values of one key in one stream, with random access.
class RandomSequence {
 public:
  RandomSequence() = default;
  RandomSequence(uint64_t seed, RandomStream stream, uint64_t key)
      : base_(MixBits(key ^
                      MixBits((seed * 16) + static_cast<uint64_t>(stream)))) {}

  uint64_t GetBits(size_t index) const { return MixBits(base_ + index); }

  // Returns a value in [0, 1).
  double GetUniform() const {
    return static_cast<double>(GetBits(0) >> 11) * 0x1p-53;
  }

  // Returns a near-normal value of unit variance: the centered and scaled sum
  // of the four 16-bit fields of a random word.
  float GetNormal(size_t index) const {
    constexpr uint64_t kEvenFields = 0x0000FFFF0000FFFF;
    constexpr int32_t kMeanSum = 2 * 0xFFFF;
    constexpr auto kScale = static_cast<float>(std::numbers::sqrt3 / 0x10000);
    const uint64_t bits = GetBits(index);
    const uint64_t pairs = (bits & kEvenFields) + ((bits >> 16) & kEvenFields);
    const auto sum = static_cast<int32_t>(pairs + (pairs >> 32));
    return static_cast<float>(sum - kMeanSum) * kScale;
  }

 private:
  // The SplitMix64 step.
  static constexpr uint64_t MixBits(uint64_t value) {
    value += 0x9E3779B97F4A7C15;
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
    value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
    return value ^ (value >> 31);
  }

  uint64_t base_ = 0;
};

}  // namespace sivf
