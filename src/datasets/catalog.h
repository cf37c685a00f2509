// The synthetic dataset of low intrinsic dimension.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "datasets/synthetic_dataset.h"

namespace sivf {

// Models product embeddings: 4,096 overlapping categories of skewed size in a
// 32-dimension latent space with a decaying spectrum, mapped through a random
// nonlinear layer, plus full-rank noise.
class CatalogDataset final : public SyntheticDataset {
 public:
  static constexpr size_t kDefaultDimension = 128;

  // Requires dimension >= 1.
  CatalogDataset(size_t dimension, uint64_t seed);

  // The noise has a standard deviation of 0.06 per component.
  void AddNoise(uint64_t key, std::span<float> vector) const override;

 private:
  void ComputeRow(RowId id, std::span<float> output) const override;
  // The body of ComputeRow, compiled once for each instruction set.
  void ComputeRowInline(RowId id, std::span<float> output) const;

  uint64_t seed_;
  std::vector<float> spectrum_;  // [latent dimension]
  std::vector<float> centers_;   // [category][latent dimension]
  std::vector<float> spreads_;   // [category]
  std::vector<float> weights_;   // [block][latent dimension][component]
  std::vector<float> biases_;    // [dimension]
};

}  // namespace sivf
