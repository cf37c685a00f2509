#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace sivf {

using Picoseconds = std::chrono::duration<double, std::pico>;

// Up to this many workers, a query asks most of them, and few nodes coordinate.
inline constexpr size_t kMaxFewWorkerCount = 7;

// Returns the rough CPU time to scan one row. No result depends on it.
constexpr Picoseconds EstimateRowScanTime(bool is_exact, uint32_t dimension) {
  constexpr Picoseconds kQuantizedComponentTime{12};
  constexpr Picoseconds kExactComponentTime{200};
  return (is_exact ? kExactComponentTime : kQuantizedComponentTime) * dimension;
}

// The rough CPU times to evaluate one clause of a filter for one row. In the
// tail, each array element that the filter reads counts as a further clause.
inline constexpr Picoseconds kTailClauseTime = std::chrono::nanoseconds(30);
inline constexpr Picoseconds kSegmentClauseTime{250};

// Returns the rough CPU time to count or list the matches among a segment's
// rows.
constexpr Duration EstimateSegmentFilterTime(uint64_t row_count,
                                             size_t clause_count) {
  return std::chrono::duration_cast<Duration>(
      kSegmentClauseTime * static_cast<double>(row_count * clause_count));
}

// Returns the number of tail rows after which a scan leaves its thread to other
// requests and checks its deadline.
constexpr size_t GetTailSliceRowCount(size_t clause_and_element_count) {
  constexpr size_t kMaxEvaluationCount = size_t{1} << 19;
  return clause_and_element_count == 0
             ? SIZE_MAX
             : 1 + (kMaxEvaluationCount / clause_and_element_count);
}

}  // namespace sivf
