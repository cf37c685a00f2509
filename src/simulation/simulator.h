// Single-threaded execution in virtual time. A run depends only on its seed.

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "base/status.h"
#include "base/task.h"
#include "base/timer_queue.h"
#include "simulation/random.h"

namespace sivf {

class Simulator;

// The event loop of one simulated process.
class SimulatedEventLoop final : public EventLoop {
 public:
  // The loop's clock is `clock_offset` >= 0 ahead of the simulator's.
  SimulatedEventLoop(Simulator& simulator, Duration clock_offset)
      : simulator_(simulator), clock_offset_(clock_offset) {}

  void Post(Closure closure) override;
  TimerId StartTimer(MonotonicTime time, Closure closure) override;
  void CancelTimer(TimerId timer_id) override { events_.CancelTimer(timer_id); }
  MonotonicTime GetTime() const override;
  uint64_t GenerateRandomBits() override;

  // A paused loop runs nothing, but its clock advances.
  void SetPaused(bool is_paused) { is_paused_ = is_paused; }
  bool IsPaused() const { return is_paused_; }

  // Destroys the spawned tasks and pending closures, and discards all later
  // closures. Idempotent. Must not be called from a closure of this loop.
  void Terminate();

 private:
  friend class Simulator;

  Simulator& simulator_;
  const Duration clock_offset_;
  TimerQueue events_;  // In the simulator's time.
  bool is_paused_ = false;
  bool is_terminated_ = false;
};

// Runs each closure on `loop` after a random delay, and so in random order.
class SimulatedExecutor final : public Executor {
 public:
  // `delay` must outlive the executor and may change at any time.
  SimulatedExecutor(EventLoop& loop, Random& random, const DurationRange& delay)
      : loop_(loop), random_(random), delay_(delay) {}

  // Slows only this executor, from its next closure on.
  void SetExtraDelay(Duration delay) { extra_delay_ = delay; }

  void Submit(Closure closure) override {
    loop_.StartTimer(
        loop_.GetTime() + extra_delay_ + random_.GenerateDuration(delay_),
        std::move(closure));
  }
  size_t GetConcurrency() const override { return 1; }

 private:
  EventLoop& loop_;
  Random& random_;
  const DurationRange& delay_;
  Duration extra_delay_{};
};

// Runs the events of all its loops in time order. The Run methods must not be
// called from an event.
class Simulator {
 public:
  // Virtual time after which RunTask considers its task deadlocked.
  static constexpr Duration kTaskTimeout = 1h;

  explicit Simulator(uint64_t seed);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  MonotonicTime GetTime() const { return now_; }
  Random& GetRandom() { return random_; }
  uint64_t GetEventCount() const { return event_count_; }

  // Returns a loop that belongs to no node, for test drivers.
  SimulatedEventLoop& GetLoop() { return *loops_.front(); }

  // The returned loop lives as long as the simulator, even if terminated.
  SimulatedEventLoop& CreateLoop(Duration clock_offset);

  // Runs `closure` on GetLoop() after `delay`.
  void ScheduleAfter(Duration delay, Closure closure);

  // Advances the time by exactly `duration`.
  void RunFor(Duration duration);

  // Runs until `condition`, which is checked after every event, holds. Returns
  // false if `timeout` elapses first.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> condition,
                              Duration timeout);

  // Runs until `task`, spawned on `loop`, finishes, and returns its result.
  template <typename T>
  T RunTask(EventLoop& loop, Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      bool is_finished = false;
      Spawn(loop, std::move(task), [&] { is_finished = true; });
      SIVF_CHECK(RunUntil([&] { return is_finished; }, kTaskTimeout));
    } else {
      std::optional<T> result;
      Spawn(loop, std::move(task),
            [&](T value) { result.emplace(std::move(value)); });
      SIVF_CHECK(RunUntil([&] { return result.has_value(); }, kTaskTimeout));
      return *std::move(result);
    }
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return RunTask(GetLoop(), std::move(task));
  }

 private:
  friend class SimulatedEventLoop;

  // Runs the earliest event and returns true, unless it is after `end_time`.
  bool RunNextEvent(MonotonicTime end_time);

  Random random_;
  // Nonzero, so that a default-constructed time lies in the distant past.
  MonotonicTime now_{24h};
  uint64_t event_count_ = 0;
  std::vector<std::unique_ptr<SimulatedEventLoop>> loops_;
  std::vector<SimulatedEventLoop*> live_loops_;
};

}  // namespace sivf
