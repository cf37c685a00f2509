#include "client/blocked_stream.h"

#include <cstdio>
#include <cstdlib>
#include <semaphore>
#include <thread>

#include "base/types.h"

namespace sivf {

void JoinThreadsOrExit(absl::FunctionRef<void()> join_threads,
                       const absl::Status& error) {
  std::binary_semaphore joined(0);
  const std::jthread watchdog([&] {
    if (joined.try_acquire_for(1s)) return;
    absl::FPrintF(stderr, "\nerror: %s\n", GetMessage(error));
    // `exit` would wait to flush the blocked stream.
    std::_Exit(EXIT_FAILURE);
  });
  join_threads();
  joined.release();
}

}  // namespace sivf
