#pragma once

#include <chrono>
#include <cstddef>

#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"

namespace sivf {

using Closure = absl::AnyInvocable<void()>;

// Runs closures outside the event loop, in any order. Thread-safe.
class Executor {
 public:
  virtual ~Executor() = default;

  // Never runs `closure` before returning.
  virtual void Submit(Closure closure) = 0;

  // Returns an executor on the same threads whose closures tend to start before
  // those of this one. It is for the short steps of a request that also waits
  // for a long one.
  virtual Executor& GetPriorityExecutor() { return *this; }

  // Returns how many closures can run at the same time.
  virtual size_t GetConcurrency() const = 0;

  // Returns the CPU time of the calling thread so far, or always 0 if closures
  // take no real time. No result may depend on it.
  virtual std::chrono::nanoseconds GetThreadCpuTime() const { return {}; }
};

// Calls `body(i)` for each i in [0, `count`) and returns when all calls have
// returned. The calling thread takes part, so the function makes progress on a
// busy executor and may be nested.
void ParallelFor(Executor& executor, size_t count,
                 absl::FunctionRef<void(size_t)> body);

// Like ParallelFor, but calls `body(begin, end)` for the consecutive ranges of
// at most `range_size` indexes that cover [0, `count`).
void ForEachRange(Executor& executor, size_t count, size_t range_size,
                  absl::FunctionRef<void(size_t, size_t)> body);

}  // namespace sivf
