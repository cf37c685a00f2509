#pragma once

#include <cstddef>

#include "absl/functional/function_ref.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "base/task.h"

namespace sivf {

// Calls `body(begin, count)` on `executor` for consecutive chunks that cover
// `query_count` queries, in parallel. Yields false if it skipped chunks because
// `deadline` passed.
Task<bool> RunQueryChunks(EventLoop& loop, Executor& executor,
                          size_t query_count, MonotonicTime deadline,
                          absl::FunctionRef<void(size_t, size_t)> body);

}  // namespace sivf
