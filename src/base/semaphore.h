#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/event_loop.h"
#include "base/task.h"

namespace sivf {

// A counting semaphore for the tasks of one event loop. Copies share state.
class Semaphore {
  struct State;

 public:
  // Releases its units when destroyed.
  class Permit {
   public:
    Permit(std::shared_ptr<State> state, uint64_t unit_count)
        : state_(std::move(state)), unit_count_(unit_count) {}
    Permit(Permit&&) = default;
    Permit& operator=(Permit&&) = delete;
    ~Permit();

   private:
    std::shared_ptr<State> state_;
    uint64_t unit_count_;
  };

  Semaphore(EventLoop& loop, uint64_t capacity);

  // Yields one unit, in the order of the calls.
  Task<Permit> Acquire();

  // Returns nullopt if fewer than `unit_count` units are free.
  std::optional<Permit> TryAcquire(uint64_t unit_count = 1);

  uint64_t GetCapacity() const;
  bool IsIdle() const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace sivf
