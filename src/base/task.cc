#include "base/task.h"

#include <list>

namespace sivf {
namespace {

// A coroutine that starts at once, frees itself, and is listed in its loop's
// spawned tasks in between.
struct SpawnedTask {
  class promise_type {
   public:
    promise_type(EventLoop& loop, Task<>& /*task*/)
        : tasks_(loop.GetSpawnedTasks()),
          position_(tasks_.insert(
              tasks_.end(),
              std::coroutine_handle<promise_type>::from_promise(*this))) {}
    ~promise_type() { tasks_.erase(position_); }

    SpawnedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

   private:
    std::list<std::coroutine_handle<>>& tasks_;
    std::list<std::coroutine_handle<>>::iterator position_;
  };
};

SpawnedTask RunSpawnedTask(EventLoop& /*loop*/, Task<> task) { co_await task; }

}  // namespace

void Spawn(EventLoop& loop, Task<> task) {
  RunSpawnedTask(loop, std::move(task));
}

}  // namespace sivf
