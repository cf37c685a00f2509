#include "base/resource_limits.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include "absl/strings/str_split.h"
#include "base/status.h"

namespace sivf {
namespace {

// Returns the leading positive numbers of the file at `path`. An absent limit
// is a missing file, "max" or -1, so it yields none.
std::vector<uint64_t> ReadPositiveNumbers(const Path& path) {
  std::ifstream file(path);
  std::vector<uint64_t> numbers;
  for (int64_t number = 0; file >> number && number > 0;) {
    numbers.push_back(number);
  }
  return numbers;
}

// Returns the lowest number in the files `names`, or kUnlimited.
uint64_t ReadLowestNumber(const Path& directory,
                          std::initializer_list<const char*> names) {
  uint64_t lowest = CgroupLimits::kUnlimited;
  for (const char* name : names) {
    for (const uint64_t number : ReadPositiveNumbers(directory / name)) {
      lowest = std::min(lowest, number);
    }
  }
  return lowest;
}

uint64_t ReadMemoryLimit(const Path& directory) {
  return ReadLowestNumber(
      directory, {"memory.max", "memory.high", "memory.limit_in_bytes"});
}

// Lowers `limits` to those of the cgroup at `directory`.
void ApplyCgroup(const Path& directory, CgroupLimits& limits) {
  std::vector<uint64_t> quota_and_period;
  for (const char* name :
       {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
    std::ranges::copy(ReadPositiveNumbers(directory / name),
                      std::back_inserter(quota_and_period));
  }
  if (quota_and_period.size() == 2) {
    limits.core_count =
        std::min(limits.core_count,
                 ((quota_and_period[0] - 1) / quota_and_period[1]) + 1);
  }
  limits.memory_bytes =
      std::min(limits.memory_bytes, ReadMemoryLimit(directory));
}

// Returns the directories of this process's cgroups and their ancestors.
std::vector<Path> ListCgroups(const Path& root) {
  std::vector<Path> directories;
  std::ifstream memberships(root / "proc/self/cgroup");
  // A line is "hierarchy:controllers:path", without controllers in version 2.
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::MaxSplits(':', 2));
    for (const absl::string_view controller :
         absl::StrSplit(fields.at(1), ',')) {
      // A container may see only its own cgroup, at the mount point.
      Path directory = root / "sys/fs/cgroup" / std::string(controller);
      directories.push_back(directory);
      for (const Path& component : Path(fields.at(2)).relative_path()) {
        directories.push_back(directory /= component);
      }
    }
  }
  return directories;
}

}  // namespace

CgroupLimits ReadCgroupLimits(const Path& root) {
  CgroupLimits limits;
  for (const Path& directory : ListCgroups(root))
    ApplyCgroup(directory, limits);
  return limits;
}

size_t GetAvailableCoreCount() {
  // The call fails unless the set has a bit for each possible CPU. One
  // cpu_set_t has 1,024 bits, and Linux supports 8,192 CPUs.
  std::vector<cpu_set_t> cores(64);
  const size_t byte_count = cores.size() * sizeof(cpu_set_t);
  SIVF_CHECK(sched_getaffinity(0, byte_count, cores.data()) == 0);
  return std::min<uint64_t>(CPU_COUNT_S(byte_count, cores.data()),
                            ReadCgroupLimits().core_count);
}

uint64_t GetAvailableMemoryBytes() {
  return std::min<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE),
                            ReadCgroupLimits().memory_bytes);
}

uint64_t GetFreeMemoryBytes(const Path& root) {
  uint64_t free_bytes = sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const Path& directory : ListCgroups(root)) {
    const uint64_t limit = ReadMemoryLimit(directory);
    if (limit == CgroupLimits::kUnlimited) continue;
    const uint64_t used_bytes = ReadLowestNumber(
        directory, {"memory.current", "memory.usage_in_bytes"});
    free_bytes = std::min(free_bytes, limit - std::min(limit, used_bytes));
  }
  return free_bytes;
}

uint64_t GetDescriptorLimit() {
  rlimit limit{};
  SIVF_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return limit.rlim_cur;
}

}  // namespace sivf
