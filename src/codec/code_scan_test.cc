#include "codec/code_scan.h"

#include <limits>
#include <map>

#include "base/bytes.h"
#include "base/test_support.h"
#include "codec/test_support.h"
#include "kernels/test_support.h"

namespace sivf {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr size_t kQueryCount = 20;
constexpr double kMinRecall = 0.985;

// Holds queries, and then rows of the same distribution.
struct Dataset {
  MatrixView GetQueries() const {
    return MatrixView{values, dimension}.GetRows(0, kQueryCount);
  }
  MatrixView GetRows() const {
    return {std::span(values).subspan(kQueryCount * dimension), dimension};
  }

  std::vector<float> values;
  size_t dimension;
};

Dataset GenerateDataset(Distribution distribution, size_t row_count,
                        size_t dimension) {
  return {GenerateTestRows(distribution, kQueryCount + row_count, dimension,
                           /*seed=*/1),
          dimension};
}

// Returns noisy copies of `item_count` items, in rotation.
Dataset GenerateCopies(size_t item_count, size_t row_count, size_t dimension,
                       float noise_deviation) {
  const auto items = GenerateQuarterRankRows(item_count, dimension, /*seed=*/2);
  Dataset dataset =
      GenerateDataset(Distribution::kNormal, row_count, dimension);
  for (size_t i = 0; i < dataset.values.size(); ++i) {
    dataset.values[i] =
        items[i % items.size()] + noise_deviation * dataset.values[i];
  }
  return dataset;
}

// Returns the bounds of all rows that the scan yields, by position.
std::map<uint32_t, double> CollectBounds(const PreparedQuery& query,
                                         std::span<const ScannedList> lists,
                                         size_t k, double threshold,
                                         const ScanMargins& margins = {}) {
  CodeScan scan;
  scan.Start(query, margins, k, lists);
  std::map<uint32_t, double> bounds;
  for (;;) {
    const auto batch = scan.TakeCandidates(threshold);
    if (batch.empty()) return bounds;
    for (const CodeCandidate& candidate : batch) {
      EXPECT_GE(candidate.position, lists[candidate.list_index].first_position);
      EXPECT_TRUE(bounds.emplace(candidate.position, candidate.bound).second);
    }
  }
}

using DistributionTest = testing::TestWithParam<int>;

TEST_P(DistributionTest, FindsTheNearestRowsWithAnUntrainedCodec) {
  for (const size_t dimension : {1, 2, 7, 33, 130}) {
    const Dataset dataset = GenerateDataset(
        static_cast<Distribution>(GetParam()), /*row_count=*/700, dimension);
    for (const Metric metric : kAllMetrics) {
      TestIndex index(metric, dataset.GetRows(), /*list_count=*/4);
      EXPECT_GE(index.MeasureRecall(dataset.GetQueries(), 20), kMinRecall)
          << "dimension=" << dimension << " metric=" << GetMetricName(metric);
    }
  }
}

TEST_P(DistributionTest, FindsTheNearestRowsWithATrainedCodec) {
  constexpr size_t kDimension = 40;
  const Dataset dataset = {
      GenerateLowRankRows(static_cast<Distribution>(GetParam()), 4200,
                          kDimension, /*seed=*/1),
      kDimension};
  for (const Metric metric : kAllMetrics) {
    TestIndex index(metric, dataset.GetRows(), /*list_count=*/2);
    EXPECT_GE(index.MeasureRecall(dataset.GetQueries(), 20), kMinRecall)
        << GetMetricName(metric);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Distributions, DistributionTest,
    testing::Range(0, static_cast<int>(Distribution::kCount)));

TEST(CodeScanTest, ServesEveryCodeSizeAndBlockBoundary) {
  for (const size_t dimension : {8, 16, 64, 160, 320, 768, 4096}) {
    for (const size_t row_count : {1, 16, 17, 127, 128}) {
      const Dataset dataset =
          GenerateDataset(Distribution::kNormal, row_count, dimension);
      TestIndex index(Metric::kL2, dataset.GetRows(), /*list_count=*/1);
      EXPECT_OK(ValidateListCodes(index.GetCodec(),
                                  ViewAsBytes(index.codes.front()), row_count));
      EXPECT_GE(index.MeasureRecall(dataset.GetQueries(), 10), kMinRecall)
          << "dimension=" << dimension << " row_count=" << row_count;
    }
  }
}

TEST(CodeScanTest, FindsRowsThatDifferFromTheTrainingSample) {
  constexpr size_t kDimension = 96;
  const auto sample =
      GenerateLowRankRows(Distribution::kNormal, 4096, kDimension, /*seed=*/3);
  for (const Distribution distribution :
       {Distribution::kNormal, Distribution::kLargeOffset, Distribution::kHuge,
        Distribution::kDenormal, Distribution::kVaryingNorms}) {
    const Dataset dataset = GenerateDataset(distribution, 600, kDimension);
    TestIndex index(Metric::kL2, dataset.GetRows(), 2, {sample, kDimension});
    EXPECT_GE(index.MeasureRecall(dataset.GetQueries(), 10), kMinRecall)
        << static_cast<int>(distribution);
  }
}

TEST(CodeScanTest, OrdersNearDuplicatesByTheirDistances) {
  for (const float deviation : {0.0F, 0.001F, 0.1F}) {
    for (const size_t item_count : {1, 20, 400}) {
      const Dataset dataset = GenerateCopies(item_count, 4200, 64, deviation);
      TestIndex index(Metric::kL2, dataset.GetRows(), /*list_count=*/4);
      EXPECT_GE(index.MeasureRecall(dataset.GetQueries(), 5), kMinRecall)
          << "deviation=" << deviation << " item_count=" << item_count;
    }
  }
}

TEST(CodeScanTest, ServesZeroRowsAndZeroQueries) {
  const Dataset dataset = {std::vector<float>((kQueryCount + 4200) * 40), 40};
  for (const Metric metric : {Metric::kL2, Metric::kDot}) {
    TestIndex index(metric, dataset.GetRows(), /*list_count=*/1);
    TopK result(1);
    EXPECT_EQ(
        index.ScanLists(dataset.GetQueries().GetRow(0), index.lists, result),
        4200);
    EXPECT_EQ(result.GetCandidates().front().id, 0);
  }
}

TEST(CodeScanTest, PrunesMostRowsDespiteAnOutlier) {
  constexpr size_t kRowCount = 6000;
  constexpr size_t kK = 10;
  Dataset dataset = GenerateCopies(100, kRowCount, 64, 0.3F);
  dataset.values[dataset.values.size() - 1] = 1e6F;
  dataset.values[dataset.values.size() - 100] = -3e38F;
  for (const Metric metric : kAllMetrics) {
    TestIndex index(metric, dataset.GetRows(), /*list_count=*/1);
    EXPECT_GE(index.MeasureRecall(dataset.GetQueries(), kK), kMinRecall);
    TopK result(kK);
    EXPECT_LT(
        index.ScanLists(dataset.GetQueries().GetRow(0), index.lists, result),
        kRowCount / 20)
        << GetMetricName(metric);
    EXPECT_LT(index.scan.GetWork().row_code_count, kRowCount / 2)
        << GetMetricName(metric);
  }
}

class BoundTest : public testing::Test {
 protected:
  BoundTest() { query_.Prepare(index_.GetCodec(), GetQuery(0)); }

  std::span<const float> GetQuery(size_t index) const {
    return dataset_.GetQueries().GetRow(index);
  }

  const Dataset dataset_ = GenerateCopies(50, 4200, 48, 0.5F);
  TestIndex index_{Metric::kL2, dataset_.GetRows(), /*list_count=*/20};
  PreparedQuery query_;
};

TEST_F(BoundTest, DependsOnNeitherInstructionSetNorBatchNorGrouping) {
  const auto expected = CollectBounds(query_, index_.lists, 5, kInfinity);
  ASSERT_EQ(expected.size(), index_.ids.size());
  RunOnEachInstructionSet([&] {
    const std::vector queries = {GetQuery(1), GetQuery(2), GetQuery(0),
                                 GetQuery(3), GetQuery(0)};
    std::vector<PreparedQuery> prepared(queries.size());
    PrepareQueries(index_.GetCodec(), queries, prepared);
    EXPECT_EQ(CollectBounds(prepared[2], index_.lists, 5, kInfinity), expected);
    std::map<uint32_t, double> bounds;
    for (const ScannedList& list : index_.lists) {
      bounds.merge(CollectBounds(prepared[4], {&list, 1}, 5, kInfinity));
    }
    EXPECT_EQ(bounds, expected);
  });
}

TEST_F(BoundTest, YieldsExactlyTheMaskedRowsUpToTheThreshold) {
  const auto all_bounds = CollectBounds(query_, index_.lists, 10, kInfinity);
  std::mt19937_64 random(1);
  std::vector<uint64_t> mask((index_.ids.size() + 63) / 64);
  for (uint64_t& word : mask) word = random() % 3 == 0 ? 0 : random();
  for (ScannedList& list : index_.lists) list.row_mask = mask.data();
  for (uint32_t position = 0; position < all_bounds.size(); position += 211) {
    const double threshold = all_bounds.at(position);
    auto expected = all_bounds;
    std::erase_if(expected, [&](const auto& row) {
      return row.second > threshold ||
             (mask[row.first / 64] >> (row.first % 64)) % 2 == 0;
    });
    auto bounds = CollectBounds(query_, index_.lists, 10, threshold);
    // The threshold is rounded up to a float32 score.
    std::erase_if(bounds, [&](const auto& row) {
      return row.second > threshold &&
             row.second < threshold + 1e-6 * std::abs(threshold);
    });
    EXPECT_EQ(bounds, expected) << "position=" << position;
  }
}

TEST_F(BoundTest, YieldsAllRowsUpToTheLastOfFallingThresholds) {
  constexpr size_t kK = 40;
  const auto all_bounds = CollectBounds(query_, index_.lists, kK, kInfinity);
  std::vector<double> thresholds;
  for (const auto [position, bound] : all_bounds) thresholds.push_back(bound);
  std::ranges::sort(thresholds);
  // Up to rank 5, the first round of the scan finds too few rows for a second.
  for (const size_t first_rank : {0, 5, 30, 200, 3000}) {
    const double last_threshold = thresholds[first_rank / 2];
    index_.scan.Start(query_, {}, kK, index_.lists);
    std::map<uint32_t, double> bounds;
    for (auto batch = index_.scan.TakeCandidates(thresholds[first_rank]);
         !batch.empty(); batch = index_.scan.TakeCandidates(last_threshold)) {
      for (const CodeCandidate& candidate : batch) {
        EXPECT_TRUE(bounds.emplace(candidate.position, candidate.bound).second);
      }
    }
    auto expected = all_bounds;
    for (auto* rows : {&bounds, &expected}) {
      std::erase_if(
          *rows, [&](const auto& row) { return row.second > last_threshold; });
    }
    EXPECT_EQ(bounds, expected) << "first_rank=" << first_rank;
  }
}

TEST_F(BoundTest, SkippingUnmarkedFineListsChangesNoBound) {
  constexpr size_t kRowsPerMark = 97;
  std::vector<uint64_t> mask((index_.ids.size() + 63) / 64);
  for (size_t row = 0; row < index_.ids.size(); row += kRowsPerMark) {
    mask[row / 64] |= uint64_t{1} << (row % 64);
  }
  for (ScannedList& list : index_.lists) list.row_mask = mask.data();
  const auto expected = CollectBounds(query_, index_.lists, 10, kInfinity);
  ASSERT_EQ(expected.size(), 1 + ((index_.ids.size() - 1) / kRowsPerMark));
  for (ScannedList& list : index_.lists) list.has_sparse_mask = true;
  EXPECT_EQ(CollectBounds(query_, index_.lists, 10, kInfinity), expected);
}

TEST_F(BoundTest, FallsBelowEveryDistanceAsTheMarginsWiden) {
  const auto narrow = CollectBounds(query_, index_.lists, 1, kInfinity);
  for (const auto [position, bound] :
       CollectBounds(query_, index_.lists, 1, kInfinity, {8, 8, 8})) {
    ASSERT_LT(bound, narrow.at(position));
    ASSERT_LE(bound,
              ComputeDistance(Metric::kL2, GetQuery(0),
                              dataset_.GetRows().GetRow(index_.ids[position])));
  }
}

TEST_F(BoundTest, CutoffPrunesFarListsButHidesNoRow) {
  const auto uncut = CollectBounds(query_, index_.lists, 10, kInfinity);
  const auto cut =
      CollectBounds(query_, index_.lists, 10, kInfinity, {.cutoff = 20});
  ASSERT_EQ(cut.size(), uncut.size());
  size_t raised_count = 0;
  for (const auto [position, bound] : cut) {
    ASSERT_GE(bound, uncut.at(position));
    raised_count += bound > uncut.at(position) ? 1 : 0;
  }
  EXPECT_GT(raised_count, cut.size() / 2);
  EXPECT_LT(raised_count, cut.size());
}

TEST_F(BoundTest, WidensGraduallyWhileNoRowIsLive) {
  index_.scan.Start(query_, {}, /*k=*/10, index_.lists);
  for (int batch = 0; batch < 2; ++batch) {
    EXPECT_THAT(index_.scan.TakeCandidates(kInfinity).size(),
                testing::AllOf(testing::Gt(0), testing::Lt(200)));
  }
}

}  // namespace
}  // namespace sivf
