#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace sivf {

// Row-major float32 vectors of one positive dimension, owned elsewhere.
struct MatrixView {
  size_t GetRowCount() const { return values.size() / dimension; }

  std::span<const float> GetRow(size_t index) const {
    return values.subspan(index * dimension, dimension);
  }

  MatrixView GetRows(size_t begin, size_t count) const {
    return {values.subspan(begin * dimension, count * dimension), dimension};
  }

  std::span<const float> values;
  size_t dimension = 1;
};

// Starts loading `vector` into the cache.
inline void PrefetchVector(std::span<const float> vector) {
  constexpr size_t kCacheLineFloats = 16;
  for (size_t i = 0; i < vector.size(); i += kCacheLineFloats) {
    __builtin_prefetch(&vector[i]);
  }
  __builtin_prefetch(&vector.back());  // The vector may be unaligned.
}

// Rows with their IDs. `values` holds ids.size() * dimension components.
struct RowBatch {
  MatrixView GetVectors() const { return {values, dimension}; }

  void AppendRow(RowId id, std::span<const float> vector,
                 std::string_view attribute_record = {}) {
    if (!attribute_record.empty()) {
      attribute_records.resize(ids.size());
      attribute_records.emplace_back(attribute_record);
    }
    ids.push_back(id);
    values.insert(values.end(), vector.begin(), vector.end());
  }

  size_t dimension = 1;
  std::vector<RowId> ids;
  std::vector<float> values;
  // One per row, without the empty ones at the end; see attributes/record.h.
  std::vector<std::string> attribute_records;
};

}  // namespace sivf
