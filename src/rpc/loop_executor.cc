#include "rpc/loop_executor.h"

#include <pthread.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <vector>

namespace sivf {
namespace {

// While closures wait, a busy loop runs for as long as the previous closure
// did, so neither starves the other. The minimum suffices to send a response.
constexpr Duration kMinPollDuration = 200us;

}  // namespace

void LoopExecutor::Run(const std::string& thread_name) {
  const auto work_guard = boost::asio::make_work_guard(loop_.GetIoContext());
  // One thread remains for the loop when all others have started a closure.
  std::vector<std::jthread> threads(kMaxThreadFactor + 1);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      pthread_setname_np(pthread_self(), thread_name.c_str());
      AdoptThread();
      RunThread();
    });
  }
}

void LoopExecutor::RunThread() {
  Lock lock(mutex_);
  WaitForTakeover(lock);
  Duration poll_duration = kMinPollDuration;
  while (!is_stopped_ && RunLoop(lock, poll_duration)) {
    poll_duration = std::max(kMinPollDuration,
                             std::min(RunClosure(lock), takeover_timeout_));
    if (IsLoopHeld()) {
      InterruptLoop();
      WaitForTakeover(lock);
    }
  }
  is_stopped_ = true;
  loop_released_.notify_all();
}

void LoopExecutor::HandleSubmission(Lock& /*lock*/) { InterruptLoop(); }

void LoopExecutor::BeginBlocking() {
  if (IsOnLoop()) return;
  --running_count_;
  ++blocked_count_;
  if (!IsLoopHeld()) loop_released_.notify_one();
  InterruptLoop();
}

void LoopExecutor::EndBlocking() {
  if (IsOnLoop()) return;
  --blocked_count_;
  ++running_count_;
}

bool LoopExecutor::CanStartClosure() const {
  return !IsEmpty() && running_count_ == 0 && blocked_count_ < kMaxThreadFactor;
}

void LoopExecutor::InterruptLoop() {
  if (IsLoopHeld() && !IsOnLoop() && CanStartClosure()) loop_.Post([] {});
}

void LoopExecutor::WaitForTakeover(Lock& lock) {
  while (!is_stopped_) {
    const MonotonicTime takeover_time = takeover_time_;
    const bool is_overdue = loop_.GetTime() >= takeover_time;
    if (!IsLoopHeld() && (is_overdue || running_count_ == 0)) return;
    if (is_overdue || has_watchdog_) {
      loop_released_.wait(lock);
    } else {
      has_watchdog_ = true;
      loop_released_.wait_until(lock, takeover_time);
      has_watchdog_ = false;
    }
  }
}

bool LoopExecutor::RunLoop(Lock& lock, Duration poll_duration) {
  boost::asio::io_context& io_context = loop_.GetIoContext();
  loop_thread_id_ = std::this_thread::get_id();
  do {
    while (!CanStartClosure()) {
      lock.unlock();
      const bool is_stopped = io_context.run_one() == 0;
      lock.lock();
      if (is_stopped) return false;
    }
    lock.unlock();
    const MonotonicTime end_time = loop_.GetTime() + poll_duration;
    while (io_context.poll_one() > 0 && loop_.GetTime() < end_time) {
    }
    const bool is_stopped = io_context.stopped();
    lock.lock();
    if (is_stopped) return false;
    // A blocked closure may have resumed.
  } while (!CanStartClosure());
  loop_thread_id_ = {};
  return true;
}

Duration LoopExecutor::RunClosure(Lock& lock) {
  Closure closure = TakeClosure();
  ++running_count_;
  const MonotonicTime start_time = loop_.GetTime();
  takeover_time_ = start_time + takeover_timeout_;
  const bool needs_watchdog = !has_watchdog_;
  lock.unlock();
  if (needs_watchdog) loop_released_.notify_one();
  closure();
  closure = nullptr;  // Its destructor may call Submit.
  lock.lock();
  --running_count_;
  return loop_.GetTime() - start_time;
}

}  // namespace sivf
