// Quantized scans for neighbors that are unlike those within a list, on which
// the gains of the bounds are calibrated.

#include <cmath>
#include <ostream>
#include <string>

#include "base/test_support.h"
#include "routing/kmeans.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr size_t kQueryCount = 400;

// The views of an item differ only along the principal axes, as its photos
// differ in pose and light.
struct ViewShape {
  std::string name;
  size_t dimension = 0;
  size_t row_count = 0;
  size_t list_count = 0;
  size_t view_count = 0;
  size_t factor_count = 0;  // The components in which the views differ.
  float item_norm = 0;
  bool is_wide = false;
};

void PrintTo(const ViewShape& shape, std::ostream* output) {
  *output << shape.name;
}

// Returns `row_count` views of the same items for every `seed`, in rotation.
RowBatch GenerateViews(const ViewShape& shape, size_t row_count,
                       uint64_t seed) {
  const RowBatch items =
      GenerateBatch(Distribution::kNormal, shape.row_count / shape.view_count,
                    shape.dimension, /*seed=*/1);
  RowBatch rows =
      GenerateBatch(Distribution::kNormal, row_count, shape.dimension, seed);
  const float item_deviation =
      shape.item_norm / std::sqrt(static_cast<float>(shape.dimension));
  for (size_t i = 0; i < rows.values.size(); ++i) {
    if (i % shape.dimension >= shape.factor_count) rows.values[i] = 0;
    rows.values[i] += item_deviation * items.values[i % items.values.size()];
  }
  return rows;
}

using ItemViewTest = testing::TestWithParam<ViewShape>;

TEST_P(ItemViewTest, QuantizationLosesUnderOnePercentOfRecall) {
  const ViewShape& shape = GetParam();
  const RowBatch rows = GenerateViews(shape, shape.row_count, /*seed=*/2);
  const RowBatch queries = GenerateViews(shape, kQueryCount, /*seed=*/3);
  ThreadPool pool("train", 1);
  ASSERT_OK_AND_ASSIGN(const ModelPointer model,
                       TrainRoutingModel(Metric::kL2, rows.GetVectors(),
                                         shape.list_count, /*seed=*/1, pool));
  const auto segments = BuildSegments(model, rows, 1);
  ASSERT_TRUE(segments.front()->GetCodeLayout().IsProjected());
  ASSERT_EQ(segments.front()->GetCodeLayout().IsWide(), shape.is_wide);
  for (const size_t k : {3, 12, 52}) {
    EXPECT_GT(MeasureRecall(segments, queries, k), 0.99) << "k=" << k;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, ItemViewTest,
    testing::Values(ViewShape{"ManyViews", 128, 24'000, 120, 20, 20, 3.5F},
                    ViewShape{"Wide", 384, 16'000, 256, 20, 90, 5.5F, true}),
    testing::PrintToStringParamName());

TEST(AbsentCategoryTest, QuantizationLosesUnderOnePercentOfRecall) {
  constexpr size_t kDimension = 24;
  const RowBatch centers =
      GenerateBatch(Distribution::kNormal, 40, kDimension, /*seed=*/1);
  const auto generate_rows = [](size_t count, MatrixView means, uint64_t seed) {
    RowBatch rows =
        GenerateBatch(Distribution::kNormal, count, kDimension, seed);
    for (size_t i = 0; i < rows.values.size(); ++i) {
      rows.values[i] += means.values[i % means.values.size()];
    }
    return rows;
  };
  const RowBatch rows =
      generate_rows(200'000, centers.GetVectors().GetRows(1, 39), /*seed=*/2);
  const RowBatch queries = generate_rows(
      kQueryCount, centers.GetVectors().GetRows(0, 1), /*seed=*/3);
  ThreadPool pool("train", 1);
  ASSERT_OK_AND_ASSIGN(const ModelPointer model,
                       TrainRoutingModel(Metric::kL2, rows.GetVectors(),
                                         /*list_count=*/200, /*seed=*/1, pool));
  EXPECT_GT(MeasureRecall(BuildSegments(model, rows, 1), queries, 52), 0.99);
}

}  // namespace
}  // namespace sivf
