// Estimates the work of encoding a result of Service.

#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "service/service.h"

namespace sivf {

size_t CountResultValues(const auto& /*small_result*/) { return 1; }

inline size_t CountAttributeValues(const std::vector<std::string>& records) {
  constexpr size_t kAttributeBytesPerValue = 16;
  size_t byte_count = 0;
  for (const std::string& record : records) byte_count += record.size();
  return byte_count / kAttributeBytesPerValue;
}

inline size_t CountResultValues(const RowBatch& rows) {
  return rows.values.size() + CountAttributeValues(rows.attribute_records);
}

inline size_t CountResultValues(const CollectionDescription& collection) {
  constexpr size_t kValuesPerSegment = 16;
  return collection.segments.size() * kValuesPerSegment;
}

inline size_t CountResultValues(const BackupDescription& backup) {
  return backup.part_node_ids.size();
}

inline size_t CountResultValues(const std::vector<SearchResult>& results) {
  size_t count = 0;
  for (const SearchResult& result : results) {
    count +=
        result.hits.size() + 1 + CountAttributeValues(result.attribute_records);
  }
  return count;
}

// Returns whether encoding `result` takes long enough to delay other requests.
template <typename T>
bool IsLargeResult(const absl::StatusOr<T>& result) {
  // A result with more values takes over about 0.3 ms to encode as JSON.
  constexpr size_t kMaxSmallValueCount = 4096;
  return result.ok() && CountResultValues(*result) > kMaxSmallValueCount;
}

}  // namespace sivf
