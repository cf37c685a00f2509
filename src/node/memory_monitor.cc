#include "node/memory_monitor.h"

#include <unistd.h>

#include <cstddef>
#include <fstream>
#include <thread>

#include "base/types.h"

// Null unless the program is linked with jemalloc.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value,
                                     size_t* old_size, void* new_value,
                                     size_t new_size);

namespace sivf {
namespace {

constexpr Duration kCheckInterval = 50ms;

// 4096 is MALLCTL_ARENAS_ALL.
constexpr const char* kPurgeCommand = "arena.4096.purge";

// Returns 0 if the size is unreadable.
uint64_t ReadAnonymousBytes() {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  uint64_t file_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >>
      resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * sysconf(_SC_PAGESIZE);
}

[[noreturn]] void MonitorMemory(uint64_t memory_bytes) {
  while (true) {
    std::this_thread::sleep_for(kCheckInterval);
    if (ReadAnonymousBytes() > memory_bytes / 2) {
      mallctl(kPurgeCommand, nullptr, nullptr, nullptr, 0);
    }
  }
}

}  // namespace

void StartMemoryMonitor(uint64_t memory_bytes) {
  if (mallctl != nullptr) std::thread(MonitorMemory, memory_bytes).detach();
}

}  // namespace sivf
