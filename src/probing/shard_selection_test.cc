#include "probing/shard_selection.h"

#include <gmock/gmock.h>

#include <vector>

namespace sivf {
namespace {

using testing::ElementsAre;

TEST(ShardSelectionTest, AsksAShardOnlyIfItsListsTogetherRepayTheRequest) {
  const std::vector<ShardedList> lists = {{0, 0.5, 1000},
                                          {1, 0.009, 1000},
                                          {2, 0.006, 1000},
                                          {2, 0.006, 1000},
                                          {0, 0.001, 1000}};
  EXPECT_THAT(SelectShardedLists(lists, 0.01), ElementsAre(0, 2, 3, 4));
  EXPECT_THAT(SelectShardedLists(lists, 0.02), ElementsAre(0, 4));
  EXPECT_THAT(SelectShardedLists(lists, 0.005), ElementsAre(0, 1, 2, 3, 4));
}

TEST(ShardSelectionTest, SkipsAListThatDoesNotRepayItsRows) {
  const std::vector<ShardedList> lists = {
      {0, 0.5, 1000}, {0, 0.001, 100'000}, {1, 0.011, 1000}, {1, 0.001, 1e6}};
  EXPECT_THAT(SelectShardedLists(lists, 0.01), ElementsAre(0, 2));
}

}  // namespace
}  // namespace sivf
