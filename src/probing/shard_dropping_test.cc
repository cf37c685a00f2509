#include "probing/shard_dropping.h"

#include <gmock/gmock.h>

#include <vector>

namespace sivf {
namespace {

using testing::ElementsAre;

// List i is in the shard `shard_indexes[i]`.
std::vector<ShardedList> MakeLists(const std::vector<uint32_t>& shard_indexes,
                                   double row_count) {
  const std::vector<double> shares = {0.5,  0.2,  0.1,  0.05,
                                      0.03, 0.02, 0.02, 0.02};
  std::vector<ShardedList> lists;
  lists.reserve(shares.size());
  for (const uint32_t shard_index : shard_indexes) {
    lists.push_back({shard_index, shares.at(lists.size()), row_count});
  }
  return lists;
}

TEST(ShardDroppingTest, ReplacesTheHitsOfAShardWithListsOfAskedShards) {
  EXPECT_THAT(DropSparseShards(MakeLists({0, 1, 0, 1, 2, 3, 0, 1}, 1000), 5),
              ElementsAre(0, 1, 2, 3, 6, 7));
}

TEST(ShardDroppingTest, KeepsAShardWhoseHitsCannotBeReplaced) {
  EXPECT_THAT(DropSparseShards(MakeLists({0, 1, 0, 1, 2, 3, 3, 1}, 1000), 5),
              ElementsAre(0, 1, 2, 3, 4));
}

TEST(ShardDroppingTest, KeepsAShardThatCostsLessThanTheReplacingRows) {
  EXPECT_THAT(DropSparseShards(MakeLists({0, 1, 0, 1, 2, 3, 0, 1}, 1e6), 5),
              ElementsAre(0, 1, 2, 3, 4));
}

TEST(ShardDroppingTest, KeepsTheFirstListHoweverFewHitsItHas) {
  std::vector<ShardedList> lists = MakeLists({9, 0, 0, 0, 0, 0}, 1000);
  lists.front().hit_share = 0.001;
  EXPECT_THAT(DropSparseShards(lists, 5), ElementsAre(0, 1, 2, 3, 4));
}

}  // namespace
}  // namespace sivf
