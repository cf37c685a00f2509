#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "base/queue_executor.h"
#include "base/types.h"
#include "rpc/asio_event_loop.h"

namespace sivf {

// An executor with a concurrency of 1 whose thread alternates between closures
// and an event loop. A request is then received, computed and answered without
// waking another thread, and one that arrives meanwhile wakes none at all.
//
// The thread releases the loop for each closure. A spare thread takes it over
// when the closure enters a BlockingScope or exceeds `takeover_timeout`, so
// neither a disk nor a long closure stalls the loop. The loop thus moves
// between threads, with a mutex between them. See journal/loop-executor.md.
class LoopExecutor final : public QueueExecutor {
 public:
  // While closures start, a spare thread wakes up once per `takeover_timeout`.
  explicit LoopExecutor(AsioEventLoop& loop, Duration takeover_timeout = 10ms)
      : loop_(loop), takeover_timeout_(takeover_timeout) {}

  // Replaces AsioEventLoop::Run. Runs the loop and the closures on threads
  // named `thread_name`, until the loop is stopped and the started closures
  // have returned. Call it once.
  void Run(const std::string& thread_name);

  size_t GetConcurrency() const override { return 1; }

 private:
  using Lock = std::unique_lock<std::mutex>;

  void RunThread();

  // All others require `mutex_`.
  void HandleSubmission(Lock& lock) override;
  void BeginBlocking() override;
  void EndBlocking() override;
  bool IsLoopHeld() const { return loop_thread_id_ != std::thread::id(); }
  bool IsOnLoop() const {
    return loop_thread_id_ == std::this_thread::get_id();
  }
  bool CanStartClosure() const;
  // Makes another thread that waits for events start the next closure.
  void InterruptLoop();
  // Returns once the calling thread should take the loop, or the loop stopped.
  void WaitForTakeover(Lock& lock);
  // Holds the loop until a closure can start, and then for `poll_duration` or
  // until no handler is ready. Returns false if the loop was stopped.
  bool RunLoop(Lock& lock, Duration poll_duration);
  // Returns the closure's duration.
  Duration RunClosure(Lock& lock);

  AsioEventLoop& loop_;
  const Duration takeover_timeout_;
  std::condition_variable loop_released_;
  std::thread::id loop_thread_id_;
  MonotonicTime takeover_time_;  // Of the closure that started last.
  // Whether a spare thread waits with a timeout of at most `takeover_time_`.
  bool has_watchdog_ = false;
  // These count the started closures outside and inside a BlockingScope.
  size_t running_count_ = 0;
  size_t blocked_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace sivf
