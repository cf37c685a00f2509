#include "worker/concurrency.h"

#include <algorithm>
#include <deque>
#include <vector>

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

Throttle::Throttle(EventLoop& loop, uint64_t bytes_per_second,
                   std::function<absl::Status()> check_cancellation)
    : loop_(loop),
      bytes_per_second_(bytes_per_second),
      check_cancellation_(std::move(check_cancellation)),
      next_admission_time_(loop.GetTime()) {}

Task<absl::Status> Throttle::AdmitBytes(uint64_t byte_count) {
  admitted_byte_count_ += byte_count;
  if (bytes_per_second_ == 0) co_return CheckCancellation();
  constexpr Duration kCancellationPollInterval = 1s;
  const MonotonicTime admission_time =
      std::max(next_admission_time_, loop_.GetTime());
  next_admission_time_ =
      admission_time +
      Duration(Duration(1s).count() * byte_count / bytes_per_second_);
  while (loop_.GetTime() < admission_time && CheckCancellation().ok()) {
    co_await SleepFor(loop_, std::min(kCancellationPollInterval,
                                      admission_time - loop_.GetTime()));
  }
  co_return CheckCancellation();
}

uint64_t Throttle::LimitBurst(uint64_t max_byte_count) const {
  // Occupies a gigabit link for 2 ms.
  constexpr uint64_t kMaxBurstBytes = uint64_t{256} << 10;
  return bytes_per_second_ == 0 ? max_byte_count
                                : std::min(max_byte_count, kMaxBurstBytes);
}

}  // namespace sivf
