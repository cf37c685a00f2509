#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/executor.h"

namespace sivf {

// Executor with a fixed concurrency and two FIFO queues, one of which has
// priority. Callers bound the queues by admission control.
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
  Executor& GetPriorityExecutor() override { return priority_executor_; }
  size_t GetConcurrency() const override { return thread_count_; }
  std::chrono::nanoseconds GetThreadCpuTime() const override;

 private:
  class PriorityExecutor final : public Executor {
   public:
    explicit PriorityExecutor(ThreadPool& pool) : pool_(pool) {}

    void Submit(Closure closure) override {
      pool_.Enqueue(pool_.priority_queue_, std::move(closure));
    }
    size_t GetConcurrency() const override { return pool_.GetConcurrency(); }
    std::chrono::nanoseconds GetThreadCpuTime() const override {
      return pool_.GetThreadCpuTime();
    }

   private:
    ThreadPool& pool_;
  };

  void Enqueue(std::deque<Closure>& queue, Closure closure);
  // These three require `mutex_`.
  bool IsEmpty() const { return queue_.empty() && priority_queue_.empty(); }
  Closure TakeClosure();
  void StartThread();
  void RunClosures();

  const std::string name_;
  const size_t thread_count_;
  const int niceness_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<Closure> queue_;
  std::deque<Closure> priority_queue_;
  size_t overtake_count_ = 0;  // Since the last closure of `queue_` started.
  PriorityExecutor priority_executor_{*this};
  // These count the started closures outside and inside a BlockingScope.
  size_t running_count_ = 0;
  size_t blocked_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sivf
