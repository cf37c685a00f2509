#include "kernels/screen_tile.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

namespace sivf {
namespace {

// Four queries by four blocks keep 16 sums in registers and need one load for
// every two multiply-adds.
constexpr size_t kRegisterQueries = 4;

using IntLanes = int32_t __attribute__((ext_vector_type(kScreenBlockRows)));
using FloatLanes = float __attribute__((ext_vector_type(kScreenBlockRows)));
using BoolLanes = bool __attribute__((ext_vector_type(kScreenBlockRows)));

// A type per kernel gives each instance of Multiply one caller, which inlines
// it. Otherwise its sums would be in memory, at five times the cost.
struct FilterTile {
  const ScreenCodeGroup* groups;
  size_t group_count;
};
struct ArgminTile : FilterTile {};

template <typename Tile>
int32_t MultiplyRow(const Tile& tile, size_t row, const ScreenQuery& query) {
  int32_t product = query.initial_sum;
  const int8_t* query_code = query.codes;
  const ScreenCodeGroup* groups =
      &tile.groups[row / kScreenBlockRows * tile.group_count];
  for (const ScreenCodeGroup& group : std::span(groups, tile.group_count)) {
    for (const uint8_t row_code : group.rows[row % kScreenBlockRows]) {
      product += row_code * *query_code++;
    }
  }
  return product;
}

size_t ScreenTileScalar(const ScreenTile& tile,
                        std::span<const ScreenQuery> queries,
                        ScreenSurvivors* survivors) {
  size_t survivor_count = 0;
  for (size_t query_index = 0; query_index < queries.size(); ++query_index) {
    const ScreenQuery& query = queries[query_index];
    ScreenSurvivors& output = survivors[survivor_count];
    output.query_index = query_index;
    output.row_mask = 0;
    for (size_t row = 0; row < tile.block_count * kScreenBlockRows; ++row) {
      const size_t block = row / kScreenBlockRows;
      const size_t lane = row % kScreenBlockRows;
      const int32_t product = MultiplyRow(tile, row, query);
      const ScreenBlockFactors& factors = tile.factors[block];
      output.scores[row] = static_cast<float>(product) * factors.scales[lane] *
                               query.multiplier +
                           factors.biases[lane];
      if (!query.Discards(output.scores[row], factors.radii[lane])) {
        output.row_mask |= uint64_t{1} << row;
      }
    }
    if (output.row_mask != 0) ++survivor_count;
  }
  return survivor_count;
}

[[gnu::always_inline]] inline int32_t LoadQueryGroup(const ScreenQuery& query,
                                                     size_t group) {
  int32_t codes = 0;
  std::memcpy(&codes, query.codes + group * sizeof(codes), sizeof(codes));
  return codes;
}

// Returns the bits of the row mask for the nonzero lanes of one block.
[[gnu::always_inline]] inline uint64_t ConvertToRowMask(const IntLanes& lanes,
                                                        size_t block) {
  const auto bits = __builtin_convertvector(lanes, BoolLanes);
  return uint64_t{__builtin_bit_cast(uint16_t, bits)}
         << (block * kScreenBlockRows);
}

[[gnu::always_inline]] inline uint64_t FilterBlock(const FloatLanes& scores,
                                                   const ScreenTile& tile,
                                                   size_t block,
                                                   const ScreenQuery& query) {
  const auto radii = __builtin_bit_cast(FloatLanes, tile.factors[block].radii);
  return ConvertToRowMask(~(scores > query.slope * radii + query.limit), block);
}

// Calls `visit(scores, block)` for each block and combines the returned masks.
template <typename Visit>
[[gnu::always_inline]] inline uint64_t VisitScores(
    const ScreenTile& tile, const ScreenSurvivors& survivors, Visit visit) {
  uint64_t row_mask = 0;
  for (size_t block = 0; block < tile.block_count; ++block) {
    FloatLanes scores;
    std::memcpy(&scores, &survivors.scores[block * kScreenBlockRows],
                sizeof(scores));
    row_mask |= visit(scores, block);
  }
  return row_mask;
}

[[gnu::always_inline]] inline void ComputeScores(
    const IntLanes& products, const ScreenBlockFactors& factors,
    const ScreenQuery& query, FloatLanes& scores) {
  scores = __builtin_convertvector(products, FloatLanes) *
               __builtin_bit_cast(FloatLanes, factors.scales) *
               query.multiplier +
           __builtin_bit_cast(FloatLanes, factors.biases);
}

// Stores the scores of one block and returns its bits of the row mask.
[[gnu::always_inline]] inline uint64_t ScoreBlock(const IntLanes& products,
                                                  const ScreenTile& tile,
                                                  size_t block,
                                                  const ScreenQuery& query,
                                                  ScreenSurvivors& output) {
  FloatLanes scores;
  ComputeScores(products, tile.factors[block], query, scores);
  std::memcpy(&output.scores[block * kScreenBlockRows], &scores,
              sizeof(scores));
  return FilterBlock(scores, tile, block, query);
}

using TileLanes = std::array<IntLanes, kScreenTileBlocks>;
constexpr int kLevelShift = std::countr_zero(unsigned{kFilterLevelWidth});

// In each variant, Multiply computes the products of kQueries queries with
// kBlocks blocks and prefetches one block, and StoreLevels converts halves of
// squared distances.
struct ScalarVariant {
  static constexpr int kMaxQueryCode = INT8_MAX;

  template <size_t kQueries, size_t kBlocks>
  static void Multiply(
      const FilterTile& tile, const ScreenQuery* queries,
      const ScreenCodeGroup* /*prefetch_groups*/,
      std::array<std::array<IntLanes, kBlocks>, kQueries>& products) {
    for (size_t i = 0; i < kQueries; ++i) {
      for (size_t row = 0; row < kBlocks * kScreenBlockRows; ++row) {
        products[i][row / kScreenBlockRows][row % kScreenBlockRows] =
            MultiplyRow(tile, row, queries[i]);
      }
    }
  }

  static void StoreLevels(const TileLanes& halves, uint8_t* levels) {
    for (size_t row = 0; row < kScreenTileRows; ++row) {
      levels[row] = std::clamp<int32_t>(
          halves[row / kScreenBlockRows][row % kScreenBlockRows] >> kLevelShift,
          0, kMaxFilterLevel);
    }
  }
};

struct Avx2Variant {
  // vpmaddubsw adds two products in int16: 2 * 255 * 64 = 32,640 fits.
  static constexpr int kMaxQueryCode = 64;

  template <size_t kQueries, size_t kBlocks, typename Tile>
  SIVF_TARGET_AVX2 static void Multiply(
      const Tile& tile, const ScreenQuery* queries,
      const ScreenCodeGroup* prefetch_groups,
      std::array<std::array<IntLanes, kBlocks>, kQueries>& products) {
    using HalfLanes = int32_t __attribute__((ext_vector_type(8)));
    const __m256i ones = _mm256_set1_epi16(1);
    for (size_t block = 0; block < kBlocks; ++block) {
      std::array<std::array<HalfLanes, 2>, kQueries> sums;
#pragma unroll
      for (size_t i = 0; i < kQueries; ++i) {
        sums[i][0] = sums[i][1] = queries[i].initial_sum;
      }
      for (size_t group = 0; group < tile.group_count; ++group) {
        __builtin_prefetch(&prefetch_groups[group], 0, 2);
        const auto* halves = reinterpret_cast<const __m256i*>(
            &tile.groups[block * tile.group_count + group]);
#pragma unroll
        for (size_t i = 0; i < kQueries; ++i) {
          const __m256i codes =
              _mm256_set1_epi32(LoadQueryGroup(queries[i], group));
#pragma unroll
          for (size_t half = 0; half < 2; ++half) {
            sums[i][half] += __builtin_bit_cast(
                HalfLanes,
                _mm256_madd_epi16(_mm256_maddubs_epi16(halves[half], codes),
                                  ones));
          }
        }
      }
#pragma unroll
      for (size_t i = 0; i < kQueries; ++i) {
        products[i][block] = __builtin_bit_cast(IntLanes, sums[i]);
      }
    }
  }

  // Computes the products modulo 2^16, which halves the multiplications.
  template <size_t kQueries>
  SIVF_TARGET_AVX2 static void Multiply(
      const FilterTile& tile, const ScreenQuery* queries,
      const ScreenCodeGroup* prefetch_groups,
      std::array<TileLanes, kQueries>& products) {
    using HalfLanes = int32_t __attribute__((ext_vector_type(8)));
    using PairLanes = uint16_t __attribute__((ext_vector_type(16)));
    for (size_t group = 0; group < tile.group_count; ++group) {
      __builtin_prefetch(&prefetch_groups[group], 0, 2);
    }
    for (size_t block = 0; block < kScreenTileBlocks; ++block) {
      std::array<std::array<PairLanes, 2>, kQueries> sums{};
      // Unrolling lets the compiler reassociate the sums, which then spill.
#pragma nounroll
      for (size_t group = 0; group < tile.group_count; ++group) {
        const auto* halves = reinterpret_cast<const __m256i*>(
            &tile.groups[block * tile.group_count + group]);
#pragma unroll
        for (size_t i = 0; i < kQueries; ++i) {
          const __m256i codes =
              _mm256_set1_epi32(LoadQueryGroup(queries[i], group));
          sums[i][0] += __builtin_bit_cast(
              PairLanes, _mm256_maddubs_epi16(halves[0], codes));
          sums[i][1] += __builtin_bit_cast(
              PairLanes, _mm256_maddubs_epi16(halves[1], codes));
        }
      }
#pragma unroll
      for (size_t i = 0; i < kQueries; ++i) {
        std::array<HalfLanes, 2> totals;
#pragma unroll
        for (size_t half = 0; half < 2; ++half) {
          totals[half] = __builtin_bit_cast(
              HalfLanes,
              _mm256_madd_epi16(__builtin_bit_cast(__m256i, sums[i][half]),
                                _mm256_set1_epi16(1)));
        }
        products[i][block] =
            __builtin_bit_cast(IntLanes, totals) + queries[i].initial_sum;
      }
    }
  }

  SIVF_TARGET_AVX2 static void StoreLevels(TileLanes& halves, uint8_t* levels) {
    // With a query step of 2, `halves` are right modulo 2^17. The true values
    // are not negative, so their remainders are lower bounds.
#pragma unroll
    for (IntLanes& lanes : halves) lanes &= (1 << 17) - 1;
    const auto* input = reinterpret_cast<const __m256i*>(halves.data());
    auto* output = reinterpret_cast<__m256i*>(levels);
#pragma unroll
    for (size_t i = 0; i < 2; ++i, input += 4) {
      const __m256i bytes = _mm256_packus_epi16(
          _mm256_srai_epi16(_mm256_packs_epi32(input[0], input[1]),
                            kLevelShift),
          _mm256_srai_epi16(_mm256_packs_epi32(input[2], input[3]),
                            kLevelShift));
      // Packing interleaves the 128-bit lanes of its inputs.
      _mm256_storeu_si256(
          output + i, _mm256_permutevar8x32_epi32(
                          bytes, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7)));
    }
  }
};

struct Avx512Variant {
  static constexpr int kMaxQueryCode = INT8_MAX;

  template <size_t kQueries, size_t kBlocks, typename Tile>
  SIVF_TARGET_AVX512 static void Multiply(
      const Tile& tile, const ScreenQuery* queries,
      const ScreenCodeGroup* prefetch_groups,
      std::array<std::array<IntLanes, kBlocks>, kQueries>& products) {
#pragma unroll
    for (size_t i = 0; i < kQueries * kBlocks; ++i) {
      products[i / kBlocks][i % kBlocks] = queries[i / kBlocks].initial_sum;
    }
    for (size_t group = 0; group < tile.group_count; ++group) {
      __builtin_prefetch(&prefetch_groups[group], 0, 2);
#pragma unroll
      for (size_t i = 0; i < kQueries; ++i) {
        const __m512i codes =
            _mm512_set1_epi32(LoadQueryGroup(queries[i], group));
#pragma unroll
        for (size_t block = 0; block < kBlocks; ++block) {
          const __m512i sums = _mm512_dpbusd_epi32(
              __builtin_bit_cast(__m512i, products[i][block]),
              _mm512_load_si512(&tile.groups[block * tile.group_count + group]),
              codes);
          products[i][block] = __builtin_bit_cast(IntLanes, sums);
        }
      }
    }
  }

  SIVF_TARGET_AVX512 static void StoreLevels(const TileLanes& halves,
                                             uint8_t* levels) {
    const auto* input = reinterpret_cast<const __m512i*>(halves.data());
    const __m512i bytes = _mm512_packus_epi16(
        _mm512_srai_epi16(_mm512_packs_epi32(input[0], input[1]), kLevelShift),
        _mm512_srai_epi16(_mm512_packs_epi32(input[2], input[3]), kLevelShift));
    const __m512i order =
        _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
    _mm512_storeu_si512(levels, _mm512_permutexvar_epi32(order, bytes));
  }
};

// Screens queries from index `first` on, kQueries at a time and then fewer.
// Returns the end of the output.
template <typename Variant, size_t kBlocks, size_t kQueries>
[[gnu::always_inline]] inline ScreenSurvivors* ScreenQueries(
    const ScreenTile& tile, std::span<const ScreenQuery> queries, size_t first,
    ScreenSurvivors* output) {
  for (; first + kQueries <= queries.size(); first += kQueries) {
    std::array<std::array<IntLanes, kBlocks>, kQueries> products;
    // Each step prefetches another block, which spreads the loads over time.
    const size_t next_block = first / kQueries % kBlocks;
    Variant::Multiply(tile, &queries[first],
                      &tile.next_groups[next_block * tile.group_count],
                      products);
#pragma unroll
    for (size_t i = 0; i < kQueries; ++i) {
      const ScreenQuery query = queries[first + i];
      uint64_t row_mask = 0;
#pragma unroll
      for (size_t block = 0; block < kBlocks; ++block) {
        row_mask |= ScoreBlock(products[i][block], tile, block, query, *output);
      }
      // This branch takes a third less time than advancing `output` by the
      // mask, which makes the addresses of later stores wait for the products.
      if (row_mask == 0) continue;
      output->row_mask = row_mask;
      output->query_index = first + i;
      ++output;
    }
  }
  if constexpr (kQueries > 1) {
    return ScreenQueries<Variant, kBlocks, kQueries / 2>(tile, queries, first,
                                                         output);
  }
  return output;
}

template <typename Variant, size_t kBlocks = kScreenTileBlocks>
[[gnu::always_inline]] inline size_t ScreenBlocks(
    const ScreenTile tile, std::span<const ScreenQuery> queries,
    ScreenSurvivors* survivors) {
  if constexpr (kBlocks > 1) {
    if (tile.block_count < kBlocks) {
      return ScreenBlocks<Variant, kBlocks - 1>(tile, queries, survivors);
    }
  }
  return ScreenQueries<Variant, kBlocks, kRegisterQueries>(tile, queries, 0,
                                                           survivors) -
         survivors;
}

// For each lane, the lowest score so far and the first block that has it.
struct LaneMinima {
  FloatLanes scores = std::numeric_limits<float>::infinity();
  IntLanes blocks = 0;
};

// Visits the blocks from `first` on, kBlocks at a time and then fewer.
template <typename Variant, size_t kBlocks, size_t kQueries>
[[gnu::always_inline]] inline void UpdateMinima(
    const ScreenTile& blocks, size_t first, const ScreenQuery* queries,
    std::array<LaneMinima, kQueries>& minima) {
  for (; first + kBlocks <= blocks.block_count; first += kBlocks) {
    const ScreenCodeGroup* groups = &blocks.groups[first * blocks.group_count];
    std::array<std::array<IntLanes, kBlocks>, kQueries> products;
    Variant::Multiply(ArgminTile{{groups, blocks.group_count}}, queries, groups,
                      products);
#pragma unroll
    for (size_t i = 0; i < kQueries * kBlocks; ++i) {
      const size_t block = first + i % kBlocks;
      LaneMinima& lowest = minima[i / kBlocks];
      FloatLanes scores;
      ComputeScores(products[i / kBlocks][i % kBlocks], blocks.factors[block],
                    queries[i / kBlocks], scores);
      const IntLanes is_lower = scores < lowest.scores;
      lowest.blocks =
          is_lower ? IntLanes(static_cast<int32_t>(block)) : lowest.blocks;
      lowest.scores = is_lower ? scores : lowest.scores;
    }
  }
  if constexpr (kBlocks > 1) {
    UpdateMinima<Variant, 1>(blocks, first, queries, minima);
  }
}

template <typename Variant, size_t kQueries = kRegisterQueries>
[[gnu::always_inline]] inline void FindBestRows(
    const ScreenTile blocks, std::span<const ScreenQuery> queries,
    ScreenedRow* output) {
  constexpr IntLanes kLanes = {0, 1, 2,  3,  4,  5,  6,  7,
                               8, 9, 10, 11, 12, 13, 14, 15};
  for (; queries.size() >= kQueries; queries = queries.subspan(kQueries)) {
    std::array<LaneMinima, kQueries> minima;
    UpdateMinima<Variant, kScreenTileBlocks>(blocks, 0, queries.data(), minima);
#pragma unroll
    for (const LaneMinima& lowest : minima) {
      const float score = __builtin_reduce_min(lowest.scores);
      const auto row = static_cast<uint32_t>(__builtin_reduce_min(
          lowest.scores == score
              ? lowest.blocks * int32_t{kScreenBlockRows} + kLanes
              : IntLanes(INT32_MAX)));
      *output++ = {row, score, blocks.GetRadius(row)};
    }
  }
  if constexpr (kQueries > 1) FindBestRows<Variant, 1>(blocks, queries, output);
}

constexpr size_t kPrefetchBlocks = 4 * kScreenTileBlocks;

// Computes the levels of the tile at `first_block` for the queries from index
// `first` on, kQueries at a time and then fewer.
template <typename Variant, size_t kQueries>
[[gnu::always_inline]] inline void ComputeTileLevels(
    const FilterRows& rows, size_t group_count, size_t first_block,
    std::span<const ScreenQuery> queries, size_t first, uint8_t* levels) {
  constexpr int kStep = GetFilterQueryStep(Variant::kMaxQueryCode);
  const size_t block_count = rows.half_norms.size();
  for (; first + kQueries <= queries.size(); first += kQueries) {
    const size_t prefetch_block = std::min(
        first_block + kPrefetchBlocks + first / kQueries % kScreenTileBlocks,
        block_count - 1);
    std::array<std::array<IntLanes, kScreenTileBlocks>, kQueries> products;
    Variant::Multiply(
        FilterTile{&rows.groups[first_block * group_count], group_count},
        &queries[first], &rows.groups[prefetch_block * group_count], products);
#pragma unroll
    for (size_t i = 0; i < kQueries; ++i) {
#pragma unroll
      for (size_t block = 0; block < kScreenTileBlocks; ++block) {
        products[i][block] =
            __builtin_bit_cast(IntLanes, rows.half_norms[first_block + block]) -
            kStep * products[i][block];
      }
      Variant::StoreLevels(products[i],
                           &levels[((first + i) * block_count + first_block) *
                                   kScreenBlockRows]);
    }
  }
  if constexpr (kQueries > 1) {
    ComputeTileLevels<Variant, kQueries / 2>(rows, group_count, first_block,
                                             queries, first, levels);
  }
}

template <typename Variant>
[[gnu::always_inline]] inline void ComputeLevels(
    const FilterRows rows, std::span<const ScreenQuery> queries,
    uint8_t* levels) {
  const size_t group_count = rows.groups.size() / rows.half_norms.size();
  for (size_t block = 0; block < rows.half_norms.size();
       block += kScreenTileBlocks) {
    // Each step prefetches one block, and a small batch has too few steps.
    for (size_t group = (block + kPrefetchBlocks +
                         ((queries.size() - 1) / kRegisterQueries) + 1) *
                        group_count;
         group <
         std::min((block + kPrefetchBlocks + kScreenTileBlocks) * group_count,
                  rows.groups.size());
         ++group) {
      __builtin_prefetch(&rows.groups[group], 0, 2);
    }
    ComputeTileLevels<Variant, kRegisterQueries>(rows, group_count, block,
                                                 queries, 0, levels);
  }
}

void FindBestRowsScalar(const ScreenTile& blocks,
                        std::span<const ScreenQuery> queries,
                        ScreenedRow* best_rows) {
  FindBestRows<ScalarVariant>(blocks, queries, best_rows);
}

SIVF_TARGET_AVX2 void FindBestRowsAvx2(const ScreenTile& blocks,
                                       std::span<const ScreenQuery> queries,
                                       ScreenedRow* best_rows) {
  FindBestRows<Avx2Variant>(blocks, queries, best_rows);
}

SIVF_TARGET_AVX512 void FindBestRowsAvx512(const ScreenTile& blocks,
                                           std::span<const ScreenQuery> queries,
                                           ScreenedRow* best_rows) {
  FindBestRows<Avx512Variant>(blocks, queries, best_rows);
}

void ComputeLevelsScalar(const FilterRows& rows,
                         std::span<const ScreenQuery> queries,
                         uint8_t* levels) {
  ComputeLevels<ScalarVariant>(rows, queries, levels);
}

SIVF_TARGET_AVX2 void ComputeLevelsAvx2(const FilterRows& rows,
                                        std::span<const ScreenQuery> queries,
                                        uint8_t* levels) {
  ComputeLevels<Avx2Variant>(rows, queries, levels);
}

SIVF_TARGET_AVX512 void ComputeLevelsAvx512(
    const FilterRows& rows, std::span<const ScreenQuery> queries,
    uint8_t* levels) {
  ComputeLevels<Avx512Variant>(rows, queries, levels);
}

SIVF_TARGET_AVX2 size_t ScreenTileAvx2(const ScreenTile& tile,
                                       std::span<const ScreenQuery> queries,
                                       ScreenSurvivors* survivors) {
  return ScreenBlocks<Avx2Variant>(tile, queries, survivors);
}

SIVF_TARGET_AVX512 size_t ScreenTileAvx512(const ScreenTile& tile,
                                           std::span<const ScreenQuery> queries,
                                           ScreenSurvivors* survivors) {
  return ScreenBlocks<Avx512Variant>(tile, queries, survivors);
}

}  // namespace

ScreenKernel GetScreenKernel(InstructionSet instruction_set) {
  if (instruction_set == InstructionSet::kAvx512) {
    return {ScreenTileAvx512, FindBestRowsAvx512, ComputeLevelsAvx512,
            Avx512Variant::kMaxQueryCode};
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return {ScreenTileAvx2, FindBestRowsAvx2, ComputeLevelsAvx2,
            Avx2Variant::kMaxQueryCode};
  }
  return {ScreenTileScalar, FindBestRowsScalar, ComputeLevelsScalar,
          ScalarVariant::kMaxQueryCode};
}

uint64_t FindLowestScores(const ScreenTile& tile,
                          const ScreenSurvivors& survivors) {
  return RunVectorized([&] {
    FloatLanes minima = std::numeric_limits<float>::infinity();
    VisitScores(tile, survivors, [&](const FloatLanes& scores, size_t) {
      minima = scores < minima ? scores : minima;
      return 0;
    });
    const float minimum = __builtin_reduce_min(minima);
    return survivors.row_mask &
           VisitScores(tile, survivors,
                       [&](const FloatLanes& scores, size_t block) {
                         return ConvertToRowMask(scores == minimum, block);
                       });
  });
}

uint64_t FilterScores(const ScreenTile& tile, const ScreenQuery& query,
                      const ScreenSurvivors& survivors) {
  return RunVectorized([&] {
    return VisitScores(tile, survivors,
                       [&](const FloatLanes& scores, size_t block) {
                         return FilterBlock(scores, tile, block, query);
                       });
  });
}

}  // namespace sivf
