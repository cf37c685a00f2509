#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/file_system.h"

namespace sivf {

// Keeps disk space that other programs cannot take, in a file named
// `disk_reserve`. A write to a log or the catalog that finds the disk full
// shortens that file and is repeated, so that a job can still end and a
// collection can be dropped. Thread-safe.
class ReservingFileSystem final : public FileSystem {
 public:
  ReservingFileSystem(FileSystem& base, Path data_directory);

  // Extends the reserve file of the data directory, and that of `logs` if it is
  // on another file system, unless space is scarce. Call it periodically.
  void RefillReserves();

  absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path,
                                                 OpenMode mode) override;
  absl::Status LinkFile(const Path& source, const Path& target) override;
  absl::Status CreateDirectories(const Path& directory) override;

  absl::StatusOr<FileVersion> GetFileVersion(const Path& path) override {
    return base_.GetFileVersion(path);
  }
  absl::Status RenameFile(const Path& source, const Path& target) override {
    return base_.RenameFile(source, target);
  }
  absl::Status RemovePath(const Path& path) override {
    return base_.RemovePath(path);
  }
  absl::StatusOr<std::vector<std::string>> ListDirectory(
      const Path& directory) override {
    return base_.ListDirectory(directory);
  }
  absl::Status SyncDirectory(const Path& directory) override {
    return base_.SyncDirectory(directory);
  }
  absl::StatusOr<DiskSpace> GetDiskSpace(const Path& directory) override {
    return base_.GetDiskSpace(directory);
  }
  uint64_t GetUnreadablePageCount() const override {
    return base_.GetUnreadablePageCount();
  }

 private:
  class ReservingFile;

  absl::Status RefillReserve(const Path& directory);

  // Calls `write`, which adds up to `byte_count` bytes at `path`. If the disk
  // is full, releases that much of its reserve and calls `write` again.
  absl::Status WriteWithReserve(const Path& path, uint64_t byte_count,
                                absl::FunctionRef<absl::Status()> write);
  absl::Status ReleaseBytes(const Path& directory, uint64_t byte_count);

  FileSystem& base_;
  const Path data_directory_;
  const Path log_directory_;
  std::mutex mutex_;  // Guards the sizes of the reserve files.
};

}  // namespace sivf
