#include "kernels/top_k.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <utility>

#include "kernels/test_support.h"

namespace sivf {
namespace {

// The keys have few values, so that most of the order depends on the IDs.
RC_GTEST_PROP(TopKTest, MergeOfAnyPartitionEqualsTheGlobalSelection,
              (const std::vector<std::vector<uint8_t>>& partition_keys)) {
  const size_t k = *rc::gen::inRange<size_t>(1, 40);
  std::vector<Candidate> expected;
  TopK merged(k);
  for (const std::vector<uint8_t>& keys : partition_keys) {
    TopK partition(k);
    for (const uint8_t key : keys) {
      // An odd multiplier permutes the IDs.
      const RowId id = expected.size() * 0x9e3779b97f4a7c15;
      expected.push_back({.key = static_cast<double>(key % 8), .id = id});
      if (expected.back().key <= merged.GetThreshold()) {
        partition.Offer(expected.back());
      }
    }
    for (const Candidate& kept : std::move(partition).TakeSorted()) {
      merged.Offer(kept);
    }
  }
  std::ranges::sort(expected, {}, [](const Candidate& candidate) {
    return std::pair(candidate.key, candidate.id);
  });
  expected.resize(std::min(k, expected.size()));
  RC_ASSERT(std::move(merged).TakeSorted() == expected);
}

TEST(TopKTest, SortsManyKeysThatAreEqualInFloat32) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  std::vector<Candidate> expected;
  // The IDs order -0 and 0, which are equal.
  for (const double key : {-kInfinity, -1e300, -1e200, -2.0, -1e-60, 0.0, -0.0,
                           1e-60, 1.0, 1 + 1e-12, 1.5, 1e200, kInfinity}) {
    for (int i = 0; i < 30; ++i) {
      expected.push_back({.key = key, .id = expected.size()});
    }
  }
  std::vector<Candidate> candidates = expected;
  std::ranges::shuffle(candidates, std::mt19937(1));
  SortByKey(candidates);
  EXPECT_EQ(candidates, expected);
}

TEST(TopKTest, SortsDistinctKeysOfEveryCount) {
  std::vector<Candidate> expected;
  for (RowId id = 0; id < 140; ++id) {
    expected.push_back({.key = id - 70.0, .id = id});
    RunOnEachInstructionSet([&] {
      std::vector<Candidate> candidates = expected;
      std::ranges::shuffle(candidates, std::mt19937(id));
      SortByKey(candidates);
      EXPECT_EQ(candidates, expected);
    });
  }
}

}  // namespace
}  // namespace sivf
