#include "kernels/top_k.h"

#include <array>
#include <cstdint>
#include <cstring>

#include "kernels/instruction_set.h"

namespace sivf {
namespace {

// Between these sizes, counting the lower keys of every candidate is faster
// than a comparison sort, whose branches are mispredicted.
constexpr size_t kMinRankedCount = 8;
constexpr size_t kMaxRankedCount = 320;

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

}  // namespace

void SortByKey(std::span<Candidate> candidates) {
  if (candidates.size() < kMinRankedCount ||
      candidates.size() > kMaxRankedCount || !SortByRank(candidates)) {
    // Unlike a function pointer, a lambda is inlined into the algorithm.
    std::ranges::sort(candidates,
                      [](const Candidate& left, const Candidate& right) {
                        return HasLowerKey(left, right);
                      });
  }
}

}  // namespace sivf
