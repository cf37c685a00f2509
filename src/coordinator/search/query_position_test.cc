#include "coordinator/search/query_position.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <string>
#include <vector>

#include "coordinator/search/threshold_predictor.h"

namespace sivf {
namespace {

constexpr ListId kListCount = 100'000;

// Ranks `count` lists from `first_list_id` on, all at `distance`.
ListRanking MakeRanking(ListId first_list_id, size_t count, double distance) {
  ListRanking ranking{.centroid_spacing = 1,
                      .mean_distance = 2 * distance,
                      .distance_deviation = std::abs(distance) / 2};
  for (ListId rank = 0; rank < count; ++rank) {
    ranking.list_ids.push_back(first_list_id + rank);
    ranking.distances.push_back(distance);
  }
  return ranking;
}

// No list recurs, so the predictor's offsets cannot learn these keys.
TEST(QueryPositionTest, PredictsKeysThatDependOnTheNearestListsRadiusAndSize) {
  std::mt19937 random(1);
  std::lognormal_distribution<float> scale(0, 0.3);
  std::vector<ListSummary> summaries(kListCount);
  for (ListSummary& summary : summaries) {
    summary = {.row_count = 100 * scale(random), .radius = scale(random)};
  }
  const std::string encoded_summaries = EncodeListSummaries(summaries);
  const ListStatistics statistics{.list_count = kListCount,
                                  .row_count = uint64_t{100} * kListCount,
                                  .encoded_summaries = encoded_summaries};
  ThresholdPredictor predictor;
  for (ListId query = 0; query < 1500; ++query) {
    const ListId list_id = query * QueryPosition::kListCount;
    const double distance = scale(random);
    const QueryPosition position = LocateQuery(
        MakeRanking(list_id, QueryPosition::kListCount, distance), statistics);
    const ListSummary summary = statistics.GetSummary(list_id);
    const double key = distance * summary.radius / std::sqrt(summary.row_count);
    if (query > 1024) {
      ASSERT_NEAR(predictor.PredictMaxKey(position) / key, 1.01, 0.01);
    }
    predictor.RecordResult(position, 0.94 * key, key);
  }
}

TEST(QueryPositionTest, DoesNotDependOnTheNormOfADotQuery) {
  const ListStatistics statistics{Metric::kDot, kListCount, kListCount};
  const auto locate_query = [&](double norm) {
    ListRanking ranking = MakeRanking(0, 40, -3 * norm);
    ranking.query_norm = norm;
    return LocateQuery(ranking, statistics);
  };
  const QueryPosition position = locate_query(8);
  EXPECT_EQ(position.features, locate_query(1).features);
  EXPECT_EQ(position.NormalizeKey(-16), -2);
  EXPECT_EQ(position.DenormalizeKey(-2), -16);
}

TEST(QueryPositionTest, IsFiniteForOneListWithoutSummaries) {
  ListRanking ranking = MakeRanking(/*first_list_id=*/7, /*count=*/1, 1);
  ranking.centroid_spacing = 0;
  const QueryPosition position =
      LocateQuery(ranking, {Metric::kL2, kListCount, kListCount});
  for (const double feature : position.features) {
    EXPECT_TRUE(std::isfinite(feature));
  }
  EXPECT_THAT(position.nearest_list_ids, testing::Each(7));
}

}  // namespace
}  // namespace sivf
