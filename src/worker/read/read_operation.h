// What the operations of ReadSegments share. Each moves from the loop to the
// query executor, and back when its response is complete.

#pragma once

#include <atomic>
#include <coroutine>
#include <cstdint>
#include <vector>

#include "cluster/node_context.h"
#include "metadata/snapshot.h"
#include "worker/live_segment.h"

namespace sivf {

// Awaiting it continues the task at the end of the executor's queue. The task
// must await ResumeOnLoop before it touches the loop's state or finishes.
struct ResumeOnExecutor : std::suspend_always {
  explicit ResumeOnExecutor(Executor& executor) : executor(executor) {}
  void await_suspend(std::coroutine_handle<> task) const {
    executor.Submit([task] { task.resume(); });
  }
  Executor& executor;
};

struct ResumeOnLoop : std::suspend_always {
  explicit ResumeOnLoop(EventLoop& loop) : loop(loop) {}
  void await_suspend(std::coroutine_handle<> task) const {
    loop.Post([task] { task.resume(); });
  }
  EventLoop& loop;
};

// The estimated cost of finding an ID in a segment, in bytes read.
inline constexpr uint64_t kRowSearchBytes = 1024;

// The inputs of one request. Thread-safe once the operation has started.
struct ReadOperation {
  // Records that `segment` failed a checksum. Returns the error for the caller,
  // which can read another copy.
  absl::Status ReportCorruption(const LiveSegment& segment,
                                const absl::Status& error) {
    corrupt_segment = &segment;
    return absl::UnavailableError(absl::StrFormat(
        "the copy of segment %d on node %s is corrupt: %s",
        segment.info->segment_id(), node.node_id, GetMessage(error)));
  }

  Executor& GetExecutor() const {
    return is_background ? node.background_executor : node.query_executor;
  }

  // These enclose each stay of a task on a thread of the executor.
  void BeginCpuTime() const { cpu_time_ns -= GetBackgroundClock(); }
  void EndCpuTime() const { cpu_time_ns += GetBackgroundClock(); }

  int64_t GetBackgroundClock() const {
    return is_background ? GetExecutor().GetThreadCpuTime().count() : 0;
  }

  const NodeContext& node;
  bool is_background = false;  // Selects the background executor.
  Snapshot snapshot;
  std::vector<LiveSegment> segments;
  std::atomic<bool> is_expired = false;
  std::atomic<const LiveSegment*> corrupt_segment = nullptr;
  mutable std::atomic<int64_t> cpu_time_ns = 0;  // Only if `is_background`.
};

// Shares a thread of the query executor among requests, in round-robin order.
// Work is estimated in bytes read, since executors have no clock.
class TimeSlice {
 public:
  // About a millisecond at the memory bandwidth of one core.
  static constexpr uint64_t kMaxBytes = uint64_t{8} << 20;

  explicit TimeSlice(const ReadOperation& operation) : operation_(operation) {}

  // Lets the queued requests run first if a step of `byte_count` exceeds this
  // slice. Yields DeadlineExceeded if the request has expired.
  Task<absl::Status> BeginStep(uint64_t byte_count) {
    if (used_byte_count_ > 0 && used_byte_count_ + byte_count > kMaxBytes) {
      used_byte_count_ = 0;
      operation_.EndCpuTime();
      co_await ResumeOnExecutor(operation_.GetExecutor());
      operation_.BeginCpuTime();
    }
    used_byte_count_ += byte_count;
    if (!operation_.is_expired) co_return absl::OkStatus();
    co_return absl::DeadlineExceededError(absl::StrFormat(
        "the read expired in the queue of node %s", operation_.node.node_id));
  }

  // Charges work that the estimate of the last step did not cover.
  void AddWork(uint64_t byte_count) { used_byte_count_ += byte_count; }

 private:
  const ReadOperation& operation_;
  uint64_t used_byte_count_ = 0;
};

// Awaits `task` on the executor of `read` and yields its result on the loop.
template <typename T>
Task<T> AwaitOnExecutor(const ReadOperation& read, Task<T> task) {
  co_await ResumeOnExecutor(read.GetExecutor());
  read.BeginCpuTime();
  T result = co_await task;
  read.EndCpuTime();
  co_await ResumeOnLoop(read.node.loop);
  co_return result;
}

}  // namespace sivf
