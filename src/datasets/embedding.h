// The synthetic dataset that is calibrated to real text embeddings.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "datasets/synthetic_dataset.h"

namespace sivf {

// A row mixes 5 concepts. Each is a path from the root to a leaf of a taxonomy
// with 5 levels and 11 children of skewed popularity per node. Every node has a
// random vector of signs. The row is the weighted sum of the signs of its nodes
// and of its own noise, scaled by a full-rank power-law spectrum, rotated by
// two rounds of Hadamard transforms, normalized, and rounded to float16. A
// tenth of the rows share their concepts with a group of near duplicates, whose
// sizes follow Zipf's law.
class EmbeddingDataset final : public SyntheticDataset {
 public:
  static constexpr size_t kDefaultDimension = 768;
  static constexpr size_t kMaxDimension = 4096;
  // The size of a Hadamard transform, and the number of signs per random word.
  static constexpr size_t kBlockSize = 64;

  static constexpr bool IsSupportedDimension(size_t dimension) {
    return dimension > 0 && dimension <= kMaxDimension &&
           dimension % kBlockSize == 0;
  }

  // Requires IsSupportedDimension(dimension).
  EmbeddingDataset(size_t dimension, uint64_t seed);

  // The noise has a random direction and the norm 0.1.
  void AddNoise(uint64_t key, std::span<float> vector) const override;

 private:
  void ComputeRow(RowId id, std::span<float> output) const override;

  uint64_t seed_;
  // Each has one element per component.
  std::vector<int32_t> amplitudes_;    // Applied before the first transform.
  std::vector<uint32_t> permutation_;  // Applied between the transforms.
  std::vector<int32_t> signs_;         // Applied after the permutation.
};

}  // namespace sivf
