#include "kernels/top_k.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>
#include <numeric>
#include <vector>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// Between these sizes, counting the lower keys of every candidate is faster
// than a comparison sort, whose branches are mispredicted. Above them, a radix
// sort is.
constexpr size_t kMinRankedCount = 8;
constexpr size_t kMaxRankedCount = 128;

// Returns false, and changes nothing, if two keys are equal.
bool SortByRank(std::span<Candidate> candidates) {
  constexpr size_t kLaneCount = 8;
  using Keys [[gnu::vector_size(64)]] = double;
  using Ranks [[gnu::vector_size(64)]] = int64_t;
  const size_t count = candidates.size();
  std::array<double, kMaxRankedCount + kLaneCount> keys;
  std::array<int64_t, kMaxRankedCount> ranks;
  for (size_t i = 0; i < count; ++i) keys[i] = candidates[i].key;
  std::fill_n(&keys[count], kLaneCount,
              -std::numeric_limits<double>::infinity());
  const size_t rank_sum = RunVectorized([&] {
    Ranks sums = {};
    for (size_t first = 0; first < count; first += kLaneCount) {
      Keys lanes;
      std::memcpy(&lanes, &keys[first], sizeof(lanes));
      Ranks lane_ranks = {};
#pragma unroll 4
      for (size_t i = 0; i < count; ++i) lane_ranks -= keys[i] < lanes;
      std::memcpy(&ranks[first], &lane_ranks, sizeof(lane_ranks));
      sums += lane_ranks;
    }
    return __builtin_reduce_add(sums);
  });
  if (rank_sum != count * (count - 1) / 2) return false;
  // Not an array of Candidate, which would be initialized.
  alignas(Candidate) char sorted[kMaxRankedCount][sizeof(Candidate)];
  for (size_t i = 0; i < count; ++i) {
    std::memcpy(sorted[ranks[i]], &candidates[i], sizeof(Candidate));
  }
  std::memcpy(candidates.data(), sorted, candidates.size_bytes());
  return true;
}

void SortByComparison(std::span<Candidate> candidates) {
  // Unlike a function pointer, a lambda is inlined into the algorithm.
  std::ranges::sort(candidates,
                    [](const Candidate& left, const Candidate& right) {
                      return HasLowerKey(left, right);
                    });
}

// Rounds `key` to float32, and returns bits in the order of the values.
uint32_t GetOrderedBits(double key) {
  constexpr double kMaxKey = std::numeric_limits<float>::max();
  // The sum turns -0 into 0.
  const auto bits = std::bit_cast<int32_t>(
      static_cast<float>(std::clamp(key, -kMaxKey, kMaxKey)) + 0.0F);
  return bits ^ ((bits >> 31) | std::numeric_limits<int32_t>::min());
}

// Sorts by GetOrderedBits, and then each run of equal bits by comparison.
void SortByRadix(std::span<Candidate> candidates) {
  struct Entry {
    uint32_t bits;
    uint32_t index;
  };
  constexpr size_t kDigitBitCount = 8;
  constexpr uint32_t kDigitMask = (1 << kDigitBitCount) - 1;
  const size_t count = candidates.size();
  std::vector<Entry> entries(count);
  std::array<std::array<uint32_t, kDigitMask + 1>, sizeof(uint32_t)> offsets{};
  for (uint32_t i = 0; i < count; ++i) {
    entries[i] = {GetOrderedBits(candidates[i].key), i};
    for (size_t digit = 0; digit < offsets.size(); ++digit) {
      ++offsets[digit]
               [(entries[i].bits >> (digit * kDigitBitCount)) & kDigitMask];
    }
  }
  std::vector<Entry> sorted(count);
  for (size_t digit = 0; digit < offsets.size(); ++digit) {
    auto& next = offsets[digit];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), uint32_t{0});
    for (const Entry& entry : entries) {
      sorted[next[(entry.bits >> (digit * kDigitBitCount)) & kDigitMask]++] =
          entry;
    }
    entries.swap(sorted);
  }
  const std::vector<Candidate> unsorted(candidates.begin(), candidates.end());
  for (size_t i = 0, run_begin = 0; i < count; ++i) {
    candidates[i] = unsorted[entries[i].index];
    if (i + 1 < count && entries[i + 1].bits == entries[i].bits) continue;
    if (i > run_begin) {
      SortByComparison(candidates.subspan(run_begin, i + 1 - run_begin));
    }
    run_begin = i + 1;
  }
}

}  // namespace

void SortByKey(std::span<Candidate> candidates) {
  if (candidates.size() > kMaxRankedCount) return SortByRadix(candidates);
  if (candidates.size() < kMinRankedCount || !SortByRank(candidates)) {
    SortByComparison(candidates);
  }
}

}  // namespace sivf
