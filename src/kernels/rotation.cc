#include "kernels/rotation.h"

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <random>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

constexpr size_t kLaneCount = 16;
// Rounds transform the first and the last 2^n components in turn. Every
// component takes part at least twice, which makes sparse inputs Gaussian.
constexpr size_t kRoundCount = 4;

using Lanes [[gnu::vector_size(64), gnu::aligned(4), gnu::may_alias]] = float;

struct alignas(64) SignTable {
  SignTable() {
    std::mt19937 random;  // The standard fixes its default sequence.
    for (auto& round : signs) {
      for (float& sign : round) sign = random() % 2 == 0 ? 1.0F : -1.0F;
    }
  }

  std::array<std::array<float, kMaxRotatedDimension>, kRoundCount> signs{};
};

// Applies the four Hadamard stages whose pairs lie within `lanes`.
[[gnu::always_inline]] inline void TransformLanes(Lanes& lanes) {
  // A product with +-1 is exact, so fusing it changes no bit.
#pragma clang fp contract(on)
  Lanes x = lanes;
  x = x * Lanes{1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1, 1, -1} +
      __builtin_shufflevector(x, x, 1, 0, 3, 2, 5, 4, 7, 6, 9, 8, 11, 10, 13,
                              12, 15, 14);
  x = x * Lanes{1, 1, -1, -1, 1, 1, -1, -1, 1, 1, -1, -1, 1, 1, -1, -1} +
      __builtin_shufflevector(x, x, 2, 3, 0, 1, 6, 7, 4, 5, 10, 11, 8, 9, 14,
                              15, 12, 13);
  x = x * Lanes{1, 1, 1, 1, -1, -1, -1, -1, 1, 1, 1, 1, -1, -1, -1, -1} +
      __builtin_shufflevector(x, x, 4, 5, 6, 7, 0, 1, 2, 3, 12, 13, 14, 15, 8,
                              9, 10, 11);
  lanes = x * Lanes{1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1, -1} +
          __builtin_shufflevector(x, x, 8, 9, 10, 11, 12, 13, 14, 15, 0, 1, 2,
                                  3, 4, 5, 6, 7);
}

// Replaces each pair of groups at `distance` by its sum and difference.
[[gnu::always_inline]] inline void ApplyButterflies(Lanes* groups,
                                                    size_t distance) {
#pragma unroll 4
  for (size_t i = 0; i < distance; ++i) {
    const Lanes left = groups[i];
    const Lanes right = groups[i + distance];
    groups[i] = left + right;
    groups[i + distance] = left - right;
  }
}

// Applies the stages from `distance` to `kRadix` / 2 times that, in registers.
template <size_t kRadix>
[[gnu::always_inline]] inline void ApplyStages(Lanes* groups,
                                               size_t group_count,
                                               size_t distance) {
  for (size_t begin = 0; begin < group_count; begin += kRadix * distance) {
    for (size_t first = begin; first < begin + distance; ++first) {
      Lanes values[kRadix];
#pragma unroll
      for (size_t i = 0; i < kRadix; ++i)
        values[i] = groups[first + i * distance];
#pragma unroll
      for (size_t step = 1; step < kRadix; step *= 2) {
#pragma unroll
        for (size_t i = 0; i < kRadix; i += 2 * step) {
          ApplyButterflies(values + i, step);
        }
      }
#pragma unroll
      for (size_t i = 0; i < kRadix; ++i)
        groups[first + i * distance] = values[i];
    }
  }
}

// Multiplies by `signs`, then applies the orthonormal Hadamard transform.
// `group_count` is a power of two.
[[gnu::always_inline]] inline void TransformHadamard(Lanes* groups,
                                                     size_t group_count,
                                                     const Lanes* signs) {
  const float scale =
      1 / std::sqrt(static_cast<float>(group_count * kLaneCount));
  // Four groups, the minimum, take their first stages in registers.
#pragma unroll 2
  for (size_t i = 0; i < group_count; i += 4) {
#pragma unroll
    for (size_t j = 0; j < 4; ++j) {
      groups[i + j] *= signs[i + j] * scale;
      TransformLanes(groups[i + j]);
    }
    ApplyButterflies(groups + i, 1);
    ApplyButterflies(groups + i + 2, 1);
    ApplyButterflies(groups + i, 2);
  }
  size_t distance = 4;
  for (; 8 * distance <= group_count; distance *= 8) {
    ApplyStages<8>(groups, group_count, distance);
  }
  if (4 * distance == group_count)
    ApplyStages<4>(groups, group_count, distance);
  if (2 * distance == group_count) ApplyButterflies(groups, distance);
}

[[gnu::always_inline]] inline void ApplyRounds(Lanes* __restrict groups,
                                               size_t group_count,
                                               const SignTable& table) {
  const size_t window = std::bit_floor(group_count);
  for (size_t round = 0; round < kRoundCount; ++round) {
    const size_t begin = round % 2 == 0 ? 0 : group_count - window;
    TransformHadamard(
        groups + begin, window,
        reinterpret_cast<const Lanes*>(table.signs[round].data()));
    if (window == group_count || round % 2 == 0) continue;
    // The two windows may barely overlap, so mix the halves as well.
    constexpr float kScale = std::numbers::sqrt2_v<float> / 2;
    for (size_t i = 0; i < group_count / 2; ++i) {
      const Lanes left = groups[i];
      const Lanes right = groups[i + group_count / 2];
      groups[i] = (left + right) * kScale;
      groups[i + group_count / 2] = (left - right) * kScale;
    }
  }
}

}  // namespace

void RotateVector(std::span<float> vector) {
  static const SignTable table;
  auto* const groups = reinterpret_cast<Lanes*>(vector.data());
  const size_t group_count = vector.size() / kLaneCount;
  RunVectorized([=] {
    // With a constant size, the whole vector stays in registers.
    constexpr size_t kCommonGroupCount = 128 / kLaneCount;
    if (group_count == kCommonGroupCount) {
      ApplyRounds(groups, kCommonGroupCount, table);
    } else {
      ApplyRounds(groups, group_count, table);
    }
  });
}

}  // namespace sivf
