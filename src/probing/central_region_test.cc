#include "probing/central_region.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace sivf {
namespace {

constexpr size_t kDimension = 16;

RowBatch GenerateRows(float offset) {
  std::mt19937_64 random(1);
  std::normal_distribution<float> normal(offset);
  RowBatch rows{kDimension};
  for (RowId id = 0; id < 512; ++id) {
    std::vector<float> vector(kDimension);
    for (float& value : vector) value = normal(random);
    rows.AppendRow(id, vector);
  }
  return rows;
}

TEST(CentralRegionTest, HoldsMeansButFewRowsWhateverTheirOffset) {
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const RowBatch rows = GenerateRows(100);
    const auto region = CentralRegion::Measure(metric, rows.GetVectors());
    EXPECT_TRUE(IsCentral(metric, region.center, region.max_distance,
                          std::vector<float>(kDimension, 100)));
    EXPECT_GE(region.SelectOuterRows(metric, rows).ids.size(), 507);
    const std::vector<RowBatch> groups =
        region.GenerateQueries(metric, rows.GetVectors());
    ASSERT_EQ(groups.size(), 2);
    const auto get_distance = [&](const RowBatch& group) {
      return ComputeDistance(metric, group.GetVectors().GetRow(0),
                             region.center);
    };
    EXPECT_LT(get_distance(groups[0]), region.max_distance);
    EXPECT_GT(get_distance(groups[0]), 4 * get_distance(groups[1]));
  }
}

TEST(CentralRegionTest, IsEmptyUnderDotOrWithoutAMeanDirection) {
  const RowBatch rows = GenerateRows(0);
  EXPECT_TRUE(
      CentralRegion::Measure(Metric::kDot, rows.GetVectors()).center.empty());
  EXPECT_TRUE(CentralRegion::Measure(Metric::kCosine, rows.GetVectors())
                  .center.empty());
  EXPECT_FALSE(
      CentralRegion::Measure(Metric::kL2, rows.GetVectors()).center.empty());
  const std::vector<float> opposite_rows = {1, -1};
  EXPECT_TRUE(CentralRegion::Measure(Metric::kCosine, {opposite_rows, 1})
                  .center.empty());
}

}  // namespace
}  // namespace sivf
