#include "node/process_identity.h"

#include <sys/stat.h>

#include <fstream>
#include <random>
#include <string>

#include "base/logging.h"
#include "base/sha256.h"

namespace sivf {
namespace {

// Hashes `name` with the identity of the open file at `path`, whose inode
// number the kernel does not reuse while a process holds it.
uint64_t ComputeKernelObjectId(const Path& path, std::string_view name) {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  struct stat file{};
  if (boot_id.empty() || stat(path.c_str(), &file) != 0) {
    LogWarning("cannot identify %s; a restart will count as a replacement",
               path.string());
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>(1)(device);
  }
  constexpr size_t kDigitCount = 16;
  const std::string digest = ComputeSha256(
      absl::StrFormat("%s %d %d %s", boot_id, file.st_dev, file.st_ino, name));
  return std::stoull(digest.substr(0, kDigitCount), nullptr, /*base=*/16);
}

}  // namespace

uint64_t ComputeInstanceId(std::string_view listen_address,
                           std::string_view advertised_address) {
  return ComputeKernelObjectId(
      "/proc/self/ns/net",
      absl::StrFormat("%s %s", listen_address, advertised_address));
}

uint64_t ComputeDirectoryLockId(const Path& directory) {
  return ComputeKernelObjectId(directory, "");
}

}  // namespace sivf
