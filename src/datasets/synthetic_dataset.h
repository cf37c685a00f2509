// The interface of the benchmarks' generated datasets.

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "kernels/matrix.h"

namespace sivf {

// A row is a pure function of (dimension, seed, ID), with equal bits on every
// instruction set, so any machine can generate any row. Thread-safe.
class SyntheticDataset {
 public:
  // Rows from this ID upward serve as queries and are never stored.
  static constexpr RowId kFirstQueryId = RowId{1} << 62;

  virtual ~SyntheticDataset() = default;

  size_t GetDimension() const { return dimension_; }

  // Writes the vector of `id` to `output`, whose size is GetDimension().
  void GenerateRow(RowId id, std::span<float> output) const;
  std::vector<float> GenerateRow(RowId id) const;

  // Returns the rows with the IDs [first_id, first_id + row_count).
  RowBatch GenerateRows(RowId first_id, size_t row_count) const;

  // Adds the noise that distinguishes two queries for one item. The noise is a
  // function of `key`, and independent of the rows of other keys.
  virtual void AddNoise(uint64_t key, std::span<float> vector) const = 0;

 protected:
  explicit SyntheticDataset(size_t dimension) : dimension_(dimension) {}

 private:
  virtual void ComputeRow(RowId id, std::span<float> output) const = 0;

  size_t dimension_;
};

struct DatasetSettings {
  std::string name = "catalog";  // "catalog" or "embedding".
  size_t dimension = 0;          // 0 selects the dataset's default.
  uint64_t seed = 1;
};

// Returns InvalidArgument for an unknown name or an unsupported dimension.
absl::StatusOr<std::unique_ptr<const SyntheticDataset>> CreateDataset(
    const DatasetSettings& settings);

}  // namespace sivf
