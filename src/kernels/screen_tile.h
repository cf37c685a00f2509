// The inner loop of the int8 screen: a batch of queries against a tile of rows.

#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "kernels/instruction_set.h"

namespace sivf {

// A block is the rows whose int32 sums fill one AVX-512 register.
inline constexpr size_t kScreenBlockRows = 16;
// A group is the components that one VNNI instruction adds to each sum.
inline constexpr size_t kScreenGroupComponents = 4;
inline constexpr size_t kScreenTileBlocks = 4;
inline constexpr size_t kScreenTileRows = kScreenTileBlocks * kScreenBlockRows;
// Makes row codes unsigned, as the multiply-add instructions require.
inline constexpr int kScreenRowCodeOffset = 128;

// One group of one block. Each byte is a code plus kScreenRowCodeOffset.
struct alignas(64) ScreenCodeGroup {
  std::array<std::array<uint8_t, kScreenGroupComponents>, kScreenBlockRows>
      rows;
};

// As an exclusive or, adds or subtracts kScreenRowCodeOffset in each byte.
inline constexpr uint32_t kScreenGroupOffset =
    0x01010101U * kScreenRowCodeOffset;

// Stores the `codes` of one row in that `lane` of each of the `groups`.
inline void StoreRowCodes(const int8_t* codes, size_t lane,
                          std::span<ScreenCodeGroup> groups) {
  for (ScreenCodeGroup& group : groups) {
    uint32_t word = 0;
    std::memcpy(&word, codes, sizeof(word));
    word ^= kScreenGroupOffset;
    std::memcpy(group.rows[lane].data(), &word, sizeof(word));
    codes += sizeof(word);
  }
}

// The inverse of StoreRowCodes.
inline void LoadRowCodes(std::span<const ScreenCodeGroup> groups, size_t lane,
                         int8_t* codes) {
  for (const ScreenCodeGroup& group : groups) {
    const uint32_t word =
        std::bit_cast<uint32_t>(group.rows[lane]) ^ kScreenGroupOffset;
    std::memcpy(codes, &word, sizeof(word));
    codes += sizeof(word);
  }
}

struct alignas(64) ScreenBlockFactors {
  std::array<float, kScreenBlockRows> scales;
  std::array<float, kScreenBlockRows> biases;
  std::array<float, kScreenBlockRows> radii;
};

struct ScreenTile {
  float GetRadius(size_t row) const {
    return factors[row / kScreenBlockRows].radii[row % kScreenBlockRows];
  }

  const ScreenCodeGroup* groups = nullptr;  // `group_count` per block.
  const ScreenBlockFactors* factors = nullptr;
  size_t group_count = 0;
  size_t block_count = 0;  // In [1, kScreenTileBlocks].
  // Equally many groups, which the kernel prefetches.
  const ScreenCodeGroup* next_groups = nullptr;
};

// With `product` the inner product of the query's and the row's codes, a row
// has
//   score = float(product) * row scale * multiplier + row bias.
struct ScreenQuery {
  // Returns whether the screen discards a row. False if an operand is NaN.
  bool Discards(float score, float row_radius) const {
    return score > slope * row_radius + limit;
  }

  const int8_t* codes = nullptr;
  int32_t initial_sum = 0;  // -kScreenRowCodeOffset * the sum of `codes`.
  float multiplier = 0;
  float slope = 0;
  float limit = 0;
};

// The rows of a tile that one query did not discard.
struct alignas(64) ScreenSurvivors {
  std::array<float, kScreenTileRows> scores;
  uint64_t row_mask;
  size_t query_index;
};

struct ScreenedRow {
  uint32_t index;
  float score;
  float radius;
};

// The level of a row in a ProjectionFilter is half its squared distance from
// the query, in code units, divided by this and clamped to [0,
// kMaxFilterLevel].
inline constexpr int kFilterLevelWidth = 64;
inline constexpr uint8_t kMaxFilterLevel = UINT8_MAX;

// Half the squared norms of the codes of one block, rounded down.
struct alignas(64) FilterNorms {
  std::array<int32_t, kScreenBlockRows> values;
};

// Complete tiles of a ProjectionFilter.
struct FilterRows {
  std::span<const ScreenCodeGroup> groups;  // Equally many per block.
  std::span<const FilterNorms> half_norms;  // One per block.
};

// Returns how many units of the rows' codes one unit of a query's codes is.
constexpr int GetFilterQueryStep(int max_query_code) {
  return max_query_code == INT8_MAX ? 1 : 2;
}

struct ScreenKernel {
  // Writes one element for each query with survivors, in query order, and
  // returns their number. `survivors` needs capacity for all queries.
  size_t (*screen_tile)(const ScreenTile& tile,
                        std::span<const ScreenQuery> queries,
                        ScreenSurvivors* survivors);
  // Writes for each query the first row with the lowest score. Here `blocks`
  // may have any positive block count.
  void (*find_best_rows)(const ScreenTile& blocks,
                         std::span<const ScreenQuery> queries,
                         ScreenedRow* best_rows);
  // Writes one level per row, query after query. Half the squared distance is
  // the row's half norm minus the query step times `product`. The AVX2
  // kernel may understate the level of a row that is far beyond the highest.
  void (*compute_levels)(const FilterRows& rows,
                         std::span<const ScreenQuery> queries, uint8_t* levels);
  // The largest magnitude of a query code that cannot saturate a sum.
  int max_query_code;
};

// Given equal inputs, all kernels have equal scores.
ScreenKernel GetScreenKernel(InstructionSet instruction_set);

// Returns the mask of the survivors that have the lowest score of the tile.
uint64_t FindLowestScores(const ScreenTile& tile,
                          const ScreenSurvivors& survivors);

// Returns the mask of the tile's rows that `query` does not discard now.
uint64_t FilterScores(const ScreenTile& tile, const ScreenQuery& query,
                      const ScreenSurvivors& survivors);

}  // namespace sivf
