#include "coordinator/search/batch_delay.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

TEST(BatchDelayTest, GrowsWithTheSquareOfTheQueriesPerWorker) {
  EXPECT_EQ(ScaleBatchDelay(24ms, 25, 400, /*is_loop_busy=*/false), 0ms);
  EXPECT_EQ(ScaleBatchDelay(24ms, 200, 400, /*is_loop_busy=*/false), 6ms);
  EXPECT_EQ(ScaleBatchDelay(24ms, 4000, 400, /*is_loop_busy=*/false), 24ms);
}

TEST(BatchDelayTest, IsProportionalWhileTheLoopIsBusy) {
  EXPECT_EQ(ScaleBatchDelay(24ms, 25, 400, /*is_loop_busy=*/true), 1500us);
}

}  // namespace
}  // namespace sivf
