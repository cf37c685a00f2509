#include "coordinator/fanout/query_chunks.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/async.h"

namespace sivf {
namespace {

// Runs one chunk at a time, so that each waits behind other requests' work.
Task<bool> RunRemainingChunks(EventLoop& loop, Executor& executor,
                              size_t& next_query, size_t query_count,
                              MonotonicTime deadline,
                              absl::FunctionRef<void(size_t, size_t)> body) {
  while (next_query < query_count) {
    if (loop.GetTime() >= deadline) co_return false;
    const size_t count = std::min(kChunkQueryCount, query_count - next_query);
    const size_t begin = std::exchange(next_query, next_query + count);
    const auto run_chunk = [&] {
      // The deadline may have passed in the executor's queue.
      if (loop.GetTime() >= deadline) return false;
      body(begin, count);
      return true;
    };
    if (!co_await RunOn(loop, executor, run_chunk)) co_return false;
  }
  co_return true;
}

}  // namespace

Task<bool> RunQueryChunks(EventLoop& loop, Executor& executor,
                          size_t query_count, MonotonicTime deadline,
                          absl::FunctionRef<void(size_t, size_t)> body) {
  size_t next_query = 0;
  std::vector<Task<bool>> tasks;
  while (tasks.size() < executor.GetConcurrency() &&
         tasks.size() * kChunkQueryCount < query_count) {
    tasks.push_back(RunRemainingChunks(loop, executor, next_query, query_count,
                                       deadline, body));
  }
  const std::vector<bool> outcomes =
      co_await WaitForAll(loop, std::move(tasks));
  co_return std::ranges::count(outcomes, false) == 0;
}

}  // namespace sivf
