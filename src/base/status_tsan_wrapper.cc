// Debian's Abseil is not instrumented, so ThreadSanitizer misses the atomic
// decrement of a status's reference count. It would report the deletion of a
// status as a race with another thread's earlier read of a copy. Only its build
// links this wrapper, which makes their order visible.

#include <array>
#include <cstdint>
#include <mutex>

namespace sivf {

void ReleaseStatus(uintptr_t representation) asm(
    "__real_" SIVF_STATUS_RELEASE_SYMBOL);
// NOLINTNEXTLINE(misc-use-internal-linkage): the linker redirects calls to it.
void ReleaseStatusUnderLock(uintptr_t representation) asm(
    "__wrap_" SIVF_STATUS_RELEASE_SYMBOL);

void ReleaseStatusUnderLock(uintptr_t representation) {
  // A single mutex would also order unrelated threads, and so hide races.
  static std::array<std::mutex, 1021> mutexes;
  const std::scoped_lock lock(mutexes[representation % mutexes.size()]);
  ReleaseStatus(representation);
}

}  // namespace sivf
