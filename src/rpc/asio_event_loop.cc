#include "rpc/asio_event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <ctime>
#include <random>

#include "base/status.h"
#include "base/timer_queue.h"
#include "rpc/lease_clock.h"

namespace sivf {
namespace {

std::mt19937_64 CreateRandomEngine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

// All timers share one system timer, which is rearmed only for an earlier time,
// so starting and cancelling a timer usually makes no system call.
struct AsioEventLoop::State {
  TimerQueue timers;
  MonotonicTime armed_time = MonotonicTime::max();
  std::mt19937_64 random_engine = CreateRandomEngine();
  LeaseClock lease_clock;
  bool is_destroying = false;
  std::optional<boost::asio::io_context> io_context{std::in_place,
                                                    /*concurrency_hint=*/1};
  std::optional<boost::asio::steady_timer> system_timer{std::in_place,
                                                        *io_context};
};

AsioEventLoop::AsioEventLoop() : state_(std::make_unique<State>()) {}

AsioEventLoop::~AsioEventLoop() {
  // Tasks and timers own sockets, which need the I/O context; its handlers own
  // objects whose destructors use this loop.
  state_->is_destroying = true;
  DestroySpawnedTasks();
  while (!state_->timers.IsEmpty()) state_->timers.PopNextTimer();
  state_->system_timer.reset();
  state_->io_context.reset();
}

void AsioEventLoop::Post(Closure closure) {
  if (state_->is_destroying) return;
  boost::asio::post(GetIoContext(), std::move(closure));
}

EventLoop::TimerId AsioEventLoop::StartTimer(MonotonicTime time,
                                             Closure closure) {
  const TimerId timer_id = state_->timers.AddTimer(time, std::move(closure));
  ArmSystemTimer(time);
  return timer_id;
}

void AsioEventLoop::CancelTimer(TimerId timer_id) {
  state_->timers.CancelTimer(timer_id);
}

MonotonicTime AsioEventLoop::GetTime() const {
  return std::chrono::steady_clock::now();
}

Duration AsioEventLoop::GetBootTime() const {
  timespec time{};
  SIVF_CHECK(clock_gettime(CLOCK_BOOTTIME, &time) == 0);
  return state_->lease_clock.AdvanceTime(
      std::chrono::seconds(time.tv_sec) +
          std::chrono::nanoseconds(time.tv_nsec),
      std::chrono::system_clock::now().time_since_epoch());
}

uint64_t AsioEventLoop::GenerateRandomBits() { return state_->random_engine(); }

void AsioEventLoop::Run() {
  {
    // Releasing the last unit of work stops the context, so restart it after.
    const auto work_guard = boost::asio::make_work_guard(GetIoContext());
    GetIoContext().run();
  }
  GetIoContext().restart();
}

void AsioEventLoop::Stop() { GetIoContext().stop(); }

boost::asio::io_context& AsioEventLoop::GetIoContext() {
  return *state_->io_context;
}

void AsioEventLoop::ArmSystemTimer(MonotonicTime time) {
  if (time >= state_->armed_time || state_->is_destroying) return;
  state_->armed_time = time;
  state_->system_timer->expires_at(time);
  state_->system_timer->async_wait([this](boost::system::error_code error) {
    if (!error) RunExpiredTimers();
  });
}

void AsioEventLoop::RunExpiredTimers() {
  const MonotonicTime now = GetTime();
  while (state_->timers.GetNextTime() <= now) state_->timers.PopNextTimer()();
  state_->armed_time = MonotonicTime::max();
  ArmSystemTimer(state_->timers.GetNextTime());
}

}  // namespace sivf
