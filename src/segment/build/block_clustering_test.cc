#include "segment/build/block_clustering.h"

#include <gtest/gtest.h>

#include "kernels/code_scan.h"
#include "kernels/test_support.h"
#include "routing/clustering.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 32;

// Returns the sum of the squared distances of rows from the first of their
// block.
double SumBlockDistances(MatrixView rows, std::span<const uint32_t> order) {
  double sum = 0;
  for (size_t i = 0; i < order.size(); ++i) {
    sum += ComputeDistance(Metric::kL2, rows.GetRow(order[i]),
                           rows.GetRow(order[i - i % kCodeBlockRowCount]));
  }
  return sum;
}

TEST(BlockClusteringTest, ReturnsEachRowOnceEvenIfAllAreEqual) {
  for (const size_t row_count : {33, 64, 1000, 4100}) {
    for (const std::vector<float>& values :
         {std::vector<float>(row_count * kDimension, 1),
          GenerateLowRankRows(Distribution::kDuplicates, row_count, kDimension,
                              1)}) {
      std::vector<uint32_t> order = ClusterIntoBlocks({values, kDimension});
      std::ranges::sort(order);
      EXPECT_EQ(order, ListAllRows(row_count));
    }
  }
}

TEST(BlockClusteringTest, GroupsNearbyRows) {
  const auto values =
      GenerateLowRankRows(Distribution::kNormal, 5000, kDimension, 1);
  const MatrixView rows = {values, kDimension};
  EXPECT_LT(SumBlockDistances(rows, ClusterIntoBlocks(rows)),
            SumBlockDistances(rows, ListAllRows(5000)) / 3);
}

}  // namespace
}  // namespace sivf
