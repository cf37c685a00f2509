#include "kernels/approximate_index.h"

#include <gtest/gtest.h>

#include <numeric>

#include "kernels/exact_search.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 19;
constexpr size_t kQueryCount = 71;

// Returns the result of every instruction set, which must be equal.
std::vector<uint32_t> FindNearRows(Metric metric, MatrixView rows,
                                   MatrixView queries) {
  std::vector<uint32_t> query_indexes(kQueryCount);
  std::iota(query_indexes.begin(), query_indexes.end(), 0);
  std::vector<uint32_t> previous;
  RunOnEachInstructionSet([&] {
    std::vector<uint32_t> found(kQueryCount);
    ApproximateIndex(metric, rows)
        .FindNearRows(queries, query_indexes, found.data());
    EXPECT_TRUE(previous.empty() || found == previous);
    previous = found;
  });
  return previous;
}

void ExpectNearRows(Metric metric, MatrixView rows, MatrixView queries) {
  const std::vector<uint32_t> found = FindNearRows(metric, rows, queries);
  const std::vector<uint32_t> nearest =
      ExactIndex(metric, rows).FindNearestRows(queries, 1);
  for (size_t i = 0; i < kQueryCount; ++i) {
    ASSERT_LT(found[i], rows.GetRowCount());
    EXPECT_LE(ComputeDistance(metric, queries.GetRow(i), rows.GetRow(found[i])),
              1.25 * ComputeDistance(metric, queries.GetRow(i),
                                     rows.GetRow(nearest[i])));
  }
}

TEST(ApproximateIndexTest, FindsANearRowForEveryDistribution) {
  for (int i = 0; i < static_cast<int>(Distribution::kCount); ++i) {
    const auto distribution = static_cast<Distribution>(i);
    const auto queries =
        GenerateTestRows(distribution, kQueryCount, kDimension, 2);
    for (const size_t row_count : {1, 2, 16, 17, 100}) {
      const auto rows =
          GenerateTestRows(distribution, row_count, kDimension, 1);
      for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
        SCOPED_TRACE(testing::Message()
                     << GetMetricName(metric) << " distribution=" << i
                     << " row_count=" << row_count);
        ExpectNearRows(metric, {rows, kDimension}, {queries, kDimension});
      }
    }
  }
}

TEST(ApproximateIndexTest, ResolvesClustersThatAreFarApart) {
  std::vector<float> values =
      GenerateTestRows(Distribution::kNormal, 2 * kQueryCount, kDimension, 1);
  for (size_t i = 0; i < values.size(); ++i) {
    values[i] += 1e4F * static_cast<float>(i / kDimension % 3);
  }
  const MatrixView vectors = {values, kDimension};
  ExpectNearRows(Metric::kL2, vectors.GetRows(0, kQueryCount),
                 vectors.GetRows(kQueryCount, kQueryCount));
}

}  // namespace
}  // namespace sivf
