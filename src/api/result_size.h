// Estimates the work and memory of encoding a result of Service.

#pragma once

#include <cstddef>
#include <string>
#include <type_traits>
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

inline size_t CountResultValues(const StoredRows& rows) {
  return CountResultValues(static_cast<const RowBatch&>(rows));
}

inline size_t CountResultValues(const ScanPage& page) {
  return page.rows.ids.size() + CountResultValues(page.rows);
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

// Returns about how much memory a large `result` and its encoding occupy, if an
// error may replace it. Otherwise returns 0: a 429 promises that a call had no
// effect, which is known only of reads.
template <typename T>
size_t EstimateRefusableBytes(const absl::StatusOr<T>& result) {
  constexpr bool kIsRows =
      std::is_base_of_v<RowBatch, T> || std::is_same_v<T, ScanPage>;
  constexpr bool kIsHits = std::is_same_v<T, std::vector<SearchResult>>;
  constexpr size_t kBytesPerValue = kIsRows ? 16 : 64;
  return (kIsRows || kIsHits) && IsLargeResult(result)
             ? CountResultValues(*result) * kBytesPerValue
             : 0;
}

}  // namespace sivf
