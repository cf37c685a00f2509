// The coroutine type of code that runs on an EventLoop.
//
// Tasks are not cancelled: every wait has a deadline or ends when its owner
// stops. A reference parameter must outlive the task, which holds whenever the
// caller awaits the task within the calling expression. A coroutine lambda must
// not capture, because its closure is destroyed before the task runs.

#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/event_loop.h"

namespace sivf {
namespace internal {

template <typename T>
struct TaskResult {
  void return_value(T returned) { value.emplace(std::move(returned)); }
  T Take() { return *std::move(value); }
  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void Take() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited and yields a T. Await it once.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskResult<T> {
    struct ResumeAwaiting : std::suspend_always {
      std::coroutine_handle<> await_suspend(
          std::coroutine_handle<promise_type> finished) noexcept {
        return finished.promise().awaiting;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() { return {}; }
    ResumeAwaiting final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> awaiting;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> awaiting) {
    handle_.promise().awaiting = awaiting;
    return handle_;
  }
  T await_resume() { return handle_.promise().Take(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Runs `task` up to its first suspension and lets it continue unattended.
// `loop` owns it until it finishes.
void Spawn(EventLoop& loop, Task<> task);

// The same, then calls `callback` with the task's result.
template <typename T, typename Callback>
void Spawn(EventLoop& loop, Task<T> task, Callback callback) {
  Spawn(loop, [](Task<T> awaited, Callback on_result) -> Task<> {
    if constexpr (std::is_void_v<T>) {
      co_await awaited;
      on_result();
    } else {
      on_result(co_await awaited);
    }
  }(std::move(task), std::move(callback)));
}

}  // namespace sivf
