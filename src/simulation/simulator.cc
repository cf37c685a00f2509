#include "simulation/simulator.h"

#include <algorithm>

namespace sivf {

void SimulatedEventLoop::Post(Closure closure) {
  StartTimer(GetTime(), std::move(closure));
}

EventLoop::TimerId SimulatedEventLoop::StartTimer(MonotonicTime time,
                                                  Closure closure) {
  const TimerId timer_id = events_.AddTimer(
      std::max(time, GetTime()) - clock_offset_, std::move(closure));
  if (is_terminated_) events_.CancelTimer(timer_id);
  return timer_id;
}

MonotonicTime SimulatedEventLoop::GetTime() const {
  return simulator_.GetTime() + clock_offset_;
}

uint64_t SimulatedEventLoop::GenerateRandomBits() {
  return simulator_.GetRandom().GenerateBits();
}

void SimulatedEventLoop::Terminate() {
  // The destructors of tasks and closures may add either.
  while (!GetSpawnedTasks().empty() || !events_.IsEmpty()) {
    DestroySpawnedTasks();
    while (!events_.IsEmpty()) events_.PopNextTimer();
  }
  is_terminated_ = true;
  std::erase(simulator_.live_loops_, this);
}

Simulator::Simulator(uint64_t seed) : random_(seed) { CreateLoop(0s); }

Simulator::~Simulator() {
  for (const auto& loop : loops_) loop->Terminate();
}

SimulatedEventLoop& Simulator::CreateLoop(Duration clock_offset) {
  loops_.push_back(std::make_unique<SimulatedEventLoop>(*this, clock_offset));
  return *live_loops_.emplace_back(loops_.back().get());
}

void Simulator::ScheduleAfter(Duration delay, Closure closure) {
  GetLoop().StartTimer(now_ + delay, std::move(closure));
}

void Simulator::RunFor(Duration duration) {
  (void)RunUntil([] { return false; }, duration);
}

bool Simulator::RunUntil(absl::FunctionRef<bool()> condition,
                         Duration timeout) {
  const MonotonicTime end_time = now_ + timeout;
  while (!condition()) {
    if (!RunNextEvent(end_time)) {
      now_ = end_time;
      return condition();
    }
  }
  return true;
}

bool Simulator::RunNextEvent(MonotonicTime end_time) {
  TimerQueue* earliest = nullptr;
  MonotonicTime time = end_time + Duration(1);
  for (SimulatedEventLoop* loop : live_loops_) {
    if (!loop->is_paused_ && loop->events_.GetNextTime() < time) {
      earliest = &loop->events_;
      time = earliest->GetNextTime();
    }
  }
  if (earliest == nullptr) return false;
  // The events of a resumed loop are overdue.
  now_ = std::max(now_, time);
  ++event_count_;
  earliest->PopNextTimer()();
  return true;
}

}  // namespace sivf
