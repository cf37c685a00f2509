// Ways for a Task to wait. Use all of them on the loop's thread only.

#pragma once

#include <coroutine>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "absl/status/status.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "base/task.h"

namespace sivf {

// A value that one task awaits and any callback supplies. Copies share state.
template <typename T>
class Promise {
 public:
  explicit Promise(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Supplies the value unless one was supplied before. The awaiting task
  // resumes from the loop, never within this call.
  void Resolve(T value) const {
    if (state_->value.has_value()) return;
    state_->value.emplace(std::move(value));
    if (state_->awaiting) {
      state_->loop.Post([awaiting = state_->awaiting] { awaiting.resume(); });
    }
  }

  // Awaits the value; at `deadline`, resolves the promise with `timeout_value`.
  Task<T> WaitUntil(MonotonicTime deadline, T timeout_value) const {
    return Wait(*this, deadline, std::move(timeout_value));
  }

  bool await_ready() const { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> awaiting) const {
    state_->awaiting = awaiting;
  }
  T await_resume() const { return *std::move(state_->value); }

 private:
  struct State {
    explicit State(EventLoop& loop) : loop(loop) {}
    EventLoop& loop;
    std::optional<T> value;
    std::coroutine_handle<> awaiting;
  };

  static Task<T> Wait(Promise promise, MonotonicTime deadline,
                      T timeout_value) {
    EventLoop& loop = promise.state_->loop;
    const EventLoop::TimerId timer_id = loop.StartTimer(
        deadline, [promise, value = std::move(timeout_value)]() mutable {
          promise.Resolve(std::move(value));
        });
    T result = co_await promise;
    loop.CancelTimer(timer_id);
    co_return result;
  }

  std::shared_ptr<State> state_;
};

// A condition variable for tasks. Must outlive the tasks that wait on it.
class Notifier {
 public:
  explicit Notifier(EventLoop& loop) : loop_(loop) {}

  // Yields true at the next NotifyAll, or false at `deadline`.
  Task<bool> WaitUntil(MonotonicTime deadline);

  void NotifyAll();

 private:
  EventLoop& loop_;
  std::list<Promise<bool>> waiters_;
};

Task<> SleepFor(EventLoop& loop, Duration duration);

// Calls `function` on `executor` and yields its result on `loop`. The task
// stays suspended meanwhile, so `function` may capture its locals by reference.
template <typename Function>
Task<std::invoke_result_t<Function>> RunOn(EventLoop& loop, Executor& executor,
                                           Function function) {
  using Result = std::invoke_result_t<Function>;
  constexpr bool kIsVoid = std::is_void_v<Result>;
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> awaiting) {
      executor.Submit([this, awaiting] {
        if constexpr (kIsVoid) {
          function();
        } else {
          result.emplace(function());
        }
        loop.Post([awaiting] { awaiting.resume(); });
      });
    }
    EventLoop& loop;
    Executor& executor;
    Function& function;
    std::optional<std::conditional_t<kIsVoid, std::monostate, Result>> result;
  } awaiter{{}, loop, executor, function, {}};
  co_await awaiter;
  if constexpr (!kIsVoid) co_return *std::move(awaiter.result);
}

// Runs `task` up to its first suspension, and returns its future result.
template <typename T>
Promise<T> StartTask(EventLoop& loop, Task<T> task) {
  Promise<T> promise(loop);
  Spawn(loop, std::move(task),
        [promise](T result) { promise.Resolve(std::move(result)); });
  return promise;
}

// Runs `tasks` concurrently and yields their results in the same order.
template <typename T>
Task<std::vector<T>> WaitForAll(EventLoop& loop, std::vector<Task<T>> tasks) {
  std::vector<Promise<T>> promises;
  promises.reserve(tasks.size());
  for (Task<T>& task : tasks) {
    promises.push_back(StartTask(loop, std::move(task)));
  }
  std::vector<T> results;
  results.reserve(promises.size());
  for (const Promise<T>& promise : promises)
    results.push_back(co_await promise);
  co_return results;
}

// Tasks that run concurrently and may start at different times.
class TaskGroup {
 public:
  explicit TaskGroup(EventLoop& loop) : loop_(&loop) {}

  // Runs `task` up to its first suspension.
  void Start(Task<absl::Status> task);

  // Yields once all tasks have ended, with the error of the first started one
  // that failed. Call it once.
  Task<absl::Status> Join();

 private:
  EventLoop* loop_;
  std::vector<Promise<absl::Status>> statuses_;
};

// Awaits `make_task(i)` for each i in [0, `count`), at most `max_concurrency`
// at a time. Starts none after an error, and yields the first error once all
// started tasks have finished.
Task<absl::Status> RunConcurrently(
    EventLoop& loop, size_t count, size_t max_concurrency,
    std::function<Task<absl::Status>(size_t)> make_task);

}  // namespace sivf
