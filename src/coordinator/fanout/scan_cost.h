#pragma once

#include <chrono>
#include <cstdint>

namespace sivf {

using Picoseconds = std::chrono::duration<double, std::pico>;

// Returns the rough CPU time to scan one row. No result depends on it.
constexpr Picoseconds EstimateRowScanTime(bool is_exact, uint32_t dimension) {
  constexpr Picoseconds kQuantizedComponentTime{12};
  constexpr Picoseconds kExactComponentTime{200};
  return (is_exact ? kExactComponentTime : kQuantizedComponentTime) * dimension;
}

}  // namespace sivf
