#include "base/async.h"

#include <algorithm>

namespace sivf {
namespace {

Task<absl::Status> RunUnclaimedTasks(
    size_t count, const std::function<Task<absl::Status>(size_t)>& make_task,
    size_t& next_index, absl::Status& first_error) {
  while (next_index < count && first_error.ok()) {
    first_error.Update(co_await make_task(next_index++));
  }
  co_return first_error;
}

}  // namespace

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

void TaskGroup::Start(Task<absl::Status> task) {
  statuses_.push_back(StartTask(*loop_, std::move(task)));
}

Task<absl::Status> TaskGroup::Join() {
  absl::Status first_error;
  for (const Promise<absl::Status>& status : statuses_) {
    first_error.Update(co_await status);
  }
  co_return first_error;
}

Task<absl::Status> RunConcurrently(
    EventLoop& loop, size_t count, size_t max_concurrency,
    std::function<Task<absl::Status>(size_t)> make_task) {
  size_t next_index = 0;
  absl::Status first_error;
  std::vector<Task<absl::Status>> runners;
  while (runners.size() < std::min(count, max_concurrency)) {
    runners.push_back(
        RunUnclaimedTasks(count, make_task, next_index, first_error));
  }
  co_await WaitForAll(loop, std::move(runners));
  co_return first_error;
}

}  // namespace sivf
