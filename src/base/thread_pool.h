#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/queue_executor.h"

namespace sivf {

// Executor with a fixed concurrency and threads of its own.
class ThreadPool final : public QueueExecutor {
 public:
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

  size_t GetConcurrency() const override { return thread_count_; }

 private:
  void HandleSubmission(std::unique_lock<std::mutex>& lock) override;
  // These three require `mutex_`.
  void BeginBlocking() override;
  void EndBlocking() override;
  void StartThread();
  void RunClosures();
  // Requires `foreground_pool_`, and that the caller counts as paused.
  bool AreCoresOccupied() const;

  const std::string name_;
  const size_t thread_count_;
  const int niceness_;
  const ThreadPool* const foreground_pool_;
  std::condition_variable queue_changed_;
  // These count the started closures outside and inside a BlockingScope.
  // Only YieldCore reads the first without `mutex_`.
  std::atomic<size_t> running_count_ = 0;
  size_t blocked_count_ = 0;
  std::atomic<size_t> paused_count_ = 0;  // The running ones in YieldCore.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sivf
