#pragma once

#include <atomic>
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

  // YieldCore pauses for at most this multiple of the CPU time that the thread
  // has used since its previous opportunity to pause, so no closure starves.
  static constexpr int kMaxPauseFactor = 8;

  // `name` appears in profilers. Unless `niceness` is 0, the threads run as
  // batch threads with that Unix nice value. They yield their cores to
  // `foreground_pool`, which must be null or outlive this pool.
  ThreadPool(std::string name, size_t thread_count, int niceness = 0,
             const ThreadPool* foreground_pool = nullptr);

  // Runs the queued closures, then joins the threads.
  ~ThreadPool() override;

  // If the calling thread's pool has a foreground pool, pauses while that one
  // runs a closure and the other closures of both occupy all available cores.
  // Returns whether it paused. A pool calls it before each closure, and a long
  // closure should call it every few milliseconds. A niceness does not suffice:
  // Linux queues two foreground threads on one core while a background thread
  // has another to itself. See journal/background-scheduling.md.
  static bool YieldCore();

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
  // Requires `foreground_pool_`, and that the caller counts as paused.
  bool AreCoresOccupied() const;

  const std::string name_;
  const size_t thread_count_;
  const int niceness_;
  const ThreadPool* const foreground_pool_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<Closure> queue_;
  std::deque<Closure> priority_queue_;
  size_t overtake_count_ = 0;  // Since the last closure of `queue_` started.
  PriorityExecutor priority_executor_{*this};
  // These count the started closures outside and inside a BlockingScope.
  // Only YieldCore reads the first without `mutex_`.
  std::atomic<size_t> running_count_ = 0;
  size_t blocked_count_ = 0;
  std::atomic<size_t> paused_count_ = 0;  // The running ones in YieldCore.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sivf
