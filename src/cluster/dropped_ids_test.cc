#include "cluster/dropped_ids.h"

#include <gtest/gtest.h>

#include <limits>
#include <random>
#include <set>

namespace sivf {
namespace {

TEST(DroppedIdsTest, UnionContainsExactlyTheAddedIds) {
  constexpr CollectionId kIdCount = 40;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    // The IDs wrap around, so that both ends of the type occur.
    const CollectionId first_id = std::numeric_limits<CollectionId>::max() - 20;
    std::mt19937_64 random(seed);
    std::set<CollectionId> expected;
    DroppedIds first;
    DroppedIds second;
    for (uint64_t i = 0; i < seed; ++i) {
      const CollectionId id = first_id + (random() % kIdCount);
      expected.insert(id);
      (i % 2 == 0 ? first : second).Add(id);
    }
    first.Merge(DroppedIds(second.ToProto()));
    EXPECT_TRUE(first.ContainsAll(second));
    for (CollectionId id = first_id; id != first_id + kIdCount; ++id) {
      EXPECT_EQ(first.Contains(id), expected.contains(id)) << "seed=" << seed;
    }
  }
}

TEST(DroppedIdsTest, ForgetsTheOldestRangesBeyondItsLimit) {
  DroppedIds ids;
  DroppedIds older;
  for (CollectionId i = 1; i <= DroppedIds::kMaxRangeCount + 2; ++i) {
    ids.Add(2 * i);
    ids.AdvanceGeneration();
    if (i == 1) older = ids;
  }
  EXPECT_EQ(ids.ToProto().ranges_size(), DroppedIds::kMaxRangeCount);
  EXPECT_FALSE(ids.Contains(4));
  EXPECT_TRUE(ids.Contains(6));
  EXPECT_TRUE(older.HasMissedDrops(ids));
  older.Merge(ids);
  EXPECT_FALSE(older.HasMissedDrops(ids));
  EXPECT_TRUE(ids.ContainsAll(older));
}

}  // namespace
}  // namespace sivf
