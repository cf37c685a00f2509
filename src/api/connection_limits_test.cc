#include "api/connection_limits.h"

#include <gtest/gtest.h>

namespace sivf {
namespace {

TEST(ConnectionDeadlineTest, DrainingSendQueueRenewsOnlyTheTransferTimeout) {
  HttpLimits limits{.idle_timeout = 0s, .transfer_timeout = 0s};
  ConnectionDeadline deadline(limits);
  deadline.StartTransferTimeout();
  deadline.RecordSendQueueSize(4'000'000);
  limits.transfer_timeout = 1h;
  deadline.RecordSendQueueSize(3'960'000);
  EXPECT_TRUE(deadline.HasExpired());
  deadline.RecordSendQueueSize(3'920'000);
  EXPECT_FALSE(deadline.HasExpired());
  deadline.StartIdleTimeout();
  deadline.RecordSendQueueSize(0);
  EXPECT_TRUE(deadline.HasExpired());
}

}  // namespace
}  // namespace sivf
