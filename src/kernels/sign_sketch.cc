#include "kernels/sign_sketch.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "kernels/instruction_set.h"
#include "kernels/lanes.h"
#include "kernels/prefetch.h"
#include "kernels/projection.h"
#include "kernels/rotation.h"
#include "kernels/row_screen.h"
#include "kernels/screen_codes.h"

namespace sivf {
namespace {

// Four signs select one of the 16 entries of a table.
constexpr size_t kTableSigns = 4;
constexpr size_t kTableCount = kSketchSignCount / kTableSigns;
constexpr size_t kRowByteCount = kSketchSignCount / 8;
// The entries of 8 bytes of signs then add up within one byte.
constexpr int kMaxTableEntry = 15;
constexpr size_t kBytesPerPartialSum = 8;
// The sum of the entries for a product of zero.
constexpr float kZeroSum = kTableCount * kMaxTableEntry / 2.0F;

constexpr size_t kPrefetchBlocks = 2;

constexpr float kMaxResidualCode = 2047;
// A residual without a larger component counts as zero, like one that
// overflows.
constexpr float kMinMagnitude = 0x1p-100F;
// Keeps scores finite.
constexpr double kMaxMultiplier = 0x1p60;

using Bytes = uint8_t __attribute__((ext_vector_type(kSketchBlockRows)));
using Words = uint16_t __attribute__((ext_vector_type(kSketchBlockRows / 2)));
using Floats = float __attribute__((ext_vector_type(kSketchBlockRows / 2)));
using Table = uint8_t __attribute__((ext_vector_type(16)));

// The first 32 rows have the even lanes of `signs`, and the others the odd
// ones.
struct alignas(64) Block {
  std::array<std::array<uint8_t, kSketchBlockRows>, kRowByteCount> signs;
  // A score is half the squared residual, minus an estimate of the residuals'
  // product: the row's factor times the product of the query and the signs.
  std::array<float, kSketchBlockRows> half_norms;
  std::array<float, kSketchBlockRows> factors;
};

struct Query {
  std::array<Table, kTableCount> tables;
  float multiplier;  // Of a sum of entries.
};

struct ScalarVariant {
  static void AddEntries(const Table& table, const Bytes& indexes,
                         Bytes& sums) {
    for (size_t i = 0; i < kSketchBlockRows; ++i) sums[i] += table[indexes[i]];
  }
};

struct Avx2Variant {
  SIVF_TARGET_AVX2 static void AddEntries(const Table& table,
                                          const Bytes& indexes, Bytes& sums) {
    using Half = uint8_t __attribute__((ext_vector_type(32)));
    const __m256i entries =
        _mm256_broadcastsi128_si256(__builtin_bit_cast(__m128i, table));
    const Half low = indexes.lo;
    const Half high = indexes.hi;
    sums.lo += __builtin_bit_cast(
        Half, _mm256_shuffle_epi8(entries, __builtin_bit_cast(__m256i, low)));
    sums.hi += __builtin_bit_cast(
        Half, _mm256_shuffle_epi8(entries, __builtin_bit_cast(__m256i, high)));
  }
};

struct Avx512Variant {
  SIVF_TARGET_AVX512 static void AddEntries(const Table& table,
                                            const Bytes& indexes, Bytes& sums) {
    sums += __builtin_bit_cast(
        Bytes, _mm512_shuffle_epi8(
                   _mm512_broadcast_i32x4(__builtin_bit_cast(__m128i, table)),
                   __builtin_bit_cast(__m512i, indexes)));
  }
};

template <typename Variant>
[[gnu::always_inline]] inline void ScoreBlock(const Block& block,
                                              const Query& query,
                                              float* scores) {
  Words mixed_sums = 0;  // Of the even lanes, plus 256 times the odd ones.
  Words odd_sums = 0;
#pragma nounroll
  for (size_t first = 0; first < kRowByteCount; first += kBytesPerPartialSum) {
    Bytes sums = 0;
#pragma unroll
    for (size_t i = first; i < first + kBytesPerPartialSum; ++i) {
      const auto signs = __builtin_bit_cast(Bytes, block.signs[i]);
      Variant::AddEntries(query.tables[2 * i], signs & 15, sums);
      Variant::AddEntries(query.tables[(2 * i) + 1], signs >> 4, sums);
    }
    mixed_sums += __builtin_bit_cast(Words, sums);
    odd_sums += __builtin_bit_cast(Words, sums) >> 8;
  }
  const auto store_scores = [&](const Words& sums, size_t first) {
    Floats half_norms;
    Floats factors;
    std::memcpy(&half_norms, &block.half_norms[first], sizeof(Floats));
    std::memcpy(&factors, &block.factors[first], sizeof(Floats));
    const Floats values =
        half_norms - ((__builtin_convertvector(sums, Floats) - kZeroSum) *
                      query.multiplier * factors);
    std::memcpy(scores + first, &values, sizeof(Floats));
  };
  store_scores(mixed_sums - (odd_sums << 8), 0);
  store_scores(odd_sums, kSketchBlockRows / 2);
}

template <typename Variant>
[[gnu::always_inline]] inline void ScoreBlocks(std::span<const Block> blocks,
                                               std::span<const Query> queries,
                                               float* scores) {
  for (size_t block = 0; block < blocks.size(); ++block) {
    PrefetchBytes(&blocks[std::min(block + kPrefetchBlocks, blocks.size() - 1)],
                  sizeof(Block));
    for (size_t i = 0; i < queries.size(); ++i) {
      ScoreBlock<Variant>(
          blocks[block], queries[i],
          &scores[((i * blocks.size()) + block) * kSketchBlockRows]);
    }
  }
}

SIVF_TARGET_AVX2 [[gnu::flatten]] void ScoreBlocksAvx2(
    std::span<const Block> blocks, std::span<const Query> queries,
    float* scores) {
  ScoreBlocks<Avx2Variant>(blocks, queries, scores);
}

SIVF_TARGET_AVX512 [[gnu::flatten]] void ScoreBlocksAvx512(
    std::span<const Block> blocks, std::span<const Query> queries,
    float* scores) {
  ScoreBlocks<Avx512Variant>(blocks, queries, scores);
}

// Returns the value of one unit of the entries.
float FillTables(std::span<const float> values, Query& query) {
  float range = 1;
  for (size_t i = 0; i < values.size(); i += kTableSigns) {
    range =
        std::max(range, std::abs(values[i]) + std::abs(values[i + 1]) +
                            std::abs(values[i + 2]) + std::abs(values[i + 3]));
  }
  const float step = 2 * range / kMaxTableEntry;
  RunVectorized([&, inverse_step = 1 / step] {
    for (size_t table = 0; table < kTableCount; ++table) {
      Float32x16 sums = {};
#pragma unroll
      for (size_t i = 0; i < kTableSigns; ++i) {
        sums += __builtin_convertvector(
                    (((kLaneIndexes >> static_cast<int>(i)) & 1) * 2) - 1,
                    Float32x16) *
                values[(table * kTableSigns) + i];
      }
      query.tables[table] = __builtin_convertvector(
          __builtin_convertvector(((sums + range) * inverse_step) + 0.5F,
                                  Int32x16),
          Table);
    }
  });
  return step;
}

std::span<Block> ViewBlocks(const ResidentBuffer& buffer, size_t count) {
  return {reinterpret_cast<Block*>(buffer.GetBytes().data()), count};
}

}  // namespace

SignSketch::SignSketch(Metric metric, MatrixView rows)
    : metric_(metric),
      center_(ChooseCenter(metric, rows)),
      block_count_(((rows.GetRowCount() - 1) / kSketchBlockRows) + 1),
      blocks_(block_count_ * sizeof(Block)) {
  // The rotation gives all signs the same share of the variance.
  const Projection projection(metric, rows, kSketchSignCount);
  std::vector<float> basis(projection.GetBasis().values.begin(),
                           projection.GetBasis().values.end());
  for (size_t i = 0; i < basis.size(); i += kSketchSignCount) {
    RotateVector({&basis[i], kSketchSignCount});
  }
  float magnitude = kMinMagnitude;
  for (const float value : basis) {
    magnitude = std::max(magnitude, std::abs(value));
  }
  axis_scale_ = double{magnitude} / INT8_MAX;
  for (const float value : TransposeMatrix({basis, kSketchSignCount})) {
    axes_.push_back(static_cast<int8_t>(std::lround(value / axis_scale_)));
  }

  const std::span<Block> blocks = ViewBlocks(blocks_, block_count_);
  Block empty_block = {};
  empty_block.half_norms.fill(std::numeric_limits<float>::infinity());
  std::ranges::fill(blocks, empty_block);
  std::vector<double> norms(rows.GetRowCount());
  std::vector<double> factors(rows.GetRowCount());
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    const Projected projected = ProjectVector(rows.GetRow(row));
    const size_t lane =
        (2 * row % kSketchBlockRows) + (2 * row / kSketchBlockRows % 2);
    double sum = 0;
    for (size_t i = 0; i < kSketchSignCount; ++i) {
      sum += std::abs(projected.values[i]);
      blocks[row / kSketchBlockRows].signs[i / 8][lane] |=
          (projected.values[i] > 0 ? 1 : 0) << (i % 8);
    }
    norms[row] = projected.residual_norm;
    factors[row] = projected.scale *
                   ComputeProduct(projected.values, projected.values) /
                   std::max(sum, 1.0);
  }
  unit_length_ = std::max<double>(std::ranges::max(norms), kMinMagnitude);
  for (size_t row = 0; row < rows.GetRowCount(); ++row) {
    Block& block = blocks[row / kSketchBlockRows];
    const double norm = norms[row] / unit_length_;
    block.half_norms[row % kSketchBlockRows] =
        static_cast<float>(norm * norm / 2);
    block.factors[row % kSketchBlockRows] =
        static_cast<float>(factors[row] / unit_length_);
  }
}

SignSketch::Projected SignSketch::ProjectVector(
    std::span<const float> vector) const {
  const size_t dimension = vector.size();
  std::vector<float> residual(dimension);
  ComputeResidual(metric_, vector, center_, residual.data());
  std::vector<int16_t> codes(dimension);
  Projected projected = {};
  const float magnitude =
      RunVectorized([&, values = residual.data(), axes = axes_.data(),
                     query_codes = codes.data()] {
        // The bits of magnitudes have their order, and vectorize.
        int32_t bits = 0;
        for (size_t i = 0; i < dimension; ++i) {
          bits = std::max(bits, std::bit_cast<int32_t>(values[i]) & INT32_MAX);
        }
        const auto largest = std::bit_cast<float>(bits);
        if (largest < kMinMagnitude || std::isinf(largest)) return 0.0F;
        const float factor = kMaxResidualCode / largest;
        for (size_t i = 0; i < dimension; ++i) {
          query_codes[i] = static_cast<int16_t>(values[i] * factor);
        }
        for (size_t axis = 0; axis < kSketchSignCount; ++axis) {
          projected.values[axis] = static_cast<float>(
              MultiplyCodes(&axes[axis * dimension], query_codes, dimension));
        }
        return largest;
      });
  projected.scale = axis_scale_ * magnitude / kMaxResidualCode;
  projected.residual_norm = magnitude == 0 ? 0 : ComputeNorm(residual);
  return projected;
}

void SignSketch::ScoreRows(MatrixView queries, float* scores) const {
  std::vector<Query> prepared(queries.GetRowCount());
  for (size_t i = 0; i < prepared.size(); ++i) {
    const Projected projected = ProjectVector(queries.GetRow(i));
    const float step = FillTables(projected.values, prepared[i]);
    prepared[i].multiplier = static_cast<float>(
        std::min(step * projected.scale / unit_length_, kMaxMultiplier));
  }
  const std::span<const Block> blocks = ViewBlocks(blocks_, block_count_);
  switch (GetInstructionSet()) {
    case InstructionSet::kAvx512:
      ScoreBlocksAvx512(blocks, prepared, scores);
      break;
    case InstructionSet::kAvx2:
      ScoreBlocksAvx2(blocks, prepared, scores);
      break;
    case InstructionSet::kScalar:
      ScoreBlocks<ScalarVariant>(blocks, prepared, scores);
  }
}

}  // namespace sivf
