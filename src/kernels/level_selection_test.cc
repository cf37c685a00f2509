#include "kernels/level_selection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "kernels/screen_tile.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

TEST(LevelSelectionTest, CollectsExactlyTheRowsUpToTheLimit) {
  std::mt19937 random(1);
  LevelSelection selection;
  for (const size_t tile_count : {1, 8, 9, 100}) {
    std::vector<uint8_t> levels(tile_count * kScreenTileRows);
    for (uint8_t& level : levels) level = random();
    for (const size_t row_count : {1, 5, 40}) {
      RunOnEachInstructionSet([&] {
        selection.SetLevels(levels);
        const uint8_t limit = selection.FindLimit(row_count);
        std::vector<uint32_t> expected;
        for (uint32_t row = 0; row < levels.size(); ++row) {
          if (levels[row] <= limit) expected.push_back(row);
        }
        EXPECT_GE(expected.size(), row_count);
        EXPECT_LE(expected.size(), 2 * row_count + tile_count);
        EXPECT_THAT(selection.CollectRows(limit, expected.size()).value(),
                    testing::ElementsAreArray(expected));
        EXPECT_FALSE(selection.CollectRows(limit, expected.size() - 1));
        EXPECT_FALSE(selection.CollectRows(kMaxFilterLevel, levels.size()));
      });
    }
  }
}

}  // namespace
}  // namespace sivf
