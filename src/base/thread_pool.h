#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/executor.h"

namespace sivf {

// Executor with a fixed concurrency and one FIFO queue. Callers bound the queue
// by admission control.
class ThreadPool final : public Executor {
 public:
  // While it exists, the calling thread waits for the disk, and its pool, if it
  // has one, may start another closure on a spare thread. Must not be nested.
  class BlockingScope {
   public:
    BlockingScope();
    BlockingScope(const BlockingScope&) = delete;
    BlockingScope& operator=(const BlockingScope&) = delete;
    ~BlockingScope();
  };

  // Bounds the threads, including the spare ones, per unit of concurrency.
  static constexpr size_t kMaxThreadFactor = 4;

  // `name` appears in profilers. Unless `niceness` is 0, the threads run as
  // batch threads with that Unix nice value.
  ThreadPool(std::string name, size_t thread_count, int niceness = 0);

  // Runs the queued closures, then joins the threads.
  ~ThreadPool() override;

  void Submit(Closure closure) override;
  size_t GetConcurrency() const override { return thread_count_; }
  std::chrono::nanoseconds GetThreadCpuTime() const override;

 private:
  // Requires `mutex_`.
  void StartThread();
  void RunClosures();

  const std::string name_;
  const size_t thread_count_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<Closure> queue_;
  // These count the started closures outside and inside a BlockingScope.
  size_t running_count_ = 0;
  size_t blocked_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sivf
