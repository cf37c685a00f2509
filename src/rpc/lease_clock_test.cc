#include "rpc/lease_clock.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

TEST(LeaseClockTest, IncludesAPauseThatOnlyTheWallClockShows) {
  LeaseClock clock;
  EXPECT_EQ(clock.AdvanceTime(10s, 1000s), 10s);
  EXPECT_EQ(clock.AdvanceTime(11s, 1061s), 71s);
  EXPECT_EQ(clock.AdvanceTime(12s, 1062s), 72s);
}

TEST(LeaseClockTest, IgnoresBackwardStepsAndJitter) {
  LeaseClock clock;
  clock.AdvanceTime(10s, 1000s);
  EXPECT_EQ(clock.AdvanceTime(11s, 500s), 11s);
  EXPECT_EQ(clock.AdvanceTime(12s, 501s + 1ms), 12s);
  // The earlier backward step hides no later pause.
  EXPECT_EQ(clock.AdvanceTime(12s, 531s + 1ms), 42s);
}

}  // namespace
}  // namespace sivf
