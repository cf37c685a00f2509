#include "kernels/projected_screen.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 96;
constexpr size_t kRowCount = 1024;

class ProjectedScreenTest : public testing::Test {
 protected:
  double ComputeSeparation(size_t row) const {
    return ConvertToSeparation(
        Metric::kL2,
        ComputeDistance(Metric::kL2, rows_.GetRow(0), rows_.GetRow(row)));
  }

  const std::vector<float> values_ =
      GenerateLowRankRows(Distribution::kNormal, kRowCount, kDimension, 1);
  const MatrixView rows_ = {values_, kDimension};
  const std::shared_ptr<const Projection> projection_ =
      std::make_shared<Projection>(Metric::kL2, rows_,
                                   kProjectionDimensionStep);
  const ProjectedRows projected_rows_{projection_, rows_};
  const std::array<const ProjectedRows*, 1> row_sets_ = {&projected_rows_};
};

TEST_F(ProjectedScreenTest, KeepsTheRowsWithinTheThresholdAndFewOthers) {
  std::vector<double> separations(kRowCount);
  for (size_t row = 0; row < kRowCount; ++row) {
    separations[row] = ComputeSeparation(row);
  }
  std::ranges::sort(separations);
  const std::array thresholds = {separations[19]};
  RunOnEachInstructionSet([&] {
    ProjectedScreen screen(*projection_, rows_.GetRows(0, 1));
    const auto& survivors = screen.ScreenRows(row_sets_, thresholds, 40)[0];
    ASSERT_FALSE(survivors.has_overflowed);
    EXPECT_EQ(std::ranges::count_if(survivors.rows,
                                    [&](const auto& row) {
                                      return ComputeSeparation(row.second) <=
                                             thresholds[0];
                                    }),
              20);
  });
}

TEST_F(ProjectedScreenTest, OverflowsOnlyForQueriesWithLooseThresholds) {
  ProjectedScreen screen(*projection_, rows_.GetRows(0, 3));
  const auto survivors =
      screen.ScreenRows(row_sets_, std::vector<double>{1e6, 0, INFINITY}, 40);
  EXPECT_TRUE(survivors[0].has_overflowed);
  EXPECT_FALSE(survivors[1].has_overflowed);
  EXPECT_EQ(std::ranges::count(survivors[1].rows, std::pair(0U, 1U)), 1);
  EXPECT_TRUE(survivors[2].has_overflowed);
}

}  // namespace
}  // namespace sivf
