// IDs of kernel objects that one process holds at a time, and holds until it
// ends. A process with the ID of an earlier one thus knows that it has ended,
// without a clock. Where the kernel does not tell, an ID is random.

#pragma once

#include <cstdint>
#include <string_view>

#include "base/file_system.h"

namespace sivf {

// Identifies a listening address in this network namespace, until a reboot.
// `advertised_address` distinguishes the clones of a running virtual machine.
uint64_t ComputeInstanceId(std::string_view listen_address,
                           std::string_view advertised_address);

// Identifies a locked directory, but not its copies, until a reboot.
uint64_t ComputeDirectoryLockId(const Path& directory);

}  // namespace sivf
