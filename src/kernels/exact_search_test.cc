#include "kernels/exact_search.h"

#include <gtest/gtest.h>

#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 32;
constexpr size_t kRowCount = 4000;
constexpr size_t kResultSize = 10;

RowBatch GenerateBatch(Distribution distribution,
                       size_t row_count = kRowCount) {
  RowBatch rows = {
      .dimension = kDimension,
      .values = GenerateTestRows(distribution, row_count, kDimension, 1)};
  for (RowId id = 0; id < row_count; ++id) rows.ids.push_back(id);
  return rows;
}

// Returns the number of canonical distances that the search computed.
size_t Search(Metric metric, const RowBatch& rows, MatrixView queries,
              std::span<TopK> results) {
  ScreenRowCodes codes(metric, kDimension, kRowCount);
  codes.EncodeNewBlocks(rows.GetVectors());
  ExactSearch search(metric, kDimension);
  search.StartSearch(queries, results);
  search.ScanRows(rows.GetVectors(), codes,
                  [](size_t row) { return std::optional<RowId>(row); });
  return search.FinishSearch();
}

TEST(ExactSearchTest, RescoresFewRowsDespiteLargeOffsetAndHugeOutlier) {
  constexpr size_t kQueryCount = 131;  // More than one pass.
  for (const auto distribution :
       {Distribution::kNormal, Distribution::kLargeOffset}) {
    RowBatch rows = GenerateBatch(distribution);
    rows.values[0] = 3e38F;
    const std::vector<float> values =
        GenerateTestRows(distribution, kQueryCount, kDimension, 2);
    const MatrixView queries = {values, kDimension};
    for (const Metric metric : kAllMetrics) {
      SCOPED_TRACE(GetMetricName(metric));
      std::vector<TopK> results(kQueryCount, TopK(kResultSize));
      EXPECT_LT(Search(metric, rows, queries, results),
                kQueryCount * kRowCount / 20);
      for (size_t i = 0; i < kQueryCount; ++i) {
        ASSERT_EQ(
            std::move(results[i]).TakeSorted(),
            SearchByBruteForce(metric, queries.GetRow(i), rows, kResultSize));
      }
    }
  }
}

TEST(ExactSearchTest, PrunesByCandidatesAlreadyInTheResult) {
  const RowBatch rows = GenerateBatch(Distribution::kNormal);
  TopK result(2);
  result.Offer({1, 1, kRowCount});
  result.Offer({2, 2, kRowCount + 1});
  EXPECT_EQ(
      Search(Metric::kL2, rows, rows.GetVectors().GetRows(7, 1), {&result, 1}),
      1);
  const std::vector<Candidate> expected = {{0, 0, 7}, {1, 1, kRowCount}};
  EXPECT_EQ(std::move(result).TakeSorted(), expected);
}

TEST(ExactIndexTest, ApproximateOrderSwapsOnlyRowsOfSimilarDistance) {
  constexpr size_t kCount = 60;
  // The last 15 rows are in an incomplete block.
  const RowBatch rows = GenerateBatch(Distribution::kNormal, 303);
  const MatrixView vectors = rows.GetVectors();
  const ExactIndex index(Metric::kL2, vectors);
  RunOnEachInstructionSet([&] {
    for (size_t query = 280; query < vectors.GetRowCount(); ++query) {
      const std::vector<uint32_t> nearest = index.FindNearestRows(
          vectors.GetRows(query, 1), kCount, RowOrder::kApproximate);
      EXPECT_EQ(SortEachResult(nearest, kCount),
                SortEachResult(
                    index.FindNearestRows(vectors.GetRows(query, 1), kCount),
                    kCount));
      double max_distance = 0;
      for (const uint32_t row : nearest) {
        const double distance = ComputeDistance(
            Metric::kL2, vectors.GetRow(query), vectors.GetRow(row));
        max_distance = std::max(max_distance, distance);
        EXPECT_GE(distance, 0.9 * max_distance);
      }
    }
  });
}

TEST(ExactIndexTest, MatchesBruteForceAcrossPasses) {
  constexpr size_t kQueryCount = 130;
  for (const size_t row_count : {256, 257, 303}) {
    const RowBatch rows = GenerateBatch(Distribution::kNormal, row_count);
    const MatrixView queries =
        rows.GetVectors().GetRows(row_count - kQueryCount, kQueryCount);
    std::vector<uint32_t> expected;
    for (size_t i = 0; i < kQueryCount; ++i) {
      for (const Candidate& hit : SearchByBruteForce(
               Metric::kL2, queries.GetRow(i), rows, kResultSize)) {
        expected.push_back(hit.id);
      }
    }
    EXPECT_EQ(ExactIndex(Metric::kL2, rows.GetVectors())
                  .FindNearestRows(queries, kResultSize),
              expected);
  }
}

}  // namespace
}  // namespace sivf
