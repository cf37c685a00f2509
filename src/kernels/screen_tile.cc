#include "kernels/screen_tile.h"

#include <immintrin.h>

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
      int32_t product = query.initial_sum;
      const int8_t* query_code = query.codes;
      for (size_t group = 0; group < tile.group_count; ++group) {
        for (const uint8_t row_code :
             tile.groups[block * tile.group_count + group].rows[lane]) {
          product += row_code * *query_code++;
        }
      }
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

// Stores the scores of one block and returns its bits of the row mask.
[[gnu::always_inline]] inline uint64_t ScoreBlock(const IntLanes& products,
                                                  const ScreenTile& tile,
                                                  size_t block,
                                                  const ScreenQuery& query,
                                                  ScreenSurvivors& output) {
  const ScreenBlockFactors& factors = tile.factors[block];
  const FloatLanes scores = __builtin_convertvector(products, FloatLanes) *
                                __builtin_bit_cast(FloatLanes, factors.scales) *
                                query.multiplier +
                            __builtin_bit_cast(FloatLanes, factors.biases);
  std::memcpy(&output.scores[block * kScreenBlockRows], &scores,
              sizeof(scores));
  return FilterBlock(scores, tile, block, query);
}

// Each variant computes the products of kQueries queries with kBlocks blocks.
struct Avx2Variant {
  // vpmaddubsw adds two products in int16: 2 * 255 * 64 = 32,640 fits.
  static constexpr int kMaxQueryCode = 64;

  template <size_t kQueries, size_t kBlocks>
  SIVF_TARGET_AVX2 static void Multiply(
      const ScreenTile& tile, const ScreenQuery* queries,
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
};

struct Avx512Variant {
  static constexpr int kMaxQueryCode = INT8_MAX;

  template <size_t kQueries, size_t kBlocks>
  SIVF_TARGET_AVX512 static void Multiply(
      const ScreenTile& tile, const ScreenQuery* queries,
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
    return {ScreenTileAvx512, Avx512Variant::kMaxQueryCode};
  }
  if (instruction_set == InstructionSet::kAvx2) {
    return {ScreenTileAvx2, Avx2Variant::kMaxQueryCode};
  }
  return {ScreenTileScalar, INT8_MAX};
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
