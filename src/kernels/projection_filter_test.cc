#include "kernels/projection_filter.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <optional>

#include "kernels/exact_search.h"
#include "kernels/search_problem.h"

namespace sivf {
namespace {

// Ends with an incomplete tile and an incomplete block.
constexpr size_t kRowCount = 2048 + 16 + 5;

struct FilterCounts {
  // Rows that the filter discards at a threshold equal to their separation.
  size_t violation_count = 0;
  // Rows that it keeps at the threshold 0.
  size_t kept_count = 0;
};

// Returns nothing if the rows get no filter.
std::optional<FilterCounts> CheckFilter(Metric metric, MatrixView rows,
                                        MatrixView queries) {
  ScreenRowCodes codes(metric, rows.dimension, rows.GetRowCount());
  codes.EncodeNewBlocks(rows);
  const auto filter = ProjectionFilter::Create(metric, rows, codes);
  if (filter == nullptr) return std::nullopt;
  const size_t query_count = queries.GetRowCount();
  std::vector<uint8_t> levels(query_count * filter->GetLevelCount());
  std::vector<double> errors(query_count);
  FilterCounts counts;
  RunOnEachInstructionSet([&] {
    filter->ComputeLevels(GetScreenKernel(GetInstructionSet()), queries,
                          levels.data(), errors.data());
    for (size_t i = 0; i < query_count; ++i) {
      const uint8_t* query_levels = &levels[i * filter->GetLevelCount()];
      for (size_t row = 0; row < kRowCount - kRowCount % kScreenBlockRows;
           ++row) {
        const double separation = ConvertToSeparation(
            metric,
            ComputeDistance(metric, queries.GetRow(i), rows.GetRow(row)));
        counts.violation_count +=
            query_levels[row] > filter->GetLevelLimit(errors[i], separation)
                ? 1
                : 0;
        counts.kept_count +=
            query_levels[row] <= filter->GetLevelLimit(errors[i], 0) ? 1 : 0;
      }
    }
  });
  return counts;
}

// The projection keeps the whole distance of low-rank rows, so only the margins
// separate the bound from the separation.
TEST(ProjectionFilterTest, KeepsEveryRowAtItsOwnSeparation) {
  size_t filter_count = 0;
  for (int i = 0; i < static_cast<int>(Distribution::kCount); ++i) {
    for (const size_t dimension : {67, 256}) {
      const std::vector<float> values = GenerateLowRankRows(
          static_cast<Distribution>(i), kRowCount + 4, dimension, /*seed=*/1);
      const MatrixView rows = {values, dimension};
      for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
        const auto counts = CheckFilter(metric, rows.GetRows(0, kRowCount),
                                        rows.GetRows(kRowCount - 3, 7));
        if (!counts) continue;
        ++filter_count;
        EXPECT_EQ(counts->violation_count, 0)
            << GetMetricName(metric) << " distribution=" << i
            << " dimension=" << dimension;
      }
    }
  }
  // Rounding gives some distributions full rank.
  EXPECT_GE(filter_count, 24);
}

TEST(ProjectionFilterTest, DiscardsMostRowsDespiteLargeOffset) {
  constexpr size_t kDimension = 64;
  const std::vector<float> values = GenerateLowRankRows(
      Distribution::kLargeOffset, kRowCount, kDimension, /*seed=*/1);
  const MatrixView rows = {values, kDimension};
  EXPECT_LT(
      CheckFilter(Metric::kL2, rows, rows.GetRows(0, 1)).value().kept_count,
      kRowCount / 50);
}

TEST(ProjectionFilterTest, IsAbsentForIsotropicRows) {
  constexpr size_t kDimension = 128;
  const std::vector<float> values = GenerateTestRows(
      Distribution::kNormal, kRowCount, kDimension, /*seed=*/1);
  ScreenRowCodes codes(Metric::kL2, kDimension, kRowCount);
  codes.EncodeNewBlocks({values, kDimension});
  EXPECT_EQ(ProjectionFilter::Create(Metric::kL2, {values, kDimension}, codes),
            nullptr);
}

void ExpectBruteForceResults(Metric metric, const RowBatch& rows,
                             MatrixView queries, size_t k) {
  std::vector<uint32_t> expected;
  for (size_t i = 0; i < queries.GetRowCount(); ++i) {
    for (const Candidate& hit :
         SearchByBruteForce(metric, queries.GetRow(i), rows, k)) {
      expected.push_back(hit.id);
    }
  }
  const ExactIndex index(metric, rows.GetVectors());
  RunOnEachInstructionSet([&] {
    EXPECT_EQ(index.FindNearestRows(queries, k), expected)
        << GetMetricName(metric) << " k=" << k;
    EXPECT_EQ(SortEachResult(
                  index.FindNearestRows(queries, k, RowOrder::kApproximate), k),
              SortEachResult(expected, k))
        << GetMetricName(metric) << " k=" << k;
  });
}

TEST(ProjectionFilterTest,
     IndexMatchesBruteForceWhenOnlySomeQueriesKeepFewRows) {
  constexpr size_t kDimension = 64;
  constexpr size_t kQueryCount = 147;  // More than one pass.
  RowBatch rows = {
      .dimension = kDimension,
      .ids = std::vector<RowId>(kRowCount),
      .values = GenerateLowRankRows(Distribution::kNormal, kRowCount,
                                    kDimension, /*seed=*/1)};
  std::iota(rows.ids.begin(), rows.ids.end(), 0);
  std::vector<float> queries = GenerateLowRankRows(
      Distribution::kNormal, kQueryCount, kDimension, /*seed=*/2);
  // Moves every third query far from the subspace of the rows.
  for (size_t i = 0; i < kQueryCount; i += 3) queries[i * kDimension] += 100;
  for (const Metric metric : kAllMetrics) {
    for (const size_t k : {size_t{1}, size_t{20}, kRowCount}) {
      ExpectBruteForceResults(metric, rows, {queries, kDimension}, k);
    }
  }
}

RC_GTEST_PROP(ProjectionFilterTest, IndexMatchesBruteForceWithOutliers, ()) {
  constexpr size_t kRank = 8;
  SearchProblem problem =
      GenerateSearchProblem(kRowCount + 64, kRowCount, {64, 67});
  // Rows of full rank would get no filter. Queries keep theirs, except the
  // last.
  const size_t dimension = problem.rows.dimension;
  for (const std::span<float> values :
       {std::span(problem.rows.values),
        std::span(problem.query_values).last(dimension)}) {
    for (size_t i = 0; i < values.size(); ++i) {
      values[i] = values[i - i % dimension + i % dimension % kRank];
    }
  }
  ExpectBruteForceResults(problem.metric, problem.rows, problem.GetQueries(),
                          problem.k);
}

}  // namespace
}  // namespace sivf
