#include "datasets/catalog.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "datasets/random_sequence.h"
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
  const RandomSequence noise(seed, RandomStream::kCatalogNoise, key);
  for (size_t i = 0; i < vector.size(); ++i) {
    vector[i] += kNoiseScale * noise.GetNormal(i);
  }
}

}  // namespace

CatalogDataset::CatalogDataset(size_t dimension, uint64_t seed)
    : SyntheticDataset(dimension), seed_(seed), spectrum_(ComputeSpectrum()) {
  for (size_t category = 0; category < kCategoryCount; ++category) {
    const RandomSequence center(seed, RandomStream::kCatalogCenter, category);
    for (size_t i = 0; i < kLatentDimension; ++i) {
      centers_.push_back(kCenterScale * center.GetNormal(i));
    }
    const RandomSequence spread(seed, RandomStream::kCatalogSpread, category);
    spreads_.push_back(
        static_cast<float>(kMinSpread * (1 + spread.GetUniform())));
  }

  const size_t block_count = (dimension + kBlockSize - 1) / kBlockSize;
  weights_.resize(block_count * kLatentDimension * kBlockSize);
  for (size_t component = 0; component < dimension; ++component) {
    const RandomSequence weight(seed, RandomStream::kCatalogWeight, component);
    const size_t first_row = component / kBlockSize * kLatentDimension;
    for (size_t i = 0; i < kLatentDimension; ++i) {
      weights_[((first_row + i) * kBlockSize) + (component % kBlockSize)] =
          weight.GetNormal(i);
    }
    const RandomSequence bias(seed, RandomStream::kCatalogBias, component);
    biases_.push_back(kBiasScale * bias.GetNormal(0));
  }
}

[[gnu::always_inline]] inline void CatalogDataset::ComputeRowInline(
    RowId id, std::span<float> output) const {
  const double rank =
      RandomSequence(seed_, RandomStream::kCatalogCategory, id).GetUniform();
  const auto category = static_cast<size_t>(rank * rank * kCategoryCount);
  const float* center = &centers_[category * kLatentDimension];
  const RandomSequence offset(seed_, RandomStream::kCatalogLatent, id);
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

void CatalogDataset::ComputeRow(RowId id, std::span<float> output) const {
  RunVectorized([&] { ComputeRowInline(id, output); });
}

void CatalogDataset::AddNoise(uint64_t key, std::span<float> vector) const {
  AddNoiseInline(seed_, key, vector);
}

}  // namespace sivf
