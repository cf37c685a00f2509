#include "log/feed_pacer.h"

#include <algorithm>
#include <utility>

namespace sivf::replication {

void FeedPacer::RecordWait() {
  has_wait_ = true;
  wait_recorded_.NotifyAll();
}

Task<> FeedPacer::WaitForNextPoll() {
  if (IsSuspended()) co_return;
  if (!has_wait_)
    co_await wait_recorded_.WaitUntil(loop_.GetTime() + kInterval);
  interruption_count_ = has_wait_ ? interruption_count_ + 1 : 0;
  if (interruption_count_ < kMaxInterruptionCount) co_return;
  interruption_count_ = 0;
  const MonotonicTime now = loop_.GetTime();
  suspension_ = now < suspension_end_time_ + kMinSuspension
                    ? std::min(2 * suspension_, kMaxSuspension)
                    : kMinSuspension;
  suspension_end_time_ = now + suspension_;
}

bool FeedPacer::StartPoll() {
  return std::exchange(has_wait_, false) || IsSuspended();
}

}  // namespace sivf::replication
