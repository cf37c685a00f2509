// Selects, writes and scans segments with more than kNarrowAxisCount axes.

#include "base/bytes.h"
#include "base/test_support.h"
#include "segment/test_support.h"

namespace sivf {
namespace {

constexpr size_t kDimension = 384;
constexpr size_t kAxisCount = 128;
constexpr size_t kListCount = 256;
constexpr size_t kFilledListCount = 12;
constexpr size_t kRowCount = 4800;
constexpr size_t kQueryCount = 100;

RowBatch GenerateCentroids() {
  return {.dimension = kDimension,
          .values = GenerateQuarterRankRows(kListCount, kDimension, 1)};
}

// Returns `rows` plus the rows of `offsets`, which repeat.
RowBatch AddOffsets(RowBatch rows, std::span<const float> offsets) {
  for (size_t i = 0; i < rows.values.size(); ++i) {
    rows.values[i] += offsets[i % offsets.size()];
  }
  return rows;
}

// Returns rows around the first kFilledListCount centroids.
RowBatch GenerateItems(size_t row_count, uint64_t seed) {
  RowBatch rows = GenerateBatch(Distribution::kNormal, row_count, 1, seed);
  rows.dimension = kDimension;
  rows.values = GenerateQuarterRankRows(row_count, kDimension, seed);
  const RowBatch centroids = GenerateCentroids();
  return AddOffsets(std::move(rows),
                    centroids.GetVectors().GetRows(0, kFilledListCount).values);
}

// Returns copies of `items`, in rotation, with isotropic noise.
RowBatch CopyItems(const RowBatch& items, size_t row_count,
                   float noise_deviation, uint64_t seed) {
  RowBatch rows =
      GenerateBatch(Distribution::kNormal, row_count, kDimension, seed);
  for (float& value : rows.values) value *= noise_deviation;
  return AddOffsets(std::move(rows), items.values);
}

ModelPointer CreateModel(Metric metric) {
  return MakeModel(metric, GenerateCentroids(), kListCount);
}

size_t SelectAxisCount(Metric metric, const RowBatch& rows) {
  return BuildSegments(CreateModel(metric), rows, 1)
      .front()
      ->GetCodeLayout()
      .axis_count;
}

TEST(WideProjectionTest, IsSelectedOnlyIfItsAxesDescribeHeldOutNeighbors) {
  const RowBatch rows = GenerateItems(kRowCount, 2);
  EXPECT_EQ(SelectAxisCount(Metric::kL2, rows), kAxisCount);
  EXPECT_EQ(SelectAxisCount(Metric::kCosine, rows), kAxisCount);
  EXPECT_EQ(SelectAxisCount(Metric::kDot, rows), 0);
  EXPECT_EQ(SelectAxisCount(Metric::kL2, CopyItems(rows, kRowCount, 1, 3)), 0);
  EXPECT_EQ(SelectAxisCount(Metric::kL2, GenerateItems(600, 2)), 0);
}

TEST(WideProjectionTest, IsNotSelectedForListsWithTheirOwnOrigin) {
  RowBatch rows = GenerateItems(kRowCount, 2);
  const RowBatch centroids = GenerateCentroids();
  for (size_t i = 0; i < rows.values.size(); ++i) {
    rows.values[i] =
        std::lerp(centroids.values[i % (kFilledListCount * kDimension)],
                  rows.values[i], 0.1F);
  }
  EXPECT_EQ(SelectAxisCount(Metric::kL2, rows), 0);
}

TEST(WideProjectionTest, TakesAtMost160BytesPerRowAt768Dimensions) {
  const CodeLayout layout = MakeCodeLayout(768, 256);
  constexpr size_t kListRowCount = 1024;
  EXPECT_LE((layout.GetListWordCount(kListRowCount, /*is_divided=*/true) +
             kListRowCount * layout.refinement_word_count) *
                sizeof(uint32_t),
            160 * kListRowCount);
}

// Each node computes the principal axes itself, so each set gets a new model.
TEST(WideProjectionTest, HasEqualBytesAndResultsOnEveryInstructionSet) {
  const RowBatch rows = GenerateItems(kRowCount, 2);
  const RowBatch queries = GenerateItems(10, 3);
  const ModelPointer first_model = CreateModel(Metric::kCosine);
  const std::string expected_bytes = WriteSegmentFile(*first_model, rows).bytes;
  const auto search = [&](const ModelPointer& model) {
    const SegmentPointer segment = OpenSegment(expected_bytes, model).value();
    EXPECT_EQ(segment->GetCodeLayout().axis_count, kAxisCount);
    return TestSearch().Run({&segment, 1}, queries.GetVectors()).value();
  };
  const Results expected_results = search(first_model);
  RunOnEachInstructionSet([&] {
    const ModelPointer model = CreateModel(Metric::kCosine);
    EXPECT_TRUE(WriteSegmentFile(*model, rows, {}, 3).bytes == expected_bytes);
    EXPECT_EQ(search(model), expected_results);
  });
}

TEST(WideProjectionTest, IsScannedBesideVersionOneInAnyOrder) {
  const ModelPointer model = CreateModel(Metric::kL2);
  std::vector<SegmentPointer> segments;
  for (const SegmentFeatures features :
       {kNoSegmentFeatures, kWideProjectionFeature}) {
    RowBatch part = GenerateItems(kRowCount, 2 + features);
    for (RowId& id : part.ids) id += segments.size() * kRowCount;
    const std::string bytes =
        WriteSegmentFile(*model, part, {}, 1, features).bytes;
    const SegmentHeader header = CopyFromBytes<SegmentHeader>(bytes).front();
    EXPECT_EQ(header.features, features);
    EXPECT_EQ(header.version, features == kNoSegmentFeatures ? 1 : 2);
    segments.push_back(OpenSegment(bytes, model).value());
  }
  const RowBatch queries = GenerateItems(kQueryCount, 4);
  TestSearch search;
  const Results results = search.Run(segments, queries.GetVectors()).value();
  EXPECT_GT(MeasureRecall(segments, queries, search.k), 0.993);
  std::ranges::reverse(segments);
  EXPECT_EQ(search.Run(segments, queries.GetVectors()).value(), results);
  search.segments_per_call = 1;
  EXPECT_EQ(search.Run(segments, queries.GetVectors()).value(), results);
}

// Copies differ mostly outside the axes, so a list's own calibration yields a
// row gain that is too high for other items.
TEST(WideProjectionTest, KeepsRecallAmongNearDuplicates) {
  const RowBatch unseen_items = GenerateItems(kQueryCount, 4);
  for (const Metric metric : {Metric::kL2, Metric::kCosine}) {
    const ModelPointer model = CreateModel(metric);
    for (const auto& [copy_count, noise_deviation] :
         {std::pair(40, 0.001F), {16, 0.01F}, {20, 0.3F}}) {
      SCOPED_TRACE(absl::StrFormat("metric=%s copy_count=%d",
                                   GetMetricName(metric), copy_count));
      const RowBatch items = GenerateItems(kRowCount / copy_count, 2);
      const RowBatch rows = CopyItems(items, kRowCount, noise_deviation, 3);
      const auto segments = BuildSegments(model, rows, 1);
      ASSERT_EQ(segments.front()->GetCodeLayout().axis_count, kAxisCount);
      EXPECT_LT(
          segments.front()->GetDirectory().FindEntry(0)->encoding.row_gain *
              ListEncoding::kGainUnit,
          1.4);
      EXPECT_GT(MeasureRecall(segments, unseen_items, 10), 0.993);
      EXPECT_GT(
          MeasureRecall(segments,
                        CopyItems(items, kQueryCount, noise_deviation, 5), 10),
          0.993);
    }
  }
}

}  // namespace
}  // namespace sivf
