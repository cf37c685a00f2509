// Limits on concurrent work. Use them on the loop's thread only.

#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/async.h"
#include "base/disk_budget.h"
#include "base/event_loop.h"
#include "base/semaphore.h"
#include "base/status.h"
#include "base/task.h"

namespace sivf {

class TransferPacer;

// Limits the rate and the disk space of, and cancels, operations that process
// files in chunks.
class Throttle {
 public:
  // A `bytes_per_second` of 0 means no limit. An error from
  // `check_cancellation` ends the operations.
  Throttle(EventLoop& loop, uint64_t bytes_per_second,
           std::function<absl::Status()> check_cancellation,
           DiskPriority disk_priority = DiskPriority::kReclamation);

  // Also obeys `pacer` until `end_time`. Retains it.
  void SetPacer(TransferPacer& pacer, MonotonicTime end_time) {
    pacer_ = &pacer;
    pacing_end_time_ = end_time;
  }

  // Waits until the earlier bytes are within the limit, then accounts for
  // `byte_count` more. Yields the result of `check_cancellation`.
  Task<absl::Status> AdmitBytes(uint64_t byte_count);

  // Returns the size of a transfer that delays other messages only briefly, at
  // most `max_byte_count`.
  uint64_t LimitBurst(uint64_t max_byte_count) const;

  absl::Status CheckCancellation() const { return check_cancellation_(); }
  DiskPriority GetDiskPriority() const { return disk_priority_; }
  uint64_t GetAdmittedByteCount() const { return admitted_byte_count_; }

 private:
  bool IsPaced() const;

  EventLoop& loop_;
  uint64_t bytes_per_second_;
  std::function<absl::Status()> check_cancellation_;
  DiskPriority disk_priority_;
  MonotonicTime next_admission_time_;
  uint64_t admitted_byte_count_ = 0;
  TransferPacer* pacer_ = nullptr;
  MonotonicTime pacing_end_time_;
};

// Awaits `task` and stores its value in `output`.
template <typename T>
Task<absl::Status> StoreResult(Task<absl::StatusOr<T>> task, T& output) {
  SIVF_CO_ASSIGN_OR_RETURN(output, co_await task);
  co_return absl::OkStatus();
}

}  // namespace sivf
