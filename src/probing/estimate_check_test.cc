#include "probing/estimate_check.h"

#include <gtest/gtest.h>

#include <array>
#include <string>
#include <vector>

namespace sivf {
namespace {

TEST(EstimateCheckTest, NeedsMoreListsIfTheLastOnesHoldManyHits) {
  using Shares = std::array<double, 4>;
  constexpr Shares kSteep = {0.75, 0.17, 0.05, 0.03};
  constexpr Shares kFlat = {0.55, 0.2, 0.15, 0.1};
  struct Case {
    std::string name;
    Shares shares;
    std::array<size_t, 4> hit_counts;
    bool expected;
    bool may_lack_rows = true;
    double permitted_miss = 0.05;
  };
  const std::vector<Case> cases = {
      {"as estimated", kSteep, {75, 17, 5, 3}, false},
      {"within the noise", kSteep, {70, 17, 8, 5}, false},
      {"far more than estimated", kSteep, {70, 10, 10, 10}, true},
      {"all rows are present", kSteep, {50, 30, 10, 10}, false, false},
      {"even so, too many", kSteep, {30, 20, 25, 25}, true, false},
      {"the first list is empty", kSteep, {0, 90, 5, 5}, true},
      {"a flat estimate is exceeded", kFlat, {50, 22, 16, 12}, true},
      {"a lower target allows that", kFlat, {50, 22, 16, 12}, false, true, 0.2},
      {"the last lists add little", kSteep, {0, 96, 3, 1}, false}};
  for (const Case& test_case : cases) {
    std::vector<CheckedList> lists(test_case.shares.size());
    for (size_t i = 0; i < lists.size(); ++i) {
      lists[i] = {1000, test_case.shares[i], test_case.hit_counts[i]};
    }
    EXPECT_EQ(NeedsMoreLists(lists, {100, test_case.permitted_miss,
                                     test_case.may_lack_rows}),
              test_case.expected)
        << test_case.name;
  }
}

TEST(EstimateCheckTest, LargeListWithoutMatchesDoesNotHideLateHits) {
  std::vector<CheckedList> lists = {
      {100, 0.75, 40}, {100, 0.17, 20}, {100, 0.05, 40}, {10'000, 0.03, 0}};
  const CheckContext context{
      .hit_count = 100, .permitted_miss = 0.05, .may_lack_rows = true};
  EXPECT_TRUE(NeedsMoreLists(lists, context));
  lists[0].hit_count = 74;
  lists[2].hit_count = 6;
  EXPECT_FALSE(NeedsMoreLists(lists, context));
}

}  // namespace
}  // namespace sivf
