#pragma once

#include "base/file_system.h"

namespace sivf {

// Returns whether `logs` in `data_directory` is on another file system.
inline bool HasSeparateLogDisk(FileSystem& file_system,
                               const Path& data_directory) {
  const auto data_space = file_system.GetDiskSpace(data_directory);
  const auto log_space = file_system.GetDiskSpace(data_directory / "logs");
  return data_space.ok() && log_space.ok() &&
         data_space->device_id != log_space->device_id;
}

}  // namespace sivf
