// Selects rows by their levels in a ProjectionFilter.

#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace sivf {

// Not thread-safe.
class LevelSelection {
 public:
  // Begins the selections of one query. Requires a multiple of kScreenTileRows
  // `levels` that stay valid until the next call.
  void SetLevels(std::span<const uint8_t> levels);

  // Returns a limit that at least `row_count` of the levels do not exceed, and
  // usually few more. Returns kMaxFilterLevel if there are too few levels.
  uint8_t FindLimit(size_t row_count);

  // Returns the indexes of the levels up to `limit` in ascending order, valid
  // until the next call. Returns nothing if there are over `max_row_count` or
  // `limit` is kMaxFilterLevel.
  std::optional<std::span<const uint32_t>> CollectRows(uint8_t limit,
                                                       size_t max_row_count);

 private:
  struct TileMask {
    uint64_t row_mask;
    size_t first_row;
  };

  std::span<const uint8_t> levels_;
  // For each span of tiles, the minimum at each position in a tile.
  std::vector<uint8_t> span_minima_;
  std::vector<uint8_t> minima_;  // Scratch of FindLimit.
  std::vector<TileMask> masks_;
  std::vector<uint32_t> rows_;
};

}  // namespace sivf
