#include "kernels/level_selection.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "kernels/instruction_set.h"
#include "kernels/screen_tile.h"

namespace sivf {
namespace {

using LevelLanes = uint8_t __attribute__((ext_vector_type(kScreenTileRows)));
using BoolLanes = bool __attribute__((ext_vector_type(kScreenTileRows)));

// A selection skips this many rows at a time if all their levels are too high.
constexpr size_t kSpanTiles = 8;
constexpr size_t kSpanRows = kSpanTiles * kScreenTileRows;
// FindLimit ranks this many minima per requested row, so few rows share one.
constexpr size_t kMinimaPerRow = 8;
// Rows of a mask that are extracted unconditionally, to avoid mispredictions.
constexpr size_t kUnconditionalRows = 4;

[[gnu::always_inline]] inline uint64_t CompareLevels(const uint8_t* levels,
                                                     uint8_t limit) {
  LevelLanes lanes;
  std::memcpy(&lanes, levels, sizeof(lanes));
  return __builtin_bit_cast(uint64_t,
                            __builtin_convertvector(lanes <= limit, BoolLanes));
}

[[gnu::always_inline]] inline void LowerMinima(const uint8_t* levels,
                                               LevelLanes& minima) {
  LevelLanes lanes;
  std::memcpy(&lanes, levels, sizeof(lanes));
  minima = __builtin_elementwise_min(minima, lanes);
}

}  // namespace

void LevelSelection::SetLevels(std::span<const uint8_t> levels) {
  levels_ = levels;
  span_minima_.resize((levels.size() + kSpanRows - 1) / kSpanRows *
                      kScreenTileRows);
  RunVectorized([=, output = span_minima_.data()] {
    for (size_t first = 0; first < levels.size(); first += kSpanRows) {
      LevelLanes minima = kMaxFilterLevel;
      const size_t end = std::min(first + kSpanRows, levels.size());
      for (size_t row = first; row < end; row += kScreenTileRows) {
        LowerMinima(&levels[row], minima);
      }
      std::memcpy(&output[first / kSpanTiles], &minima, sizeof(minima));
    }
  });
}

uint8_t LevelSelection::FindLimit(size_t row_count) {
  const bool has_enough_spans =
      span_minima_.size() >= row_count * kMinimaPerRow;
  const std::span<const uint8_t> levels =
      has_enough_spans ? span_minima_ : levels_;
  // Each minimum covers rows that are far apart, because adjacent rows may be
  // near the query together.
  minima_.assign(std::min(levels.size(),
                          (row_count * kMinimaPerRow / kScreenTileRows + 1) *
                              kScreenTileRows),
                 kMaxFilterLevel);
  return RunVectorized([=, minima = std::span(minima_)] {
    for (size_t first = 0, slot = 0; first < levels.size();
         first += kScreenTileRows) {
      LevelLanes lowest;
      std::memcpy(&lowest, &minima[slot], sizeof(lowest));
      LowerMinima(&levels[first], lowest);
      std::memcpy(&minima[slot], &lowest, sizeof(lowest));
      slot += kScreenTileRows;
      slot = slot == minima.size() ? 0 : slot;
    }
    // Sets each bit that leaves too few minima below the limit.
    uint8_t limit = 0;
    for (int bit = 0x80; bit != 0; bit /= 2) {
      size_t count = 0;
      for (size_t slot = 0; slot < minima.size(); slot += kScreenTileRows) {
        count += std::popcount(CompareLevels(&minima[slot], limit + bit - 1));
      }
      limit += count < row_count ? bit : 0;
    }
    return limit;
  });
}

std::optional<std::span<const uint32_t>> LevelSelection::CollectRows(
    uint8_t limit, size_t max_row_count) {
  if (limit == kMaxFilterLevel) return std::nullopt;
  const std::span<const uint8_t> levels = levels_;
  masks_.resize(std::max(masks_.size(), levels.size() / kScreenTileRows));
  return RunVectorized([=, this]() -> std::optional<std::span<const uint32_t>> {
    TileMask* const masks = masks_.data();
    size_t mask_count = 0;
    size_t row_count = 0;
    for (size_t first = 0; first < levels.size(); first += kSpanRows) {
      if (CompareLevels(&span_minima_[first / kSpanTiles], limit) == 0)
        continue;
      const size_t end = std::min(first + kSpanRows, levels.size());
      for (size_t row = first; row < end; row += kScreenTileRows) {
        const uint64_t row_mask = CompareLevels(&levels[row], limit);
        masks[mask_count] = {row_mask, row};
        mask_count += row_mask != 0 ? 1 : 0;
        row_count += std::popcount(row_mask);
      }
    }
    if (row_count > max_row_count) return std::nullopt;
    rows_.resize(std::max(rows_.size(), row_count + kUnconditionalRows));
    uint32_t* output = rows_.data();
    for (auto [row_mask, first_row] : std::span(masks, mask_count)) {
      uint32_t* const end = output + std::popcount(row_mask);
      while (row_mask != 0) {
#pragma unroll
        for (size_t i = 0; i < kUnconditionalRows; ++i) {
          *output++ = first_row + std::countr_zero(row_mask);
          row_mask &= row_mask - 1;
        }
      }
      output = end;
    }
    return std::span(rows_.data(), row_count);
  });
}

}  // namespace sivf
