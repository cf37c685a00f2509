#include "base/queue_executor.h"

#include <ctime>
#include <utility>

namespace sivf {
namespace {

thread_local QueueExecutor* current_executor = nullptr;

// So that priority closures cannot starve the others, at most this many start
// in a row while another waits.
constexpr size_t kMaxOvertakeCount = 4;

}  // namespace

QueueExecutor::BlockingScope::BlockingScope() {
  if (current_executor == nullptr) return;
  const std::lock_guard lock(current_executor->mutex_);
  current_executor->BeginBlocking();
}

QueueExecutor::BlockingScope::~BlockingScope() {
  if (current_executor == nullptr) return;
  // The concurrency may now be exceeded until a closure returns.
  const std::lock_guard lock(current_executor->mutex_);
  current_executor->EndBlocking();
}

std::chrono::nanoseconds QueueExecutor::GetThreadCpuTime() const {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::nanoseconds(time.tv_nsec);
}

void QueueExecutor::AdoptThread() { current_executor = this; }

Closure QueueExecutor::TakeClosure() {
  const bool overtakes = !priority_queue_.empty() && !queue_.empty() &&
                         overtake_count_ < kMaxOvertakeCount;
  overtake_count_ = overtakes ? overtake_count_ + 1 : 0;
  std::deque<Closure>& queue =
      overtakes || queue_.empty() ? priority_queue_ : queue_;
  Closure closure = std::move(queue.front());
  queue.pop_front();
  return closure;
}

void QueueExecutor::Enqueue(std::deque<Closure>& queue, Closure closure) {
  std::unique_lock lock(mutex_);
  queue.push_back(std::move(closure));
  HandleSubmission(lock);
}

}  // namespace sivf
