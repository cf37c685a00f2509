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

// Calls `body(begin, count)` on `executor` for consecutive chunks that cover
// `query_count` queries, in parallel. Yields false if it skipped chunks because
// `deadline` passed.
Task<bool> RunQueryChunks(EventLoop& loop, Executor& executor,
                          size_t query_count, MonotonicTime deadline,
                          absl::FunctionRef<void(size_t, size_t)> body);

}  // namespace sivf
