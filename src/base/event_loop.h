#pragma once

#include <coroutine>
#include <cstdint>
#include <list>

#include "base/executor.h"
#include "base/types.h"

namespace sivf {

// The single thread on which a node's protocol logic runs, and its only source
// of time and randomness, so that a simulation can replay the logic from a
// seed. Post and GetTime are thread-safe; call the other methods on the loop's
// thread only.
class EventLoop {
 public:
  using TimerId = uint64_t;

  virtual ~EventLoop() = default;

  // Runs `closure` on the loop, after the closures posted before it.
  virtual void Post(Closure closure) = 0;

  // Runs `closure` on the loop at or after `time`. Never returns 0.
  virtual TimerId StartTimer(MonotonicTime time, Closure closure) = 0;

  // Prevents the timer's closure from running. Ignores an expired timer and 0.
  virtual void CancelTimer(TimerId timer_id) = 0;

  virtual MonotonicTime GetTime() const = 0;

  // Returns the time of a clock that, unlike GetTime, also advances while the
  // machine is suspended. Leases must use it.
  virtual Duration GetBootTime() const { return GetTime().time_since_epoch(); }

  // Returns 64 random bits, which differ between runs of a real process.
  virtual uint64_t GenerateRandomBits() = 0;

  // The unfinished coroutines that Spawn started on this loop.
  std::list<std::coroutine_handle<>>& GetSpawnedTasks() { return tasks_; }

  // Destroys all unfinished coroutines. Requires that the loop and its
  // executors never run another closure.
  void DestroySpawnedTasks() {
    // Destroying a coroutine removes it from `tasks_`.
    while (!tasks_.empty()) tasks_.back().destroy();
  }

 private:
  std::list<std::coroutine_handle<>> tasks_;
};

}  // namespace sivf
