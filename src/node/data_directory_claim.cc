#include "node/data_directory_claim.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <string>
#include <string_view>

#include "absl/strings/numbers.h"
#include "base/crc32c.h"
#include "base/logging.h"
#include "base/state_version.h"

namespace sivf {
namespace {

// Follows the node ID. Releases before 0.4.0 read the whole text as the ID of
// another node, and exit.
constexpr std::string_view kVersionPrefix =
    " of a release after 0.3.0, state version ";

std::string AppendChecksum(std::string_view text) {
  return absl::StrFormat("%s %08x\n", text, ComputeCrc32c(text));
}

}  // namespace

absl::StatusOr<DataDirectoryClaim::FileState>
DataDirectoryClaim::LockDirectory() {
  const int descriptor = open(directory_.c_str(), O_RDONLY | O_CLOEXEC);
  struct stat attributes{};
  if (descriptor < 0 || fstat(descriptor, &attributes) != 0) {
    return CloseAfterError(descriptor);
  }
  const std::pair inode(attributes.st_dev, attributes.st_ino);
  if (locked_inodes_.contains(inode)) {
    close(descriptor);
  } else if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    return CloseAfterError(descriptor);
  }
  locked_inodes_.insert(inode);
  return ReadNodeIdFile();
}

absl::Status DataDirectoryClaim::WriteNodeIdFile() {
  return WriteFileAtomically(
      file_system_, GetFilePath(),
      AppendChecksum(
          absl::StrFormat("%s%s%d", node_id_, kVersionPrefix, kStateVersion)));
}

absl::StatusOr<DataDirectoryClaim::FileState>
DataDirectoryClaim::ReadNodeIdFile() const {
  const Path path = GetFilePath();
  const absl::StatusOr<std::string> contents =
      ReadWholeFile(file_system_, path);
  if (absl::IsNotFound(contents.status())) return FileState::kAbsent;
  std::string owner =
      contents.ok() ? contents->substr(0, contents->rfind(' ')) : "";
  // The file only guards against an operator's mistake: a node verifies all
  // others.
  if (!contents.ok() || *contents != AppendChecksum(owner)) {
    LogWarning("%s is corrupt; rewriting it for node '%s'", path.string(),
               node_id_);
    return FileState::kOutdated;
  }
  uint32_t state_version = 0;
  if (const size_t offset = owner.rfind(kVersionPrefix);
      offset != std::string::npos &&
      absl::SimpleAtoi(owner.substr(offset + kVersionPrefix.size()),
                       &state_version)) {
    owner.resize(offset);
  }
  if (owner != node_id_) {
    return absl::AlreadyExistsError(absl::StrFormat(
        "%s names node '%s', expected '%s'", path.string(), owner, node_id_));
  }
  if (state_version > kStateVersion) {
    return absl::AlreadyExistsError(absl::StrFormat(
        "%s was upgraded to %s, and %s cannot open it", directory_.string(),
        FormatRelease(state_version), FormatRelease(kStateVersion)));
  }
  return state_version == kStateVersion ? FileState::kCurrent
                                        : FileState::kOutdated;
}

absl::Status DataDirectoryClaim::CloseAfterError(int descriptor) const {
  const int error_number = errno;
  if (descriptor >= 0) close(descriptor);
  const bool is_locked = error_number == EWOULDBLOCK;
  return {is_locked ? absl::StatusCode::kAlreadyExists
                    : absl::StatusCode::kFailedPrecondition,
          absl::StrFormat("cannot lock %s: %s", directory_.string(),
                          is_locked ? "another node is using it"
                                    : std::strerror(error_number))};
}

}  // namespace sivf
