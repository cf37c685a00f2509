#pragma once

#include <cstddef>

#include "absl/functional/function_ref.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "base/task.h"

namespace sivf {

// Enough queries to amortize reading a tile of centroids or tail rows, and few
// enough that other requests get a thread soon.
inline constexpr size_t kChunkQueryCount = 16;

// Returns the executor for a step before or after the scans of `query_count`
// queries. An ordinary batch then waits in the threads' queue once, for its
// scans, instead of once per step. See journal/priority-steps.md.
inline Executor& SelectStepExecutor(Executor& executor, size_t query_count) {
  constexpr size_t kMaxPriorityQueryCount = 256;
  return query_count <= kMaxPriorityQueryCount ? executor.GetPriorityExecutor()
                                               : executor;
}

// Calls `body(begin, count)` on `executor` for consecutive chunks that cover
// `query_count` queries, in parallel. Yields false if it skipped chunks because
// `deadline` passed.
Task<bool> RunQueryChunks(EventLoop& loop, Executor& executor,
                          size_t query_count, MonotonicTime deadline,
                          absl::FunctionRef<void(size_t, size_t)> body);

}  // namespace sivf
