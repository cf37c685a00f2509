#include "base/async.h"

namespace sivf {

Task<bool> Notifier::WaitUntil(MonotonicTime deadline) {
  const auto waiter = waiters_.emplace(waiters_.end(), loop_);
  const bool is_notified = co_await waiter->WaitUntil(deadline, false);
  waiters_.erase(waiter);
  co_return is_notified;
}

void Notifier::NotifyAll() {
  for (const Promise<bool>& waiter : waiters_) waiter.Resolve(true);
}

Task<> SleepFor(EventLoop& loop, Duration duration) {
  co_await Promise<bool>(loop).WaitUntil(loop.GetTime() + duration, false);
}

}  // namespace sivf
