// The resources that this process may use.

#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

#include "base/file_system.h"

namespace sivf {

struct CgroupLimits {
  static constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

  uint64_t core_count = kUnlimited;  // The CPU quota, rounded up.
  uint64_t memory_bytes = kUnlimited;
};

// Returns the lowest limits of this process's cgroups and their ancestors, of
// version 2 or 1. Reads proc/self/cgroup and sys/fs/cgroup below `root`.
CgroupLimits ReadCgroupLimits(const Path& root = "/");

// Returns the number of cores in the CPU affinity mask, or the cgroup's quota
// if that is lower.
size_t GetAvailableCoreCount();

// Returns the machine's memory, or the cgroup's limit if that is lower.
uint64_t GetAvailableMemoryBytes();

// Returns the memory that holds nothing, not even the page cache: that of the
// machine, or the lowest that a cgroup has left. See ReadCgroupLimits for
// `root`.
uint64_t GetFreeMemoryBytes(const Path& root = "/");

// Returns the soft limit on open file descriptors.
uint64_t GetDescriptorLimit();

}  // namespace sivf
