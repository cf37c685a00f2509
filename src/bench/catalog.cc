#include "bench/catalog.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>

#include "base/status.h"
#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr size_t kCategoryCount = 4096;
constexpr size_t kLatentDimension = 32;
constexpr double kSpectrumDecay = 0.95;
constexpr float kCenterScale = 0.8F;
constexpr double kMinSpread = 0.4;
constexpr float kBiasScale = 0.5F;
constexpr float kNoiseScale = 0.06F;

// The number of components whose sums stay in registers during a projection.
constexpr size_t kBlockSize = 64;
using Block [[gnu::vector_size(kBlockSize * sizeof(float))]] = float;

// The numeric values are part of the dataset's definition.
enum class Stream : uint8_t {
  kCategory = 0,
  kLatent = 1,
  kNoise = 2,
  kCenter = 3,
  kSpread = 4,
  kWeight = 5,
  kBias = 6,
};

// The SplitMix64 step.
constexpr uint64_t MixBits(uint64_t value) {
  value += 0x9E3779B97F4A7C15;
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

// The random values of one key in one stream, with random access.
class RandomSequence {
 public:
  RandomSequence(uint64_t seed, Stream stream, uint64_t key)
      : base_(MixBits(key ^
                      MixBits((seed * 16) + static_cast<uint64_t>(stream)))) {}

  // Returns a value in [0, 1).
  double GetUniform() const {
    return static_cast<double>(MixBits(base_) >> 11) * 0x1p-53;
  }

  // Returns a near-normal value of unit variance: the centered and scaled sum
  // of the four 16-bit fields of a random word.
  float GetNormal(size_t index) const {
    constexpr uint64_t kEvenFields = 0x0000FFFF0000FFFF;
    constexpr int32_t kMeanSum = 2 * 0xFFFF;
    constexpr auto kScale = static_cast<float>(std::numbers::sqrt3 / 0x10000);
    const uint64_t bits = MixBits(base_ + index);
    const uint64_t pairs = (bits & kEvenFields) + ((bits >> 16) & kEvenFields);
    const auto sum = static_cast<int32_t>(pairs + (pairs >> 32));
    return static_cast<float>(sum - kMeanSum) * kScale;
  }

 private:
  uint64_t base_;
};

// Returns geometrically decaying scales with a Euclidean norm of 1.
std::vector<float> ComputeSpectrum() {
  const double squared_decay = kSpectrumDecay * kSpectrumDecay;
  double scale = std::sqrt((1 - squared_decay) /
                           (1 - std::pow(squared_decay, kLatentDimension)));
  std::vector<float> spectrum(kLatentDimension);
  for (float& value : spectrum) {
    value = static_cast<float>(scale);
    scale *= kSpectrumDecay;
  }
  return spectrum;
}

[[gnu::always_inline]] inline void AddNoiseInline(uint64_t seed, uint64_t key,
                                                  std::span<float> vector) {
  const RandomSequence noise(seed, Stream::kNoise, key);
  for (size_t i = 0; i < vector.size(); ++i) {
    vector[i] += kNoiseScale * noise.GetNormal(i);
  }
}

}  // namespace

Catalog::Catalog(size_t dimension, uint64_t seed)
    : seed_(seed), spectrum_(ComputeSpectrum()) {
  for (size_t category = 0; category < kCategoryCount; ++category) {
    const RandomSequence center(seed, Stream::kCenter, category);
    for (size_t i = 0; i < kLatentDimension; ++i) {
      centers_.push_back(kCenterScale * center.GetNormal(i));
    }
    const RandomSequence spread(seed, Stream::kSpread, category);
    spreads_.push_back(
        static_cast<float>(kMinSpread * (1 + spread.GetUniform())));
  }

  const size_t block_count = (dimension + kBlockSize - 1) / kBlockSize;
  weights_.resize(block_count * kLatentDimension * kBlockSize);
  for (size_t component = 0; component < dimension; ++component) {
    const RandomSequence weight(seed, Stream::kWeight, component);
    const size_t first_row = component / kBlockSize * kLatentDimension;
    for (size_t i = 0; i < kLatentDimension; ++i) {
      weights_[((first_row + i) * kBlockSize) + (component % kBlockSize)] =
          weight.GetNormal(i);
    }
    const RandomSequence bias(seed, Stream::kBias, component);
    biases_.push_back(kBiasScale * bias.GetNormal(0));
  }
}

[[gnu::always_inline]] inline void Catalog::ComputeRow(
    RowId id, std::span<float> output) const {
  const double rank = RandomSequence(seed_, Stream::kCategory, id).GetUniform();
  const auto category = static_cast<size_t>(rank * rank * kCategoryCount);
  const float* center = &centers_[category * kLatentDimension];
  const RandomSequence offset(seed_, Stream::kLatent, id);
  std::array<float, kLatentDimension> latent;
  for (size_t i = 0; i < kLatentDimension; ++i) {
    latent[i] =
        (center[i] + (spreads_[category] * offset.GetNormal(i))) * spectrum_[i];
  }

  const float* weights = weights_.data();
  for (size_t begin = 0; begin < output.size(); begin += kBlockSize) {
    Block sums = {};
    for (const float coordinate : latent) {
      Block block;
      std::memcpy(&block, weights, sizeof(block));
      sums += coordinate * block;
      weights += kBlockSize;
    }
    const auto projection = std::bit_cast<std::array<float, kBlockSize>>(sums);
    const size_t count = std::min(kBlockSize, output.size() - begin);
    for (size_t i = 0; i < count; ++i) {
      output[begin + i] = std::max(projection[i] + biases_[begin + i], 0.0F);
    }
  }
  AddNoiseInline(seed_, id, output);
}

SIVF_TARGET_AVX2 void Catalog::ComputeRowAvx2(RowId id,
                                              std::span<float> output) const {
  ComputeRow(id, output);
}

SIVF_TARGET_AVX512 void Catalog::ComputeRowAvx512(
    RowId id, std::span<float> output) const {
  ComputeRow(id, output);
}

void Catalog::GenerateRow(RowId id, std::span<float> output) const {
  SIVF_CHECK(output.size() == GetDimension());
  switch (GetInstructionSet()) {
    case InstructionSet::kScalar:
      ComputeRow(id, output);
      break;
    case InstructionSet::kAvx2:
      ComputeRowAvx2(id, output);
      break;
    case InstructionSet::kAvx512:
      ComputeRowAvx512(id, output);
      break;
  }
}

std::vector<float> Catalog::GenerateRow(RowId id) const {
  std::vector<float> row(GetDimension());
  GenerateRow(id, row);
  return row;
}

RowBatch Catalog::GenerateRows(RowId first_id, size_t row_count) const {
  const size_t dimension = GetDimension();
  RowBatch rows{.dimension = dimension,
                .ids = std::vector<RowId>(row_count),
                .values = std::vector<float>(row_count * dimension)};
  for (size_t i = 0; i < row_count; ++i) {
    rows.ids[i] = first_id + i;
    GenerateRow(rows.ids[i],
                std::span(rows.values).subspan(i * dimension, dimension));
  }
  return rows;
}

void Catalog::AddNoise(uint64_t key, std::span<float> vector) const {
  AddNoiseInline(seed_, key, vector);
}

}  // namespace sivf
