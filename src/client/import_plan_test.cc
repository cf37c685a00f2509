#include "client/import_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>

#include "metadata/job_edits.h"

namespace sivf {
namespace {

TEST(ImportPlanTest, AlternatesBetweenEndpoints) {
  EXPECT_THAT(
      PlanParts(25,
                {.max_part_rows = 8, .segment_rows = 10, .endpoint_count = 2}),
      testing::ElementsAre(PlannedPart{0, 0, 5, 0}, PlannedPart{2, 10, 5, 1},
                           PlannedPart{1, 5, 5, 0}, PlannedPart{3, 15, 5, 1},
                           PlannedPart{4, 20, 5, 0}));
}

RC_GTEST_PROP(ImportPlanTest, CoversAllRowsWithOneEndpointPerSegment, ()) {
  const auto row_count = *rc::gen::inRange<uint64_t>(0, 1000);
  const PartLimits limits{*rc::gen::inRange<size_t>(1, 100),
                          *rc::gen::inRange<uint64_t>(1, 100),
                          *rc::gen::inRange<size_t>(1, 5)};
  std::vector<PlannedPart> parts = PlanParts(row_count, limits);
  std::ranges::sort(parts, {}, &PlannedPart::part_index);
  std::map<uint64_t, size_t> endpoint_by_segment;
  uint64_t row = 0;
  for (size_t i = 0; i < parts.size(); ++i) {
    const PlannedPart& part = parts[i];
    RC_ASSERT(part.part_index == i && part.row_begin == row);
    RC_ASSERT(part.row_count >= 1U && part.row_count <= limits.max_part_rows);
    for (; row < part.row_begin + part.row_count; ++row) {
      const auto entry = endpoint_by_segment.emplace(row / limits.segment_rows,
                                                     part.endpoint_index);
      RC_ASSERT(entry.first->second == part.endpoint_index);
    }
  }
  RC_ASSERT(row == row_count);
}

TEST(ImportPlanTest, HalfFullPartsHoldThreeBillionRowsWithAnyAttributes) {
  constexpr uint64_t kRowCount = 3'000'000'000;
  for (const auto& [vector_bytes, attribute_bytes] :
       {std::pair(3080, 0), std::pair(3080, 4096), std::pair(12, 4096)}) {
    size_t part_count = 0;
    for (uint64_t row_count = 0; row_count < kRowCount; ++part_count) {
      row_count += ChoosePartBytes(kRowCount * vector_bytes, part_count) / 2 /
                   (vector_bytes + attribute_bytes);
    }
    EXPECT_LE(part_count, kMaxImportPartCount);
  }
}

}  // namespace
}  // namespace sivf
