#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/resource_limits.h"

namespace sivf {
namespace {

using Clock = std::chrono::steady_clock;

thread_local ThreadPool* current_pool = nullptr;

// Of YieldCore.
constexpr auto kMinYieldInterval = std::chrono::milliseconds(1);
constexpr auto kPollInterval = std::chrono::milliseconds(2);
constexpr auto kMaxPauseDuration = std::chrono::milliseconds(250);

// The affinity and the quota may change, but reading them opens files.
size_t GetRecentCoreCount() {
  constexpr auto kMaxAge = std::chrono::seconds(1);
  thread_local size_t core_count = 0;
  thread_local Clock::time_point expiration_time;
  if (const auto now = Clock::now(); now >= expiration_time) {
    core_count = GetAvailableCoreCount();
    expiration_time = now + kMaxAge;
  }
  return core_count;
}

void LowerThreadPriority(int niceness) {
  // A batch thread does not preempt the thread that wakes it.
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
  setpriority(PRIO_PROCESS, gettid(), niceness);
}

}  // namespace

void ThreadPool::BeginBlocking() {
  --running_count_;
  ++blocked_count_;
  if (!is_stopping_ &&
      threads_.size() < std::min(thread_count_ + blocked_count_,
                                 thread_count_ * kMaxThreadFactor)) {
    try {
      StartThread();
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
      // At the limit of processes, only throughput is lost.
    }
  }
  if (!IsEmpty()) queue_changed_.notify_one();
}

void ThreadPool::EndBlocking() {
  --blocked_count_;
  ++running_count_;
}

ThreadPool::ThreadPool(std::string name, size_t thread_count, int niceness,
                       const ThreadPool* foreground_pool)
    : name_(std::move(name)),
      thread_count_(thread_count),
      niceness_(niceness),
      foreground_pool_(foreground_pool) {
  const std::lock_guard lock(mutex_);
  for (size_t i = 0; i < thread_count; ++i) StartThread();
}

void ThreadPool::StartThread() {
  threads_.emplace_back([this] {
    pthread_setname_np(pthread_self(), name_.c_str());
    if (niceness_ != 0) LowerThreadPriority(niceness_);
    current_pool = this;
    AdoptThread();
    RunClosures();
  });
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  queue_changed_.notify_all();
  threads_.clear();
}

bool ThreadPool::YieldCore() {
  thread_local Clock::time_point next_yield_time;
  thread_local std::chrono::nanoseconds previous_cpu_time{};
  if (current_pool == nullptr || current_pool->foreground_pool_ == nullptr) {
    return false;
  }
  ThreadPool& pool = *current_pool;
  const Clock::time_point start_time = Clock::now();
  if (start_time < next_yield_time) return false;
  const Clock::time_point end_time =
      start_time +
      std::min<Clock::duration>(
          kMaxPauseDuration,
          kMaxPauseFactor * (pool.GetThreadCpuTime() - previous_cpu_time));
  bool has_paused = false;
  Clock::time_point now = start_time;
  ++pool.paused_count_;
  for (; now < end_time && pool.AreCoresOccupied(); now = Clock::now()) {
    std::this_thread::sleep_until(std::min(now + kPollInterval, end_time));
    has_paused = true;
  }
  --pool.paused_count_;
  previous_cpu_time = pool.GetThreadCpuTime();
  next_yield_time = now + kMinYieldInterval;
  return has_paused;
}

bool ThreadPool::AreCoresOccupied() const {
  const size_t foreground_count = foreground_pool_->running_count_;
  return foreground_count > 0 && foreground_count + running_count_ >=
                                     GetRecentCoreCount() + paused_count_;
}

void ThreadPool::HandleSubmission(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  queue_changed_.notify_one();
}

void ThreadPool::RunClosures() {
  std::unique_lock lock(mutex_);
  while (true) {
    queue_changed_.wait(lock, [this] {
      return IsEmpty() ? is_stopping_ : running_count_ < thread_count_;
    });
    if (IsEmpty()) break;
    Closure closure = TakeClosure();
    ++running_count_;
    lock.unlock();
    YieldCore();
    closure();
    closure = nullptr;  // Its destructor may call Submit.
    lock.lock();
    --running_count_;
  }
  // Spare threads may have waited while the queue was not empty.
  queue_changed_.notify_all();
}

}  // namespace sivf
