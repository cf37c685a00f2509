#pragma once

#include <cstdint>
#include <map>

#include "absl/functional/function_ref.h"
#include "base/semaphore.h"
#include "base/status.h"
#include "base/task.h"

namespace sivf {

// Runs the passes of gets over the tails. A collection has at most one pass per
// thread in the executor, so other requests never wait behind a burst of them.
// Use it on the event loop.
class TailPassQueue {
 public:
  // Per collection and thread: about 2.5 s of work.
  static constexpr uint64_t kMaxQueuedRowCount = 256'000'000;

  TailPassQueue(EventLoop& loop, Executor& executor)
      : loop_(loop), executor_(executor) {}

  // Calls `pass`, which visits `row_count` rows, on the executor. Instead
  // yields ResourceExhausted at once if the collection's queue is full, and
  // DeadlineExceeded if the call has not started by `deadline`.
  Task<absl::Status> RunPass(CollectionId collection_id, uint64_t row_count,
                             MonotonicTime deadline,
                             absl::FunctionRef<void()> pass);

 private:
  struct Queue {
    Semaphore threads;
    size_t pass_count = 0;  // Waiting or running. Positive.
    uint64_t row_count = 0;
  };

  EventLoop& loop_;
  Executor& executor_;
  std::map<CollectionId, Queue> queues_;
};

}  // namespace sivf
