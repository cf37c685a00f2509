// Quantized scans for neighbors that are unlike those within a list, on which
// the widths of the bounds are measured.

#include <algorithm>
#include <cmath>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "base/test_support.h"
#include "codec/codec.h"
#include "probing/effort.h"
#include "routing/kmeans.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr size_t kQueryCount = 400;

ModelPointer TrainCodec(const RoutingModel& model, const RowBatch& rows) {
  ThreadPool pool("codec", 1);
  const MatrixView sample = rows.GetVectors().GetRows(
      0, std::min(rows.ids.size(), Codec::kMaxSampleRowCount));
  return RoutingModel::Parse(model.SerializeWithTrainedCodec(sample, pool),
                             model.GetFingerprint())
      .value();
}

std::vector<SegmentPointer> TrainAndBuildSegment(const RowBatch& rows,
                                                 size_t list_count) {
  ThreadPool pool("train", 1);
  const ModelPointer model = TrainRoutingModel(Metric::kL2, rows.GetVectors(),
                                               list_count, /*seed=*/1, pool)
                                 .value();
  return BuildSegments(TrainCodec(*model, rows), rows, 1);
}

// Uses the margins of an explicit nprobe in a large collection.
double MeasureExplicitRecall(std::span<const SegmentPointer> segments,
                             const RowBatch& queries, uint32_t k) {
  return MeasureRecall(
      segments, queries, k,
      GetExplicitMargins(QueryType::kOrdinary, /*row_count=*/1'000'000));
}

// Returns `rows` plus the rows of `offsets`, which repeat.
RowBatch AddOffsets(RowBatch rows, std::span<const float> offsets) {
  for (size_t i = 0; i < rows.values.size(); ++i) {
    rows.values[i] += offsets[i % offsets.size()];
  }
  return rows;
}

// The views of an item differ only along the principal axes, as its photos
// differ in pose and light.
struct ViewShape {
  size_t dimension = 0;
  size_t row_count = 0;
  size_t list_count = 0;
  size_t view_count = 0;
  size_t factor_count = 0;  // The components in which the views differ.
  float item_norm = 0;
};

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

TEST(LowerBoundTest, LosesUnderOnePercentOfTheViewsOfAnItem) {
  for (const ViewShape& shape : {ViewShape{128, 24'000, 120, 20, 20, 3.5F},
                                 ViewShape{384, 16'000, 256, 20, 90, 5.5F}}) {
    const RowBatch rows = GenerateViews(shape, shape.row_count, /*seed=*/2);
    const RowBatch queries = GenerateViews(shape, kQueryCount, /*seed=*/3);
    const auto segments = TrainAndBuildSegment(rows, shape.list_count);
    for (const uint32_t k : {3, 12, 52}) {
      EXPECT_GT(MeasureExplicitRecall(segments, queries, k), 0.99)
          << "dimension=" << shape.dimension << " k=" << k;
    }
  }
}

TEST(LowerBoundTest, LosesUnderOnePercentBesideAnAbsentCategory) {
  constexpr size_t kDimension = 24;
  const RowBatch centers =
      GenerateBatch(Distribution::kNormal, 40, kDimension, /*seed=*/1);
  const RowBatch rows = AddOffsets(
      GenerateBatch(Distribution::kNormal, 200'000, kDimension, /*seed=*/2),
      centers.GetVectors().GetRows(1, 39).values);
  const RowBatch queries = AddOffsets(
      GenerateBatch(Distribution::kNormal, kQueryCount, kDimension, /*seed=*/3),
      centers.GetVectors().GetRow(0));
  EXPECT_GT(MeasureExplicitRecall(
                TrainAndBuildSegment(rows, /*list_count=*/200), queries, 52),
            0.99);
}

// Returns unit rows of a few words, whose frequencies follow Zipf's law and
// whose weights fall with them, as under TF-IDF.
RowBatch GenerateSparseRows(size_t row_count, uint64_t seed) {
  constexpr size_t kDimension = 256;
  constexpr size_t kWordCount = 5;
  RowBatch rows =
      GenerateBatch(Distribution::kNormal, row_count, kDimension, seed);
  std::ranges::fill(rows.values, 0);
  std::mt19937_64 random(seed);
  std::uniform_real_distribution<float> exponent(0,
                                                 std::log(kDimension + 0.5F));
  for (size_t row = 0; row < row_count; ++row) {
    const std::span vector =
        std::span(rows.values).subspan(row * kDimension, kDimension);
    for (size_t i = 0; i < kWordCount; ++i) {
      const float log_rank = exponent(random);
      vector[static_cast<size_t>(std::exp(log_rank)) - 1] += 0.1F + log_rank;
    }
    const auto norm = static_cast<float>(ComputeNorm(vector));
    for (float& value : vector) value /= norm;
  }
  return rows;
}

TEST(LowerBoundTest, LosesUnderOnePercentOfSparseRows) {
  const auto segments = TrainAndBuildSegment(
      GenerateSparseRows(20'000, /*seed=*/1), /*list_count=*/64);
  EXPECT_GT(MeasureExplicitRecall(
                segments, GenerateSparseRows(kQueryCount, /*seed=*/2), 52),
            0.99);
}

// The items have a quarter of the full rank, and the copies' noise has all.
TEST(LowerBoundTest, KeepsRecallAmongCopiesThatDifferOutsideTheAxes) {
  constexpr size_t kDimension = 384;
  constexpr size_t kListCount = 256;
  constexpr size_t kFilledListCount = 12;
  constexpr size_t kRowCount = 4800;
  constexpr size_t kItemQueryCount = 100;
  const RowBatch centroids = {
      .dimension = kDimension,
      .values = GenerateQuarterRankRows(kListCount, kDimension, 1)};
  const auto generate_items = [&](size_t row_count, uint64_t seed) {
    RowBatch rows = GenerateBatch(Distribution::kNormal, row_count, 1, seed);
    rows.dimension = kDimension;
    rows.values = GenerateQuarterRankRows(row_count, kDimension, seed);
    return AddOffsets(
        std::move(rows),
        centroids.GetVectors().GetRows(0, kFilledListCount).values);
  };
  const auto copy_items = [](const RowBatch& items, size_t row_count,
                             float noise_deviation, uint64_t seed) {
    RowBatch rows =
        GenerateBatch(Distribution::kNormal, row_count, kDimension, seed);
    for (float& value : rows.values) value *= noise_deviation;
    return AddOffsets(std::move(rows), items.values);
  };
  const RowBatch unseen_items = generate_items(kItemQueryCount, 4);
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    for (const auto& [copy_count, noise_deviation] :
         {std::pair(40, 0.001F), {16, 0.01F}, {20, 0.3F}}) {
      SCOPED_TRACE(absl::StrFormat("metric=%s copy_count=%d",
                                   GetMetricName(metric), copy_count));
      const RowBatch items = generate_items(kRowCount / copy_count, 2);
      const RowBatch rows = copy_items(items, kRowCount, noise_deviation, 3);
      const auto segments = BuildSegments(
          TrainCodec(*MakeModel(metric, centroids, kListCount), rows), rows, 1);
      EXPECT_GT(MeasureExplicitRecall(segments, unseen_items, 10), 0.993);
      EXPECT_GT(MeasureExplicitRecall(
                    segments,
                    copy_items(items, kItemQueryCount, noise_deviation, 5), 10),
                0.993);
    }
  }
}

}  // namespace
}  // namespace sivf
