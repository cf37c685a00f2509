#pragma once

#include <cstdint>

namespace sivf {

// Starts a thread that returns freed pages to the kernel while the process's
// anonymous memory exceeds half of `memory_bytes`. jemalloc otherwise keeps
// them for 10 s, and separately for each thread's arena. Does nothing with
// another allocator.
void StartMemoryMonitor(uint64_t memory_bytes);

}  // namespace sivf
