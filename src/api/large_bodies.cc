#include "api/large_bodies.h"

#include <atomic>
#include <memory>
#include <utility>

#include "api/connection_limits.h"

namespace sivf {

void ScheduleLargeEncoding(
    const HttpServerContext& context, size_t refusable_bytes,
    std::optional<MonotonicTime> search_deadline,
    absl::AnyInvocable<void(MemoryBudget::Reservation)> encode,
    absl::AnyInvocable<void(const absl::Status&)> refuse) {
  auto reservation = ReserveResponse(context, refusable_bytes);
  if (!reservation.ok()) return refuse(reservation.status());
  Closure run_encoding = [encode = std::move(encode),
                          reservation = *std::move(reservation)]() mutable {
    encode(std::move(reservation));
  };
  Executor& executor =
      GetLargeBodyExecutor(context, search_deadline.has_value());
  if (!search_deadline.has_value()) {
    return executor.Submit(std::move(run_encoding));
  }

  // The first thread to set it responds. The connection may then end, so the
  // other one must not call its function.
  const auto is_claimed = std::make_shared<std::atomic<bool>>(false);
  Closure expire = [is_claimed, refuse = std::move(refuse)]() mutable {
    if (is_claimed->exchange(true)) return;
    refuse(absl::DeadlineExceededError(
        "the search's result was not encoded in timeout_ms"));
  };
  EventLoop& loop = context.loop;
  if (loop.GetTime() >= *search_deadline) return expire();
  const EventLoop::TimerId timer_id =
      loop.StartTimer(*search_deadline, std::move(expire));
  executor.Submit([&loop, timer_id, is_claimed,
                   run_encoding = std::move(run_encoding)]() mutable {
    if (is_claimed->exchange(true)) return;
    loop.Post([&loop, timer_id] { loop.CancelTimer(timer_id); });
    run_encoding();
  });
}

}  // namespace sivf
