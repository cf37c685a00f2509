#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>
#include <utility>

#include "base/file_system.h"
#include "base/status.h"
#include "base/types.h"

namespace sivf {

// Reserves the directory at a path against other processes, and through its
// `node_id` file against other node IDs and earlier releases. Locks last until
// the process exits, as NodeRegistration::directory_lock_id requires.
class DataDirectoryClaim {
 public:
  enum class FileState : uint8_t {
    kCurrent,
    kAbsent,
    // An earlier release wrote the file, or it is corrupt.
    kOutdated,
  };

  DataDirectoryClaim(FileSystem& file_system, Path directory, NodeId node_id)
      : file_system_(file_system),
        directory_(std::move(directory)),
        node_id_(std::move(node_id)) {}

  // Locks the directory that the path now names, unless that is done, and
  // returns the state of its `node_id` file. Changes no file. Returns
  // AlreadyExists if it belongs to another process, node ID or a later release.
  absl::StatusOr<FileState> LockDirectory();

  // From then on, the binaries of earlier releases exit on this directory.
  // Requires that LockDirectory has succeeded.
  absl::Status WriteNodeIdFile();

 private:
  absl::StatusOr<FileState> ReadNodeIdFile() const;

  // Returns the status for `errno`, and closes `descriptor` if it is valid.
  absl::Status CloseAfterError(int descriptor) const;

  Path GetFilePath() const { return directory_ / "node_id"; }

  FileSystem& file_system_;
  Path directory_;
  NodeId node_id_;
  std::set<std::pair<dev_t, ino_t>> locked_inodes_;
};

}  // namespace sivf
