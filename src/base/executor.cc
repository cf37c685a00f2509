#include "base/executor.h"

#include <algorithm>
#include <atomic>
#include <latch>
#include <memory>

#include "base/thread_pool.h"

namespace sivf {
namespace {

// Outlives ParallelFor, because a submitted closure may start after the last
// iteration. Such a closure claims no index and does not call `body`.
struct Iterations {
  Iterations(size_t count, absl::FunctionRef<void(size_t)> body)
      : count(count), body(body), finished(static_cast<ptrdiff_t>(count)) {}

  void RunUnclaimed() {
    for (size_t index = next++; index < count; index = next++) {
      body(index);
      finished.count_down();
      ThreadPool::YieldCore();
    }
  }

  const size_t count;
  const absl::FunctionRef<void(size_t)> body;
  std::atomic<size_t> next = 0;
  std::latch finished;
};

}  // namespace

void ParallelFor(Executor& executor, size_t count,
                 absl::FunctionRef<void(size_t)> body) {
  const auto iterations = std::make_shared<Iterations>(count, body);
  for (size_t i = 1; i < std::min(count, executor.GetConcurrency()); ++i) {
    executor.Submit([iterations] { iterations->RunUnclaimed(); });
  }
  iterations->RunUnclaimed();
  iterations->finished.wait();
}

void ForEachRange(Executor& executor, size_t count, size_t range_size,
                  absl::FunctionRef<void(size_t, size_t)> body) {
  ParallelFor(executor, (count + range_size - 1) / range_size, [&](size_t i) {
    body(i * range_size, std::min(count, (i + 1) * range_size));
  });
}

}  // namespace sivf
