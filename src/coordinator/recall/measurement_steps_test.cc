#include "coordinator/recall/measurement_steps.h"

#include <set>
#include <string>

#include "base/test_support.h"

namespace sivf {
namespace {

constexpr uint64_t kWorkerCount = 400;
constexpr uint64_t kSegmentRowCount = 156'250;
constexpr uint32_t kDimension = 768;

std::shared_ptr<proto::Manifest> MakeManifest(uint64_t row_count) {
  auto manifest = std::make_shared<proto::Manifest>();
  manifest->mutable_settings()->set_dimension(kDimension);
  manifest->add_models()->set_list_count(1);
  for (uint64_t i = 0; i < row_count / kSegmentRowCount; ++i) {
    proto::SegmentInfo& segment = *manifest->add_segments();
    segment.set_segment_id(i + 1);
    segment.set_row_count(kSegmentRowCount);
    segment.set_list_end(1);
    segment.add_node_ids(std::to_string(i % kWorkerCount));
    segment.add_node_ids(std::to_string((i + 1) % kWorkerCount));
  }
  return manifest;
}

TEST(MeasurementStepsTest, SlicesCoverAllSegmentsAndDoNotGrowWithTheRows) {
  for (const uint64_t row_count : {375'000'000ULL, 3'000'000'000ULL}) {
    const auto manifest = MakeManifest(row_count);
    std::multiset<SegmentId> segment_ids;
    for (const auto& slice :
         SplitSegments(*manifest, /*query_count=*/100, kMeasurementStepWork)) {
      const SegmentLayout layout(slice);
      EXPECT_EQ(layout.GetWorkerCount(), kWorkerCount);
      EXPECT_EQ(layout.GetRowCount(), kWorkerCount * kSegmentRowCount);
      // The slice is read once for all queries.
      EXPECT_GE(GetStepQueryCount(layout, kDimension, /*is_exact=*/true,
                                  kMeasurementStepWork),
                100);
      for (const proto::SegmentInfo& segment : slice->segments()) {
        segment_ids.insert(segment.segment_id());
      }
    }
    ASSERT_EQ(segment_ids.size(), manifest->segments_size());
    for (const proto::SegmentInfo& segment : manifest->segments()) {
      ASSERT_EQ(segment_ids.count(segment.segment_id()), 1);
    }
  }
}

TEST(MeasurementStepsTest, StepHasFewerQueriesWithMoreRowsPerWorker) {
  const auto count_queries = [](uint64_t row_count, bool is_exact) {
    return GetStepQueryCount(SegmentLayout(MakeManifest(row_count)), kDimension,
                             is_exact, 1s);
  };
  EXPECT_EQ(count_queries(300'000'000, /*is_exact=*/false), 144);
  EXPECT_EQ(count_queries(3'000'000'000, /*is_exact=*/false), 14);
  EXPECT_EQ(count_queries(3'000'000'000, /*is_exact=*/true), 1);
}

}  // namespace
}  // namespace sivf
