#include "coordinator/recall/query_reservoir.h"

#include <gtest/gtest.h>

#include <random>

namespace sivf {
namespace {

TEST(QueryReservoirTest, WeightedSamplesEstimateTheSumOfAllQueries) {
  std::mt19937_64 random(1);
  QueryReservoir<int> reservoir;
  double sum = 0;
  double estimated_sum = 0;
  for (int turn = 0; turn < 2000; ++turn) {
    for (int query = 0; query < (turn % 2 == 0 ? 3 : 200); ++query) {
      sum += query;
      const uint64_t key = random();
      if (reservoir.OfferQuery(key)) reservoir.AddQuery(key, query);
    }
    const auto [queries, weight] = reservoir.TakeSample(4);
    ASSERT_EQ(queries.size(), turn % 2 == 0 ? 3 : 4);
    for (const int query : queries) estimated_sum += weight * query;
  }
  EXPECT_NEAR(estimated_sum, sum, 0.03 * sum);
}

}  // namespace
}  // namespace sivf
