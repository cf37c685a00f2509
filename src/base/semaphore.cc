#include "base/semaphore.h"

#include <deque>

#include "base/async.h"

namespace sivf {

struct Semaphore::State {
  EventLoop& loop;
  uint64_t capacity = 0;
  uint64_t used_count = 0;
  std::deque<Promise<bool>> waiters;  // Empty unless all units are used.
};

Semaphore::Permit::~Permit() {
  if (!state_) return;
  state_->used_count -= unit_count_;
  while (!state_->waiters.empty() && state_->used_count < state_->capacity) {
    ++state_->used_count;
    state_->waiters.front().Resolve(true);
    state_->waiters.pop_front();
  }
}

Semaphore::Semaphore(EventLoop& loop, uint64_t capacity)
    : state_(std::make_shared<State>(loop, capacity)) {}

Task<Semaphore::Permit> Semaphore::Acquire() {
  if (std::optional<Permit> permit = TryAcquire()) co_return *std::move(permit);
  const std::shared_ptr<State> state = state_;
  const Promise<bool> grant = state->waiters.emplace_back(state->loop);
  co_await grant;
  co_return Permit(state, 1);
}

std::optional<Semaphore::Permit> Semaphore::TryAcquire(uint64_t unit_count) {
  if (unit_count > state_->capacity - state_->used_count) return std::nullopt;
  state_->used_count += unit_count;
  return Permit(state_, unit_count);
}

uint64_t Semaphore::GetCapacity() const { return state_->capacity; }

bool Semaphore::IsIdle() const { return state_->used_count == 0; }

}  // namespace sivf
