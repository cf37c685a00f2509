#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/executor.h"

namespace sivf {

// Executor with a fixed number of threads and one FIFO queue. Callers bound the
// queue by admission control.
class ThreadPool final : public Executor {
 public:
  // `name` appears in profilers. Unless `niceness` is 0, the threads run as
  // batch threads with that Unix nice value.
  ThreadPool(const std::string& name, size_t thread_count, int niceness = 0);

  // Runs the queued closures, then joins the threads.
  ~ThreadPool() override;

  void Submit(Closure closure) override;
  size_t GetConcurrency() const override { return thread_count_; }
  std::chrono::nanoseconds GetThreadCpuTime() const override;

 private:
  void RunClosures();

  const size_t thread_count_;
  std::mutex mutex_;
  std::condition_variable queue_changed_;
  std::deque<Closure> queue_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace sivf
