#include "kernels/screen_codes.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <limits>

#include "kernels/search_problem.h"

namespace sivf {
namespace {

// Returns the number of rows whose separation from `vector` lies outside their
// bounds, or that the screen discards at a threshold equal to that separation.
size_t CountViolations(Metric metric, MatrixView rows,
                       std::span<const float> vector) {
  ScreenRowCodes codes(metric, rows.dimension, rows.GetRowCount());
  codes.EncodeNewBlocks(rows);
  const ScreenKernel kernel = GetScreenKernel(GetInstructionSet());
  ScreenEncoder encoder(metric, rows.dimension);
  std::vector<int8_t> query_codes(encoder.GetCodeCount());
  ScreenQuery query;
  const ScreenQueryBounds bounds =
      encoder.EncodeQuery(vector, codes.GetCenter(), kernel.max_query_code,
                          query_codes.data(), query);
  size_t violation_count = 0;
  for (size_t block = 0; block < rows.GetRowCount() / kScreenBlockRows;
       ++block) {
    const ScreenTile tile = codes.GetTile(block, block + 1);
    ScreenSurvivors survivors{};
    bounds.ApplyThreshold(std::numeric_limits<double>::infinity(), query);
    kernel.screen_tile(tile, {&query, 1}, &survivors);
    for (size_t i = 0; i < kScreenBlockRows; ++i) {
      const double separation = ConvertToSeparation(
          metric, ComputeDistance(metric, vector,
                                  rows.GetRow(block * kScreenBlockRows + i)));
      const auto [lower, upper] =
          bounds.BoundSeparation(survivors.scores[i], tile.GetRadius(i));
      bounds.ApplyThreshold(separation, query);
      const bool holds =
          (survivors.row_mask >> i & 1) != 0 && lower <= separation &&
          separation <= upper &&
          !query.Discards(survivors.scores[i], tile.GetRadius(i));
      violation_count += holds ? 0 : 1;
    }
  }
  return violation_count;
}

RC_GTEST_PROP(ScreenCodesTest, BoundsContainTheCanonicalSeparation, ()) {
  const SearchProblem problem = GenerateSearchProblem(/*max_row_count=*/400);
  RunOnEachInstructionSet([&] {
    for (size_t i = 0; i < problem.GetQueries().GetRowCount(); ++i) {
      RC_ASSERT(CountViolations(problem.metric, problem.rows.GetVectors(),
                                problem.GetQueries().GetRow(i)) == 0U);
    }
  });
}

TEST(ScreenCodesTest, BoundsHoldAtEveryExponent) {
  // Dimension 1 has no quantization error that could hide a rounding error.
  for (const size_t dimension : {1, 3}) {
    const std::vector<float> unit_values =
        GenerateTestRows(Distribution::kNormal, 64, dimension, /*seed=*/1);
    for (int exponent = -135; exponent <= 125; ++exponent) {
      std::vector<float> values = unit_values;
      for (float& value : values) value = std::ldexp(value, exponent);
      const MatrixView rows = {values, dimension};
      for (const Metric metric : kAllMetrics) {
        for (size_t i = 0; i < 8; ++i) {
          ASSERT_EQ(CountViolations(metric, rows, rows.GetRow(i)), 0)
              << GetMetricName(metric) << " exponent=" << exponent;
        }
      }
    }
  }
}

TEST(ScreenCodesTest, BoundsHoldWhenTheCenterDominatesFloat64Rounding) {
  constexpr size_t kDimension = 40;
  std::vector<float> values =
      GenerateTestRows(Distribution::kNormal, 256, kDimension, /*seed=*/1);
  for (size_t i = 0; i < values.size(); i += 2) values[i] = 1e15F;
  const std::vector<float> query =
      GenerateTestRows(Distribution::kNormal, 1, kDimension, /*seed=*/2);
  for (const Metric metric : kAllMetrics) {
    EXPECT_EQ(CountViolations(metric, {values, kDimension}, query), 0)
        << GetMetricName(metric);
  }
}

TEST(ScreenCodesTest, BoundsHoldAtTheMaximumDimension) {
  for (int i = 0; i < static_cast<int>(Distribution::kCount); ++i) {
    const std::vector<float> values =
        GenerateTestRows(static_cast<Distribution>(i), kScreenBlockRows,
                         kMaxScreenDimension, /*seed=*/1);
    const MatrixView rows = {values, kMaxScreenDimension};
    for (const Metric metric : kAllMetrics) {
      EXPECT_EQ(CountViolations(metric, rows, rows.GetRow(0)), 0)
          << GetMetricName(metric) << " distribution=" << i;
    }
  }
}

}  // namespace
}  // namespace sivf
