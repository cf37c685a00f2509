#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <utility>

namespace sivf {
namespace {

void LowerThreadPriority(int niceness) {
  // A batch thread does not preempt the thread that wakes it.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  setpriority(PRIO_PROCESS, gettid(), niceness);
}

}  // namespace

ThreadPool::ThreadPool(const std::string& name, size_t thread_count,
                       int niceness)
    : thread_count_(thread_count) {
  for (size_t i = 0; i < thread_count; ++i) {
    threads_.emplace_back([this, name, niceness] {
      pthread_setname_np(pthread_self(), name.c_str());
      if (niceness != 0) LowerThreadPriority(niceness);
      RunClosures();
    });
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  queue_changed_.notify_all();
  threads_.clear();
}

std::chrono::nanoseconds ThreadPool::GetThreadCpuTime() const {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::nanoseconds(time.tv_nsec);
}

void ThreadPool::Submit(Closure closure) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(closure));
  }
  queue_changed_.notify_one();
}

void ThreadPool::RunClosures() {
  while (true) {
    std::unique_lock lock(mutex_);
    queue_changed_.wait(lock,
                        [this] { return is_stopping_ || !queue_.empty(); });
    if (queue_.empty()) return;
    Closure closure = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    closure();
  }
}

}  // namespace sivf
