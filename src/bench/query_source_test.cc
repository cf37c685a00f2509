#include "bench/query_source.h"

#include <gtest/gtest.h>

#include <set>

#include "datasets/catalog.h"
#include "kernels/distance.h"

namespace sivf {
namespace {

class QuerySourceTest : public testing::Test {
 protected:
  // Returns how many of 20,000 queries of `mix` are near the anchor `rank`.
  int CountAnchorQueries(QueryMix mix, RowId rank) {
    const std::vector<float> anchor = catalog_.GenerateRow(
        CatalogDataset::kFirstQueryId + kTruthQueryCount + rank);
    int near_count = 0;
    for (int i = 0; i < 20'000; ++i) {
      // The noise adds about 128 * 0.06^2 = 0.46.
      const Query query = source_.DrawMixQuery(mix);
      if (ComputeDistance(Metric::kL2, anchor, query.vector) < 1) ++near_count;
    }
    return near_count;
  }

  const CatalogDataset catalog_{/*dimension=*/128, /*seed=*/1};
  const WriteHistory history_{WritePlan(1000), {}};
  QuerySource source_{catalog_, history_, /*random_seed=*/1};
};

TEST_F(QuerySourceTest, TruthQueriesAndProbesAreOnePercentEach) {
  int truth_count = 0;
  int probe_count = 0;
  for (int i = 0; i < 50'000; ++i) {
    const Query query = source_.DrawLoadQuery(QueryMix::kUniform);
    truth_count += query.truth_index.has_value() ? 1 : 0;
    probe_count += query.probed_row.has_value() ? 1 : 0;
  }
  EXPECT_NEAR(truth_count, 500, 100);
  EXPECT_NEAR(probe_count, 500, 100);
}

TEST_F(QuerySourceTest, NoMixRepeatsAVector) {
  std::set<std::vector<float>> vectors;
  for (const QueryMix mix : {QueryMix::kUniform, QueryMix::kZipf}) {
    for (int i = 0; i < 2000; ++i) {
      EXPECT_TRUE(vectors.insert(source_.DrawMixQuery(mix).vector).second);
    }
  }
}

TEST_F(QuerySourceTest, FirstZipfAnchorReceivesItsHarmonicShare) {
  // The 100,000th harmonic number is 12.09.
  EXPECT_NEAR(CountAnchorQueries(QueryMix::kZipf, 0), 20'000 / 12.09, 150);
}

TEST_F(QuerySourceTest, CrowdSendsATenthToEachOfThreeAnchors) {
  for (const RowId rank : {0, 1, 2}) {
    EXPECT_NEAR(CountAnchorQueries(QueryMix::kCrowd, rank), 2000, 150);
  }
  EXPECT_EQ(CountAnchorQueries(QueryMix::kCrowd, 3), 0);
}

}  // namespace
}  // namespace sivf
