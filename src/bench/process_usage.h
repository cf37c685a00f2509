#pragma once

#include <sys/types.h>

#include <cstdint>
#include <span>

#include "base/types.h"

namespace sivf {

struct ProcessUsage {
  Duration cpu_time{};  // User and system time of all threads.
  // Resident memory: private, and mapped from files, which can be evicted.
  uint64_t anonymous_bytes = 0;
  uint64_t file_bytes = 0;
};

// Returns the sum over those of the processes on this machine that exist.
ProcessUsage MeasureProcessUsage(std::span<const pid_t> pids);

}  // namespace sivf
