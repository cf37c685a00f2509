#include "routing/probe_range.h"

#include <gmock/gmock.h>

#include <numeric>

namespace sivf {
namespace {

TEST(SelectListRangesTest, ReturnsTheRanksOfEachQuery) {
  std::vector<float> centroids(10);
  std::iota(centroids.begin(), centroids.end(), 0.0F);
  const auto model = RoutingModel::Create(Metric::kL2, {centroids, 1}).value();
  struct Case {
    float query;
    ProbeRange range;
    std::vector<ListId> expected;
  };
  const std::vector<Case> cases = {
      {0, {0, 1}, {0}},
      {9, {0, 4}, {9, 8, 7, 6}},
      {4.1F, {2, 5}, {3, 6, 2}},
      {4.5F, {1, 2}, {5}},
      {9, {8, 99}, {1, 0}},
      {0, {10, 20}, {}},
      {9,
       ProbeRange::FromRanks(std::vector<uint32_t>{0, 2, 9, 11}),
       {9, 7, 0}}};
  std::vector<float> queries;
  std::vector<ProbeRange> ranges;
  for (const Case& test_case : cases) {
    queries.push_back(test_case.query);
    ranges.push_back(test_case.range);
  }
  const auto actual = SelectListRanges(*model, {queries, 1}, ranges);
  for (size_t i = 0; i < cases.size(); ++i) {
    EXPECT_THAT(actual[i],
                testing::UnorderedElementsAreArray(cases[i].expected))
        << "i=" << i;
  }
}

TEST(ProbeRangeTest, SkipsExactlyTheOmittedRanks) {
  const std::vector<uint32_t> ranks = {3, 4, 10, 11, 19, 40};
  const ProbeRange range = ProbeRange::FromRanks(ranks);
  std::vector<uint32_t> actual;
  for (uint32_t rank = range.begin; rank < range.end; ++rank) {
    if (!range.IsSkipped(rank)) actual.push_back(rank);
  }
  EXPECT_EQ(actual, ranks);
  EXPECT_EQ(range.GetSize(), ranks.size());
  EXPECT_EQ(ProbeRange::FromRanks(std::span(ranks).first(2)),
            (ProbeRange{3, 5}));
}

}  // namespace
}  // namespace sivf
