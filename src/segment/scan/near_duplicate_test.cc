// Quantized scans of items that are stored in many near-identical copies.

#include <ostream>
#include <string>

#include "base/test_support.h"
#include "datasets/catalog.h"
#include "routing/kmeans.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 128;
constexpr size_t kRowCount = 24'000;
constexpr size_t kListCount = 80;
constexpr size_t kQueryCount = 300;

struct Duplication {
  std::string name;
  size_t copy_count = 0;
  // Per component, in which the items themselves deviate by about 0.6.
  float noise_deviation = 0;
};

void PrintTo(const Duplication& duplication, std::ostream* output) {
  *output << duplication.name;
}

// Returns `row_count` noisy copies of `items`, in rotation, with IDs from 0.
RowBatch CopyItems(const RowBatch& items, size_t row_count,
                   float noise_deviation, uint64_t seed) {
  RowBatch rows =
      GenerateBatch(Distribution::kNormal, row_count, kDimension, seed);
  for (size_t i = 0; i < rows.values.size(); ++i) {
    rows.values[i] = items.values[i % items.values.size()] +
                     noise_deviation * rows.values[i];
  }
  return rows;
}

using NearDuplicateTest = testing::TestWithParam<Duplication>;

TEST_P(NearDuplicateTest, QuantizationLosesUnderOnePercentOfRecall) {
  const float noise_deviation = GetParam().noise_deviation;
  const CatalogDataset catalog(kDimension, /*seed=*/5);
  const RowBatch items =
      catalog.GenerateRows(0, kRowCount / GetParam().copy_count);
  const RowBatch rows = CopyItems(items, kRowCount, noise_deviation, 1);
  const RowBatch new_copies = CopyItems(items, kQueryCount, noise_deviation, 2);
  const RowBatch unseen_items =
      catalog.GenerateRows(CatalogDataset::kFirstQueryId, kQueryCount);
  ThreadPool pool("train", 1);
  for (const Metric metric : kAllMetrics) {
    ASSERT_OK_AND_ASSIGN(const ModelPointer model,
                         TrainRoutingModel(metric, rows.GetVectors(),
                                           kListCount, /*seed=*/1, pool));
    const auto segments = BuildSegments(model, rows, 1);
    for (const size_t k : {10, 200}) {
      SCOPED_TRACE(absl::StrFormat("metric=%s k=%d", GetMetricName(metric), k));
      EXPECT_GT(MeasureRecall(segments, unseen_items, k), 0.99);
      EXPECT_GT(MeasureRecall(segments, new_copies, k), 0.99);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Duplications, NearDuplicateTest,
    testing::Values(Duplication{"VeryCloseCopies", 40, 0.001F},
                    Duplication{"OneBlockOfCopies", 16, 0.01F},
                    Duplication{"TightClusters", 30, 0.2F}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace sivf
