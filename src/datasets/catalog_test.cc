#include "datasets/catalog.h"

#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "kernels/test_support.h"

namespace sivf {
namespace {

struct ReferenceRow {
  size_t dimension;
  uint64_t seed;
  RowId id;
  float first_component;
  float middle_component;
  float last_component;
  double squared_norm;
};

// Computed by an independent NumPy implementation of the dataset.
constexpr std::array<ReferenceRow, 5> kReferenceRows = {{
    {128, 1, 0, 0.119311, 0.724878, 0.681600, 83.24985},
    {128, 1, 9'999'999, 1.082822, 0.075697, 1.170789, 85.85273},
    {128, 1, CatalogDataset::kFirstQueryId, 1.843173, 0.066668, 0.827309,
     100.76593},
    {768, 1, 12'345, -0.123003, 1.165984, 0.974979, 360.33745},
    {70, 7, 42, 0.025803, 0.056157, 0.987144, 34.79106},
}};

TEST(CatalogTest, MatchesReferenceRows) {
  for (const ReferenceRow& expected : kReferenceRows) {
    SCOPED_TRACE(expected.id);
    const std::vector<float> row =
        CatalogDataset(expected.dimension, expected.seed)
            .GenerateRow(expected.id);
    EXPECT_NEAR(row.front(), expected.first_component, 1e-5);
    EXPECT_NEAR(row[row.size() / 2], expected.middle_component, 1e-5);
    EXPECT_NEAR(row.back(), expected.last_component, 1e-5);
    EXPECT_NEAR(std::inner_product(row.begin(), row.end(), row.begin(), 0.0),
                expected.squared_norm, 1e-3);
  }
}

TEST(CatalogTest, GeneratesEqualBitsOnEveryInstructionSet) {
  const CatalogDataset catalog(/*dimension=*/131, /*seed=*/3);
  const RowBatch expected = catalog.GenerateRows(/*first_id=*/5, 200);
  RunOnEachInstructionSet([&] {
    EXPECT_EQ(catalog.GenerateRows(/*first_id=*/5, 200).values, expected.values)
        << GetInstructionSetName(GetInstructionSet());
  });
}

TEST(CatalogTest, BatchHoldsConsecutiveRows) {
  const CatalogDataset catalog(/*dimension=*/8, /*seed=*/1);
  const RowBatch rows = catalog.GenerateRows(/*first_id=*/100, 3);
  EXPECT_EQ(rows.ids, (std::vector<RowId>{100, 101, 102}));
  EXPECT_TRUE(std::ranges::equal(rows.GetVectors().GetRow(2),
                                 catalog.GenerateRow(102)));
}

}  // namespace
}  // namespace sivf
