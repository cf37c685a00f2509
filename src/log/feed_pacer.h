#pragma once

#include "base/async.h"
#include "base/types.h"

namespace sivf::replication {

// Spaces the polls of a worker in a large cluster. Most reads there use a
// snapshot that is some intervals old, so one batch per interval suffices. A
// wait for an entry ends one pause, and frequent waits suspend the pacing. Use
// it on the event loop. See journal/feed-pacing.md.
class FeedPacer {
 public:
  static constexpr Duration kInterval = 50ms;
  // Waits in this many consecutive pauses suspend the pacing. Each suspension
  // that soon follows another is twice as long.
  static constexpr int kMaxInterruptionCount = 4;
  static constexpr Duration kMinSuspension = 250ms;
  static constexpr Duration kMaxSuspension = 16s;

  explicit FeedPacer(EventLoop& loop) : loop_(loop), wait_recorded_(loop) {}

  // A call on this node or on a descendant waits for an entry.
  void RecordWait();

  // Yields after kInterval, or as soon as a poll is urgent.
  Task<> WaitForNextPoll();

  // Returns whether the poll that starts now is urgent, so that the parent must
  // not pause either.
  bool StartPoll();

 private:
  bool IsSuspended() const { return loop_.GetTime() < suspension_end_time_; }

  EventLoop& loop_;
  Notifier wait_recorded_;
  bool has_wait_ = false;       // Since the start of the last poll.
  int interruption_count_ = 0;  // Since the last complete pause or suspension.
  MonotonicTime suspension_end_time_ = MonotonicTime::min();
  Duration suspension_ = kMinSuspension;
};

}  // namespace sivf::replication
