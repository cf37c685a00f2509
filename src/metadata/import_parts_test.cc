#include "metadata/import_parts.h"

#include "base/test_support.h"

namespace sivf {
namespace {

using ::testing::ElementsAre;

PartSummary Summarize(const std::vector<std::vector<RowId>>& ids_by_part) {
  ImportParts parts;
  for (const std::vector<RowId>& ids : ids_by_part) {
    DescribePartIds(ids, *parts.Add());
  }
  return SummarizeParts(parts);
}

TEST(ImportPartsTest, ProvesDistinctIdsOnlyFromDisjointRangesWithoutRepeats) {
  const PartSummary summary =
      Summarize({{9, 7}, {}, {0, 2}, {3}, {UINT64_MAX}});
  EXPECT_FALSE(summary.may_repeat_ids);
  EXPECT_EQ(summary.row_count, 6);
  EXPECT_THAT(summary.ids.GetBounds(),
              ElementsAre(0, 3, 7, 9, UINT64_MAX, UINT64_MAX));
  EXPECT_TRUE(Summarize({{1, 2}, {2, 3}}).may_repeat_ids);
  EXPECT_TRUE(Summarize({{1, 9}, {2}, {5}}).may_repeat_ids);
  EXPECT_TRUE(Summarize({{4, 1, 4}}).may_repeat_ids);
  EXPECT_THAT(Summarize({{1, 9}, {2}}).ids.GetBounds(), ElementsAre(1, 9));
}

TEST(ImportPartsTest, LimitedRangesKeepEveryIdAndTheWidestGaps) {
  std::vector<std::vector<RowId>> parts;
  for (RowId i = 0; i < 3 * kMaxSummaryRangeCount; ++i)
    parts.push_back({i * i});
  const IdRanges ids = Summarize(parts).ids;
  EXPECT_EQ(ids.GetBounds().size(), 2 * kMaxSummaryRangeCount);
  for (const auto& part : parts) ASSERT_TRUE(ids.Overlaps(part[0], part[0]));
  EXPECT_FALSE(ids.Overlaps(parts.back()[0] - 1, parts.back()[0] - 1));
}

TEST(IdRangesTest, OverlapIncludesBothBounds) {
  const IdRanges ids({3, 5, 9, 9});
  for (RowId min_id = 0; min_id < 12; ++min_id) {
    for (RowId max_id = min_id; max_id < 12; ++max_id) {
      EXPECT_EQ(ids.Overlaps(min_id, max_id),
                (min_id <= 5 && max_id >= 3) || (min_id <= 9 && max_id >= 9))
          << min_id << " to " << max_id;
    }
  }
}

}  // namespace
}  // namespace sivf
