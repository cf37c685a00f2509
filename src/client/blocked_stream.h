#pragma once

#include "absl/functional/function_ref.h"
#include "base/status.h"

namespace sivf {

// Calls `join_threads` for a command that has failed with `error` and has
// nothing left to clean up. A thread that is blocked on a pipe cannot be
// cancelled, so after a second this prints `error` and exits with status 1.
void JoinThreadsOrExit(absl::FunctionRef<void()> join_threads,
                       const absl::Status& error);

}  // namespace sivf
