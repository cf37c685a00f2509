#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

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

// The rough CPU times to evaluate one clause of a filter for one row.
inline constexpr Picoseconds kTailClauseTime = std::chrono::nanoseconds(30);
inline constexpr Picoseconds kSegmentClauseTime{250};

// Returns the number of tail rows after which a scan leaves its thread to other
// requests and checks its deadline.
constexpr size_t GetTailSliceRowCount(size_t filter_clause_count) {
  constexpr size_t kMaxEvaluationCount = size_t{1} << 19;
  return filter_clause_count == 0
             ? SIZE_MAX
             : 1 + (kMaxEvaluationCount / filter_clause_count);
}

}  // namespace sivf
