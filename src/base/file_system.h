// The storage interface, injected so that tests can fail or drop writes.
//
// Calls block, so nodes make them on an executor. Errors name the path and have
// the code NotFound for a missing file, ResourceExhausted for a full disk,
// DataLoss for a read past the end, and Unavailable otherwise.

#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "base/status.h"

namespace sivf {

using Path = std::filesystem::path;

// A read-only view of a whole file, aligned to at least 64 bytes. It stays
// valid after the file is closed, renamed or removed. A page that cannot be
// read, after a truncation or a disk error, becomes zeros; see
// UnreadablePageCheck.
class MappedFile {
 public:
  virtual ~MappedFile() = default;
  virtual std::string_view GetBytes() const = 0;

  // Starts reading `bytes`, a part of GetBytes, from the disk. Otherwise each
  // page that is not cached is read by itself when it is first accessed.
  virtual void Prefetch(std::string_view bytes) const = 0;

  // Returns whether accessing `bytes`, a part of GetBytes, needs no disk read.
  // This takes a system call.
  virtual bool IsCached(std::string_view bytes) const = 0;

  // Notes that `bytes`, the same part of GetBytes in each call, are being read
  // at random. They are then loaded in the background while memory is free; see
  // PageCacheLoader. Cheap enough for each query.
  virtual void KeepCached(std::string_view bytes) const = 0;

  // Reads `bytes`, a part of GetBytes, and keeps them in memory as long as this
  // object exists. Fails beyond RLIMIT_MEMLOCK.
  virtual absl::Status Lock(std::string_view bytes) const = 0;
};

// Changes when a file is written, truncated or replaced, but not when it is
// renamed or the disk corrupts it.
struct FileVersion {
  friend bool operator==(const FileVersion&, const FileVersion&) = default;

  uint64_t inode_number = 0;
  uint64_t byte_count = 0;
  uint64_t modification_time = 0;  // In an unspecified unit.
};

struct DiskSpace {
  uint64_t available_bytes = 0;
  uint64_t capacity_bytes = 0;  // 0 if the file system reports none.
  uint64_t device_id = 0;       // Identifies the file system on this machine.
};

// An open file. Thread-safe.
class File {
 public:
  virtual ~File() = default;

  // Fills all of `buffer` with the bytes at `offset`.
  virtual absl::Status ReadAt(uint64_t offset,
                              std::span<char> buffer) const = 0;

  // Writes all of `bytes` at `offset`, extending the file if necessary.
  virtual absl::Status WriteAt(uint64_t offset, std::string_view bytes) = 0;

  virtual absl::Status Truncate(uint64_t byte_count) = 0;

  // Makes the contents durable, but not the directory entry. After a failure,
  // the unsynced writes may be lost even if a later call succeeds.
  virtual absl::Status Sync() = 0;

  virtual absl::StatusOr<uint64_t> GetByteCount() const = 0;

  virtual absl::StatusOr<FileVersion> GetVersion() const = 0;

  // Maps the file for random access. Requires that it is no longer written.
  virtual absl::StatusOr<std::unique_ptr<MappedFile>> Map() const = 0;
};

// Thread-safe.
class FileSystem {
 public:
  enum class OpenMode : uint8_t {
    kRead,
    // ReadAt bypasses the page cache, if the file system can.
    kReadUncached,
    kReadWrite,  // The file must exist.
    kCreate,     // Creates the file or empties it, for reading and writing.
  };

  static bool IsReadOnly(OpenMode mode) {
    return mode == OpenMode::kRead || mode == OpenMode::kReadUncached;
  }

  virtual ~FileSystem() = default;

  virtual absl::StatusOr<std::unique_ptr<File>> OpenFile(const Path& path,
                                                         OpenMode mode) = 0;

  // Returns the version of the file that has the name `path` now.
  virtual absl::StatusOr<FileVersion> GetFileVersion(const Path& path) = 0;

  // Atomically replaces `target`. Durable after SyncDirectory.
  virtual absl::Status RenameFile(const Path& source, const Path& target) = 0;

  // Gives the file `source` the further name `target`, which must be absent and
  // on the same file system. Durable after SyncDirectory.
  virtual absl::Status LinkFile(const Path& source, const Path& target) = 0;

  // Removes a file or a directory tree. A missing `path` is no error.
  virtual absl::Status RemovePath(const Path& path) = 0;

  // Durably creates `directory` and its missing parents.
  virtual absl::Status CreateDirectories(const Path& directory) = 0;

  // Returns the names of the entries of `directory` in ascending order.
  virtual absl::StatusOr<std::vector<std::string>> ListDirectory(
      const Path& directory) = 0;

  // Makes the creations, renames and removals in `directory` durable.
  virtual absl::Status SyncDirectory(const Path& directory) = 0;

  // Returns the space that remains for new files in `directory`.
  virtual absl::StatusOr<DiskSpace> GetDiskSpace(const Path& directory) = 0;

  // Returns how many pages of mapped files have become zeros so far.
  virtual uint64_t GetUnreadablePageCount() const = 0;
};

// Checksums reveal a page that became zeros before they were verified. This
// reveals one that did so between the verification and the use of its bytes.
class UnreadablePageCheck {
 public:
  explicit UnreadablePageCheck(const FileSystem& file_system)
      : file_system_(file_system),
        initial_count_(file_system.GetUnreadablePageCount()) {}

  // Returns Unavailable if any page became zeros since the construction.
  absl::Status CheckPages() const;

 private:
  const FileSystem& file_system_;
  const uint64_t initial_count_;
};

// Returns the operating system's file system.
FileSystem& GetPosixFileSystem();

absl::StatusOr<std::string> ReadWholeFile(
    FileSystem& file_system, const Path& path,
    FileSystem::OpenMode mode = FileSystem::OpenMode::kRead);

// Durably replaces `path`. A crash leaves the old or the new contents, and
// possibly "`path`.tmp".
absl::Status WriteFileAtomically(FileSystem& file_system, const Path& path,
                                 std::string_view contents);

// Returns the directory that holds `path`: "." for a bare file name.
Path GetParentDirectory(const Path& path);

// The errors of FileSystem implementations. `operation` is a verb.
absl::Status MakeFileError(std::string_view operation, const Path& path,
                           std::error_code error);
absl::Status MakeShortReadError(const Path& path, uint64_t end_offset);

// Returns whether MakeFileError made `error` for a lack of file descriptors or
// memory, which says nothing about the file.
bool IsProcessLimitError(const absl::Status& error);

}  // namespace sivf
