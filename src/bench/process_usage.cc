#include "bench/process_usage.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "absl/strings/str_format.h"

namespace sivf {

ProcessUsage MeasureProcessUsage(std::span<const pid_t> pids) {
  const uint64_t page_bytes = sysconf(_SC_PAGESIZE);
  ProcessUsage usage;
  for (const pid_t pid : pids) {
    clockid_t clock = 0;
    timespec time = {};
    if (clock_getcpuclockid(pid, &clock) == 0 &&
        clock_gettime(clock, &time) == 0) {
      usage.cpu_time += (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
    }
    uint64_t virtual_pages = 0;
    uint64_t resident_pages = 0;
    uint64_t file_pages = 0;
    std::ifstream statm(absl::StrFormat("/proc/%d/statm", pid));
    if (statm >> virtual_pages >> resident_pages >> file_pages) {
      usage.anonymous_bytes += (resident_pages - file_pages) * page_bytes;
      usage.file_bytes += file_pages * page_bytes;
    }
  }
  return usage;
}

}  // namespace sivf
