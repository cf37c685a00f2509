#include "base/mapping_guard.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <iterator>
#include <map>
#include <mutex>

#include "base/status.h"

namespace sivf {
namespace {

std::atomic<uint64_t> replaced_page_count = 0;

// The handler may lock `mutex`: the signal interrupts the thread that reads the
// mapping, and no thread does so while it holds `mutex`.
struct GuardedMappings {
  std::mutex mutex;
  std::map<const char*, const char*> ends_by_begin;
};

GuardedMappings& GetGuardedMappings() {
  static auto* const mappings = new GuardedMappings;
  return *mappings;
}

bool IsGuarded(const char* address) {
  auto& [mutex, ends_by_begin] = GetGuardedMappings();
  const std::scoped_lock lock(mutex);
  const auto next = ends_by_begin.upper_bound(address);
  return next != ends_by_begin.begin() && address < std::prev(next)->second;
}

bool ReplacePage(char* address) {
  ++replaced_page_count;
  const size_t page_size = getpagesize();
  return mmap(address - (reinterpret_cast<uintptr_t>(address) % page_size),
              page_size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1,
              0) != MAP_FAILED;
}

void HandleBusError(int signal_number, siginfo_t* info, void* /*context*/) {
  auto* const address = static_cast<char*>(info->si_addr);
  if (info->si_code == BUS_ADRERR && IsGuarded(address) &&
      ReplacePage(address)) {
    return;
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

void InstallHandler() {
  struct sigaction action{};
  action.sa_sigaction = HandleBusError;
  action.sa_flags = SA_SIGINFO;
  SIVF_CHECK(sigaction(SIGBUS, &action, nullptr) == 0);
}

}  // namespace

void AddGuardedMapping(std::string_view mapping) {
  auto& [mutex, ends_by_begin] = GetGuardedMappings();
  static std::once_flag is_installed;
  std::call_once(is_installed, InstallHandler);
  const std::scoped_lock lock(mutex);
  ends_by_begin[mapping.data()] = mapping.data() + mapping.size();
}

void RemoveGuardedMapping(std::string_view mapping) {
  auto& [mutex, ends_by_begin] = GetGuardedMappings();
  const std::scoped_lock lock(mutex);
  ends_by_begin.erase(mapping.data());
}

uint64_t GetReplacedPageCount() { return replaced_page_count; }

}  // namespace sivf
