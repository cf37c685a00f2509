#pragma once

#include <deque>
#include <mutex>

#include "base/executor.h"

namespace sivf {

// Base of the executors with real threads. It has two FIFO queues, one of which
// has priority. Callers bound the queues by admission control.
class QueueExecutor : public Executor {
 public:
  // While it exists, the calling thread waits for the disk, and its executor,
  // if it has one, may start another closure on a spare thread. Must not be
  // nested.
  class BlockingScope {
   public:
    BlockingScope();
    BlockingScope(const BlockingScope&) = delete;
    BlockingScope& operator=(const BlockingScope&) = delete;
    ~BlockingScope();
  };

  // Bounds the started closures, including the blocked ones, per unit of
  // concurrency.
  static constexpr size_t kMaxThreadFactor = 4;

  void Submit(Closure closure) final { Enqueue(queue_, std::move(closure)); }
  Executor& GetPriorityExecutor() final { return priority_executor_; }
  std::chrono::nanoseconds GetThreadCpuTime() const final;

 protected:
  // Makes a BlockingScope of the calling thread refer to this executor.
  void AdoptThread();

  // Called after a closure was queued. `lock` holds `mutex_`, and may be
  // unlocked.
  virtual void HandleSubmission(std::unique_lock<std::mutex>& lock) = 0;

  // These four require `mutex_`. BlockingScope calls the first two.
  virtual void BeginBlocking() = 0;
  virtual void EndBlocking() = 0;
  bool IsEmpty() const { return queue_.empty() && priority_queue_.empty(); }
  Closure TakeClosure();

  std::mutex mutex_;

 private:
  class PriorityExecutor final : public Executor {
   public:
    explicit PriorityExecutor(QueueExecutor& owner) : owner_(owner) {}

    void Submit(Closure closure) override {
      owner_.Enqueue(owner_.priority_queue_, std::move(closure));
    }
    size_t GetConcurrency() const override { return owner_.GetConcurrency(); }
    std::chrono::nanoseconds GetThreadCpuTime() const override {
      return owner_.GetThreadCpuTime();
    }

   private:
    QueueExecutor& owner_;
  };

  void Enqueue(std::deque<Closure>& queue, Closure closure);

  std::deque<Closure> queue_;
  std::deque<Closure> priority_queue_;
  size_t overtake_count_ = 0;  // Since the last closure of `queue_` started.
  PriorityExecutor priority_executor_{*this};
};

}  // namespace sivf
