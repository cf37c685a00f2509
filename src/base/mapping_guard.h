// Survives the SIGBUS of a read from a mapped file that was truncated or whose
// disk fails. Thread-safe. See journal/unreadable-pages.md.

#pragma once

#include <cstdint>
#include <string_view>

namespace sivf {

// From now on, a page of `mapping` that raises SIGBUS is replaced by a page of
// zeros. The first call installs the signal handler; any other SIGBUS still
// terminates the process.
void AddGuardedMapping(std::string_view mapping);

// Must precede munmap.
void RemoveGuardedMapping(std::string_view mapping);

// The count grows before any thread can read the zeros.
uint64_t GetReplacedPageCount();

}  // namespace sivf
