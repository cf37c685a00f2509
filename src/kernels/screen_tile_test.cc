#include "kernels/screen_tile.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <vector>

namespace sivf {
namespace {

// A tile and queries with random contents. Half of all codes are extreme, so
// sums that can saturate do.
class RandomTile {
 public:
  RandomTile(size_t group_count, size_t block_count, size_t query_count,
             int max_query_code)
      : groups_(group_count * block_count),
        factors_(block_count),
        query_codes_(query_count * group_count * kScreenGroupComponents) {
    for (ScreenCodeGroup& group : groups_) {
      for (auto& row : group.rows) {
        for (uint8_t& code : row) code = kScreenRowCodeOffset + DrawCode(127);
      }
    }
    for (ScreenBlockFactors& factors : factors_) {
      for (auto* values : {&factors.scales, &factors.biases, &factors.radii}) {
        for (float& value : *values) value = normal_(random_);
      }
    }
    for (int8_t& code : query_codes_) code = DrawCode(max_query_code);
    const size_t code_count = group_count * kScreenGroupComponents;
    for (size_t i = 0; i < query_count; ++i) {
      const int8_t* codes = &query_codes_[i * code_count];
      queries_.push_back(
          {.codes = codes,
           .initial_sum = -kScreenRowCodeOffset *
                          std::accumulate(codes, codes + code_count, 0),
           .multiplier = normal_(random_),
           .slope = normal_(random_),
           .limit = i % 3 == 1 ? -1e30F : normal_(random_)});
    }
  }

  // Returns the query index, row mask and scores of each output element.
  auto Screen(const ScreenKernel& kernel) const {
    std::vector<ScreenSurvivors> survivors(queries_.size());
    survivors.resize(kernel.screen_tile(
        {groups_.data(), factors_.data(), groups_.size() / factors_.size(),
         factors_.size(), groups_.data()},
        queries_, survivors.data()));
    std::vector<std::tuple<size_t, uint64_t, std::vector<float>>> output;
    for (const auto& [scores, row_mask, query_index] : survivors) {
      output.emplace_back(
          query_index, row_mask,
          std::vector(scores.data(),
                      scores.data() + factors_.size() * kScreenBlockRows));
    }
    return output;
  }

 private:
  int8_t DrawCode(int max_code) {
    std::uniform_int_distribution codes(-2 * max_code, 2 * max_code);
    return static_cast<int8_t>(std::clamp(codes(random_), -max_code, max_code));
  }

  std::mt19937 random_{1};
  std::normal_distribution<float> normal_;
  std::vector<ScreenCodeGroup> groups_;
  std::vector<ScreenBlockFactors> factors_;
  std::vector<int8_t> query_codes_;
  std::vector<ScreenQuery> queries_;
};

TEST(ScreenTileTest, EveryKernelMatchesScalarAtBlockBoundaries) {
  const ScreenKernel reference = GetScreenKernel(InstructionSet::kScalar);
  for (const InstructionSet set : GetSupportedInstructionSets()) {
    const ScreenKernel kernel = GetScreenKernel(set);
    for (const size_t group_count : {1, 2, 31, 32, 33, 1024}) {
      for (size_t blocks = 1; blocks <= kScreenTileBlocks; ++blocks) {
        for (const size_t query_count : {1, 2, 3, 4, 5, 7, 8, 9}) {
          const RandomTile tile(group_count, blocks, query_count,
                                kernel.max_query_code);
          ASSERT_EQ(tile.Screen(kernel), tile.Screen(reference))
              << GetInstructionSetName(set) << " group_count=" << group_count
              << " blocks=" << blocks << " query_count=" << query_count;
        }
      }
    }
  }
}

}  // namespace
}  // namespace sivf
