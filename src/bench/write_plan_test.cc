#include "bench/write_plan.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace sivf {
namespace {

TEST(WritePlanTest, HasSevenInsertsOneUpsertAndTwoDeletesInTen) {
  const WritePlan plan(/*loaded_row_count=*/1'000'000);
  std::map<WriteKind, int> counts;
  for (uint64_t number = 0; number < 1000; ++number) {
    ++counts[plan.GetWrite(number).kind];
  }
  EXPECT_EQ(counts[WriteKind::kInsert], 700);
  EXPECT_EQ(counts[WriteKind::kUpsert], 100);
  EXPECT_EQ(counts[WriteKind::kDelete], 200);
}

TEST(WritePlanTest, WritesEachIdOnceAlsoAfterAllLoadedRows) {
  for (const uint64_t row_count : {2, 1000, 1001, 1024, 2310}) {
    const WritePlan plan(row_count);
    std::set<RowId> ids;
    for (uint64_t number = 0; number < 5 * row_count; ++number) {
      const PlannedWrite write = plan.GetWrite(number);
      ASSERT_TRUE(ids.insert(write.id).second) << write.id;
      ASSERT_EQ(write.kind == WriteKind::kInsert, write.id >= row_count);
      ASSERT_EQ(plan.FindWriteNumber(write.id), number);
    }
    EXPECT_EQ(*std::next(ids.begin(), row_count - 1), row_count - 1);
  }
}

TEST(WritePlanTest, InvertsAtTheMaximumRowCount) {
  const WritePlan plan(WritePlan::kMaxLoadedRowCount);
  const RowId id = WritePlan::kMaxLoadedRowCount - 1;
  EXPECT_EQ(plan.GetWrite(*plan.FindWriteNumber(id)).id, id);
}

TEST(WritePlanTest, SpreadsEarlyWritesOverAllSegments) {
  const WritePlan plan(/*loaded_row_count=*/10'000'000);
  std::map<uint64_t, int> counts_by_segment;
  for (uint64_t number = 0; number < 10'000; ++number) {
    const PlannedWrite write = plan.GetWrite(number);
    if (write.kind != WriteKind::kInsert) {
      ++counts_by_segment[write.id / 500'000];
    }
  }
  for (uint64_t segment = 0; segment < 20; ++segment) {
    EXPECT_NEAR(counts_by_segment[segment], 150, 10);
  }
}

}  // namespace
}  // namespace sivf
