#include "bench/write_history.h"

#include <gtest/gtest.h>

#include <set>

namespace sivf {
namespace {

constexpr MonotonicTime kStart(1h);
constexpr RequestInterval kLaterSearch = {kStart + 10s, kStart + 11s};

TEST(WriteHistoryTest, VisibilityFollowsTheOrderOfWriteAndSearch) {
  WriteHistory history(WritePlan(1000), {});
  const uint64_t number = history.StartWrite(kStart + 2s);
  const PlannedWrite write = history.GetPlan().GetWrite(number);
  ASSERT_EQ(write.kind, WriteKind::kDelete);
  const RowVersion row = {.id = write.id};
  EXPECT_EQ(history.GetVisibility(row, kLaterSearch), Visibility::kPossible);

  history.AcknowledgeWrite(number, /*snapshot_version=*/7, kStart + 4s);
  EXPECT_EQ(history.GetVisibility(row, {kStart, kStart + 1s}),
            Visibility::kAlways);
  EXPECT_EQ(history.GetVisibility(row, {kStart, kStart + 3s}),
            Visibility::kPossible);
  EXPECT_EQ(history.GetVisibility(row, {kStart + 3s, kStart + 5s}),
            Visibility::kPossible);
  EXPECT_EQ(history.GetVisibility(row, kLaterSearch), Visibility::kNever);
  EXPECT_EQ(history.GetProgress().snapshot_version, 7);
  EXPECT_EQ(history.GetProgress().last_removed->id, write.id);
}

TEST(WriteHistoryTest, ProcessesWithDifferentFirstBlocksShareNoWrite) {
  std::set<uint64_t> numbers;
  for (uint64_t index = 0; index < 3; ++index) {
    const uint64_t first_block = 5 + (2 * index);
    WriteHistory history(WritePlan(1000), {first_block, index, 3});
    for (int i = 0; i < 95; ++i) {
      const uint64_t number = history.StartWrite(kStart);
      EXPECT_GE(number, first_block * WritePlan::kBlockSize);
      EXPECT_LT(number, history.EstimateEndNumber());
      EXPECT_TRUE(numbers.insert(number).second) << number;
    }
  }
}

TEST(WriteHistoryTest, WritesOfOthersAreEstimatedButNeverCertain) {
  WriteHistory history(WritePlan(1000), {.first_block = 2, .process_count = 2});
  history.AcknowledgeWrite(history.StartWrite(kStart), 1, kStart);
  // The deletes of an earlier run, of a peer, and of the peer's next block.
  for (const auto& [number, expected] :
       {std::pair(0, Visibility::kNever), std::pair(30, Visibility::kNever),
        std::pair(50, Visibility::kAlways)}) {
    const RowVersion row = {.id = history.GetPlan().GetWrite(number).id};
    EXPECT_EQ(history.GetVisibility(row, kLaterSearch), Visibility::kPossible);
    EXPECT_EQ(history.EstimateVisibility(row, kLaterSearch), expected);
  }
}

}  // namespace
}  // namespace sivf
