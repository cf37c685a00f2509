#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/event_loop.h"
#include "base/task.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}  // namespace boost::asio

namespace sivf {

// The event loop of a real process. Its thread is the one that calls Run; while
// no thread does, any one thread may use it.
class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop();

  // Destroys the unfinished tasks and pending closures. Requires that no
  // executor still runs a closure that refers to them.
  ~AsioEventLoop() override;

  void Post(Closure closure) override;
  TimerId StartTimer(MonotonicTime time, Closure closure) override;
  void CancelTimer(TimerId timer_id) override;
  MonotonicTime GetTime() const override;
  Duration GetBootTime() const override;
  uint64_t GenerateRandomBits() override;

  // Runs closures, timers and I/O until Stop. May be called again afterwards.
  void Run();

  // Makes the current or else the next call of Run return. Thread-safe.
  void Stop();

  // Runs the loop until `task` finishes and returns its result.
  template <typename T>
  T RunTask(Task<T> task) {
    std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
    Spawn(*this, std::move(task), [&](auto... value) {
      result.emplace(std::move(value)...);
      Stop();
    });
    do {
      Run();
    } while (!result.has_value());
    if constexpr (!std::is_void_v<T>) return *std::move(result);
  }

  boost::asio::io_context& GetIoContext();

 private:
  struct State;

  void ArmSystemTimer(MonotonicTime time);
  void RunExpiredTimers();

  const std::unique_ptr<State> state_;
};

}  // namespace sivf
