// The synthetic dataset of the benchmarks.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/types.h"
#include "kernels/matrix.h"

namespace sivf {

// Models product embeddings: 4,096 overlapping categories of skewed size in a
// 32-dimension latent space with a decaying spectrum, mapped through a random
// nonlinear layer, plus full-rank noise.
//
// A row is a pure function of (dimension, seed, ID), with equal bits on every
// instruction set, so any machine can generate any row. Thread-safe.
class Catalog {
 public:
  // Rows from this ID upward serve as queries and are never stored.
  static constexpr RowId kFirstQueryId = RowId{1} << 62;

  // Requires dimension >= 1.
  Catalog(size_t dimension, uint64_t seed);

  size_t GetDimension() const { return biases_.size(); }

  // Writes the vector of `id` to `output`, whose size is GetDimension().
  void GenerateRow(RowId id, std::span<float> output) const;
  std::vector<float> GenerateRow(RowId id) const;

  // Returns the rows with the IDs [first_id, first_id + row_count).
  RowBatch GenerateRows(RowId first_id, size_t row_count) const;

  // Adds noise with a standard deviation of 0.06 to each component. The noise
  // is a function of `key`, and independent of the rows of other keys.
  void AddNoise(uint64_t key, std::span<float> vector) const;

 private:
  // The body of GenerateRow, compiled once for each instruction set.
  void ComputeRow(RowId id, std::span<float> output) const;
  void ComputeRowAvx2(RowId id, std::span<float> output) const;
  void ComputeRowAvx512(RowId id, std::span<float> output) const;

  uint64_t seed_;
  std::vector<float> spectrum_;  // [latent dimension]
  std::vector<float> centers_;   // [category][latent dimension]
  std::vector<float> spreads_;   // [category]
  std::vector<float> weights_;   // [block][latent dimension][component]
  std::vector<float> biases_;    // [dimension]
};

}  // namespace sivf
