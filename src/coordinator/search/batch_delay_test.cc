#include "coordinator/search/batch_delay.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

TEST(BatchDelayTest, GrowsWithTheSquareOfTheQueriesPerWorker) {
  EXPECT_EQ(ScaleBatchDelay(24ms, 25, 400, /*loop_utilization=*/0.5), 0ms);
  EXPECT_EQ(ScaleBatchDelay(24ms, 200, 400, /*loop_utilization=*/0.5), 6ms);
  EXPECT_EQ(ScaleBatchDelay(24ms, 4000, 400, /*loop_utilization=*/0.5), 24ms);
}

TEST(BatchDelayTest, IsProportionalWhileTheLoopIsBusy) {
  EXPECT_EQ(ScaleBatchDelay(24ms, 25, 400, /*loop_utilization=*/0.7), 1500us);
}

}  // namespace
}  // namespace sivf
